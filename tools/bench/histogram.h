#pragma once

#include <optional>
#include <vector>

#include "base/types.h"

namespace rwal {

inline constexpr Duration kInfiniteLatency = Duration::max();

/// A value is absent if it is infinite or if nothing was recorded.
struct Percentiles {
  std::optional<Duration> p50;
  std::optional<Duration> p99;
  std::optional<Duration> p99_9;
  std::optional<Duration> p99_99;
  std::optional<Duration> max;
};

/// Returns milliseconds with their unit, or "-" for an absent `latency`.
std::string format_latency(std::optional<Duration> latency);

/// A log-linear histogram. A percentile is rounded up by less than 0.8%, and the maximum is exact.
class Histogram {
 public:
  /// A negative `latency` counts as zero.
  void record_latency(Duration latency);
  void merge_histogram(const Histogram& other);
  [[nodiscard]] uint64_t get_count() const { return total_count_; }
  [[nodiscard]] Percentiles get_percentiles() const;
  /// Returns the upper bound and the count of each bucket that is not empty. Infinite latencies have none.
  [[nodiscard]] std::vector<std::pair<Duration, uint64_t>> list_buckets() const;

 private:
  [[nodiscard]] std::optional<Duration> find_quantile(uint64_t parts_per_10000) const;

  std::vector<uint64_t> bucket_counts_;
  uint64_t total_count_ = 0;  ///< Includes infinite latencies, which have no bucket.
  Duration max_finite_latency_{};
};

}  // namespace rwal
