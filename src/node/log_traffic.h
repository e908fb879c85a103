#pragma once

#include <array>

#include "protocol/traffic_report.h"

namespace rwal {

/// The commits that a primary has confirmed in the last 5 to 10 s.
class LogTraffic {
 public:
  struct Summary {
    double commits_per_second = 0;
    double bytes_per_second = 0;
    /// Zero without commits. At most 25% too high, and each commit counts with the oldest of its batch.
    Duration p99_latency{};
  };

  void record_batch(TimePoint now, uint64_t byte_count, uint64_t commit_count, Duration latency);
  [[nodiscard]] Summary summarize_traffic(TimePoint now) const;
  [[nodiscard]] TrafficTotals get_totals() const;

 private:
  static constexpr Duration kWindowLength = std::chrono::seconds(5);
  /// Four for each power of two, in units of 16 us, up to about 30 s.
  static constexpr size_t kBucketCount = 80;

  struct Window {
    int64_t index = -1;  ///< It starts at this multiple of `kWindowLength`.
    TrafficTotals totals;
    std::array<uint32_t, kBucketCount> commit_counts{};
  };

  std::array<Window, 2> windows_;
  TrafficTotals earlier_totals_;  ///< Of the windows that have been replaced.
};

}  // namespace rwal
