#pragma once

#include <optional>
#include <utility>

#include "replica/failover/latency_window.h"

namespace rwal {

/// Decides whether messages queue for this node's threads. To its peers, that looks like a slow link.
class OverloadDetector {
 public:
  /// `busy_time` is that of the busiest thread since the last call. Returns true while such a queue may be
  /// part of the measured delays.
  bool record_busy_time(TimePoint now, Duration busy_time) {
    const std::optional<TimePoint> start_time = std::exchange(sample_time_, now);
    if (start_time && 3 * busy_time > 2 * (now - *start_time)) end_time_ = now + kSettlingTime;
    return now < end_time_;
  }

 private:
  /// The time for a queue to drain, and then for its delays to leave the measurements.
  static constexpr Duration kSettlingTime = 2 * LatencyWindow::kLength;

  std::optional<TimePoint> sample_time_;
  TimePoint end_time_;
};

}  // namespace rwal
