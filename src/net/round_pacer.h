#pragma once

#include <algorithm>
#include <utility>

#include "base/moving_average.h"
#include "base/types.h"

namespace rwal {

/// Spaces the reads of the writers' sockets on a handler with many logs. Commits arrive so often that it
/// would never block, and would spend any spare time on smaller system calls. The pause is proportional to
/// the work, so a light load has none. See journal/paced-rounds.md.
class RoundPacer {
 public:
  static constexpr Duration kMaxInterval = std::chrono::microseconds(500);
  static constexpr double kTargetUtilization = 0.5;

  /// Fewer logs have fewer sockets and larger messages, so a pause saves less and costs as much.
  void set_active_log_count(int64_t count) {
    max_interval_ = std::min(count * kIntervalPerLog, kMaxInterval);
  }

  void record_round(Duration duration) { busy_time_ += duration; }

  /// Call after a round that has emptied the writers' sockets. Returns the earliest start of the next one.
  TimePoint compute_next_read_time(TimePoint start_time) {
    update_moving_average(mean_busy_time_, std::min(std::exchange(busy_time_, {}), kMaxInterval), 1.0 / 8);
    const auto interval = std::chrono::duration_cast<Duration>(mean_busy_time_ / kTargetUtilization);
    return start_time + std::min(interval, max_interval_);
  }

 private:
  static constexpr Duration kIntervalPerLog = std::chrono::microseconds(2);

  Duration max_interval_ = kMaxInterval;
  Duration busy_time_{};  ///< Since the last read.
  Duration mean_busy_time_{};
};

}  // namespace rwal
