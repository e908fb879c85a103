#pragma once

#include "base/types.h"

namespace rwal {

/// Derives how long to wait for a node or a disk from the longest recent delay that ended by itself.
/// It starts at `failure_timeout`, because nothing has been measured yet. See journal/derived-suspicion.md.
class SuspicionTimeout {
 public:
  SuspicionTimeout(const TimePoint& now, Duration failure_timeout)
      : now_(now), failure_timeout_(failure_timeout) {}

  /// Applies the decay since the last call. Call it periodically.
  void update_timeout();
  void record_delay(Duration delay);
  /// A suspect has recovered within `failure_timeout`. Delays are then remembered for twice as long.
  void record_false_alarm();

  /// From `get_min_timeout` to `failure_timeout`.
  [[nodiscard]] Duration get_timeout() const;
  /// About the duration of an epoch change, which a shorter wait could not save.
  [[nodiscard]] Duration get_min_timeout() const { return failure_timeout_ / 7; }

 private:
  static constexpr int kDelayMultiple = 3;

  const TimePoint& now_;
  const Duration failure_timeout_;
  Duration peak_delay_ = failure_timeout_ / kDelayMultiple;
  TimePoint update_time_ = TimePoint::max();
  unsigned false_alarm_count_ = 0;
  TimePoint false_alarm_time_;  ///< Of the last change of `false_alarm_count_`.
};

}  // namespace rwal
