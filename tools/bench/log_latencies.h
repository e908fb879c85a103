#pragma once

#include <span>

#include "bench/histogram.h"

namespace rwal {

/// Logs with fewer commits have no meaningful p99 of their own.
inline constexpr uint64_t kMinPoolCommitCount = 10'000;

struct WorstLog {
  size_t log_index = 0;  ///< Of the pool's first log.
  size_t log_count = 0;
  std::optional<Duration> p99;  ///< Absent if it is infinite or if nothing was recorded.
};

/// Returns the log or pool with the highest p99. `latencies` are in order of decreasing rate. Logs with fewer
/// than kMinPoolCommitCount commits are pooled in that order until each pool has that many, and the remainder
/// joins the last pool.
WorstLog find_worst_log(std::span<const Histogram> latencies);

}  // namespace rwal
