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
  /// A paced loop wakes up in each interval. After this time without activity, it blocks instead.
  static constexpr Duration kIdleTimeout = std::chrono::milliseconds(30);

  /// Thread-safe.
  void set_active_log_count(int64_t count) {
    interval_.store(count < kMinLogCount ? Duration{} : std::min(count * kIntervalPerLog, kMaxInterval),
                    std::memory_order_relaxed);
  }

  /// Call for output to a dedicated socket. The log on it would count a pause before a reply as a delay of
  /// its link.
  void suspend_pacing(TimePoint now) { resume_time_ = now + kSuspensionDuration; }

  /// Call for a round that has input or output.
  void record_activity(TimePoint now) { activity_time_ = now; }

  /// Returns the earliest start of the round after the one of `start_time`, or the zero time for no pause.
  [[nodiscard]] TimePoint compute_next_round_time(TimePoint start_time) const {
    const Duration interval = interval_.load(std::memory_order_relaxed);
    const bool is_paced =
        interval > Duration{} && start_time >= resume_time_ && start_time < activity_time_ + kIdleTimeout;
    return is_paced ? start_time + interval : TimePoint{};
  }

 private:
  static constexpr Duration kIntervalPerLog = std::chrono::microseconds(30);

  std::atomic<Duration> interval_{};
  TimePoint resume_time_;
  TimePoint activity_time_;
};

}  // namespace rwal
