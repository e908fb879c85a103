#pragma once

#include <array>

#include "base/types.h"

namespace rwal {

/// The highest latency sample of each interval of the recent past.
class LatencyWindow {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(50);
  static constexpr size_t kIntervalCount = 30;
  static constexpr Duration kLength = kIntervalCount * kInterval;

  /// Starts `interval_count` new intervals, and drops as many old ones.
  void advance(size_t interval_count);
  /// Records `latency` for the current interval, and for those of the preceding `duration`.
  void record_sample(Duration latency, Duration duration = {});

  /// Returns the highest latency that was reached for a total of `duration`.
  [[nodiscard]] Duration get_sustained(Duration duration) const;
  /// Returns the lowest latency of the last `duration`, or zero without a sample.
  [[nodiscard]] Duration get_minimum(Duration duration) const;

 private:
  std::array<Duration, kIntervalCount> maxima_{};  ///< The newest first.
};

}  // namespace rwal
