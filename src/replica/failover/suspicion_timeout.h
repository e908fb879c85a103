#pragma once

#include "base/types.h"

namespace rwal {

/// Derives how long to wait for a node or a disk from the longest recent delay that ended by itself.
/// It starts at `failure_timeout`, because nothing has been measured yet. See journal/derived-suspicion.md.
class SuspicionTimeout {
 public:
  SuspicionTimeout(const TimePoint& now, Duration min_timeout, Duration failure_timeout)
      : now_(now), min_timeout_(min_timeout), failure_timeout_(failure_timeout) {}

  /// Applies the decay since the last call. Call it periodically.
  void update_timeout();
  void record_delay(Duration delay);
  /// A suspect has recovered within `failure_timeout`. Delays are then remembered for twice as long.
  void record_false_alarm();

  /// From `get_min_timeout` to `failure_timeout`. `margin` multiplies only what the delays contribute.
  [[nodiscard]] Duration get_timeout(double margin = 1) const;
  [[nodiscard]] Duration get_min_timeout() const { return min_timeout_; }

 private:
  static constexpr int kDelayMultiple = 3;

  const TimePoint& now_;
  const Duration min_timeout_;
  const Duration failure_timeout_;
  Duration peak_delay_ = failure_timeout_ / kDelayMultiple;
  TimePoint update_time_ = TimePoint::max();
  unsigned false_alarm_count_ = 0;
  TimePoint false_alarm_time_;  ///< Of the last change of `false_alarm_count_`.
};

}  // namespace rwal
