#pragma once

#include <algorithm>
#include <atomic>

#include "base/types.h"

namespace rwal {

/// Spaces the rounds of a background loop on a node with many active logs. Each feed, acknowledgment and
/// request would otherwise wake its thread. See journal/background-loops.md.
class BackgroundPacer {
 public:
  /// With fewer active logs, the interval would be too short to save a wake-up.
  static constexpr int64_t kMinLogCount = 32;
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(3);
  static constexpr Duration kSuspensionDuration = std::chrono::milliseconds(100);

  /// Thread-safe.
  void set_active_log_count(int64_t count) {
    interval_.store(count < kMinLogCount ? Duration{} : std::min(count * kIntervalPerLog, kMaxInterval),
                    std::memory_order_relaxed);
  }

  /// Call for output to a dedicated socket. The log on it would count a pause before a reply as a delay of
  /// its link.
  void suspend_pacing(TimePoint now) { resume_time_ = now + kSuspensionDuration; }

  /// Returns the earliest start of the round after the one of `start_time`, or the zero time for no pause.
  [[nodiscard]] TimePoint compute_next_round_time(TimePoint start_time) const {
    const Duration interval = interval_.load(std::memory_order_relaxed);
    return interval == Duration{} || start_time < resume_time_ ? TimePoint{} : start_time + interval;
  }

 private:
  static constexpr Duration kIntervalPerLog = std::chrono::microseconds(30);

  std::atomic<Duration> interval_{};
  TimePoint resume_time_;
};

}  // namespace rwal
