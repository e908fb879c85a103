#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/moving_average.h"
#include "base/types.h"

namespace rwal {

/// Spaces the reads of a loop that serves many logs. Their input arrives so often that the loop would never
/// block, and would spend any spare time on smaller system calls. The pause is proportional to the work, so a
/// light load has none. See journal/paced-rounds.md.
class RoundPacer {
 public:
  /// A commit waits for at most three such intervals: at the primary, the standby and the primary again.
  static constexpr Duration kMaxInterval = std::chrono::microseconds(350);
  static constexpr double kTargetUtilization = 0.5;

  enum class Input : uint8_t { kNone, kPartial, kComplete };

  /// Fewer logs have fewer sockets and larger messages, so a pause saves less and costs as much.
  void set_active_log_count(int64_t count) {
    max_interval_ = std::min(count * kIntervalPerLog, kMaxInterval);
  }

  /// Returns the time before which the loop should read no socket.
  TimePoint record_round(TimePoint start_time, Duration duration, Input input) {
    busy_time_ += duration;
    if (input == Input::kNone) return input_time_;
    if (!read_time_) read_time_ = start_time;
    if (input == Input::kPartial) return input_time_;
    update_moving_average(mean_busy_time_, std::min(std::exchange(busy_time_, {}), kMaxInterval), 1.0 / 8);
    const auto interval = std::chrono::duration_cast<Duration>(mean_busy_time_ / kTargetUtilization);
    return input_time_ = *std::exchange(read_time_, std::nullopt) + std::min(interval, max_interval_);
  }

 private:
  static constexpr Duration kIntervalPerLog = std::chrono::microseconds(2);

  Duration max_interval_ = kMaxInterval;
  std::optional<TimePoint> read_time_;  ///< The start of the first round that has left input unread.
  TimePoint input_time_;
  Duration busy_time_{};  ///< Since the last complete read.
  Duration mean_busy_time_{};
};

}  // namespace rwal
