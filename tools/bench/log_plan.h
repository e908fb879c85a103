#pragma once

#include "bench/bench_options.h"

namespace rwal {

/// One log of `--logs`.
struct LogPlan {
  std::string log_name;
  double share = 0;         ///< Of the rate of `--rate` and `--hot-log-rate` together.
  size_t client_index = 0;  ///< Of its reader and consumer, and of its writers unless it is hot.
  bool is_hot = false;
};

/// Returns `log-1` to `log-N` in order of decreasing rate. Their Zipf ranks are shuffled by the seed, and the
/// last rank also gets the hot rate. With several parts, returns only those of `part_number`. Requires valid
/// `options`.
std::vector<LogPlan> plan_logs(const BenchOptions& options);

/// Divides the writers of `logs` among the generators of their clients. All clients write to the hot log.
std::vector<GeneratorPlan> plan_log_generators(const BenchOptions& options, const std::vector<LogPlan>& logs,
                                               uint64_t core_count);

}  // namespace rwal
