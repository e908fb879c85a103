#pragma once

#include <thread>
#include <utility>

#include "base/moving_average.h"
#include "base/types.h"

namespace rwal {

/// Decides whether a thread without work polls or blocks. Waking a blocked thread takes 30-50 us, and a
/// commit passes five such threads. So a thread polls while work has been arriving at intervals below
/// `max_duration`, unless other threads need its core. See journal/network-threads.md.
class PollPolicy {
 public:
  explicit PollPolicy(Duration max_duration) : max_duration_(max_duration) {}

  /// Zero disables polling.
  void set_max_duration(Duration max_duration) {
    if (std::exchange(max_duration_, max_duration) != max_duration) mean_idle_time_ = 4 * max_duration;
  }
  [[nodiscard]] bool is_enabled() const { return max_duration_ > Duration{}; }

  /// Reports work that began at `start_time` and ends now.
  void record_work(TimePoint start_time) {
    const Duration idle_time = std::min(start_time - work_end_time_, 4 * max_duration_);
    update_moving_average(mean_idle_time_, idle_time, 1.0 / 8);
    work_end_time_ = TimePoint::clock::now();
  }

  [[nodiscard]] bool should_poll() const {
    const TimePoint now = TimePoint::clock::now();
    return mean_idle_time_ < max_duration_ && now - work_end_time_ < max_duration_ && has_idle_core();
  }

  /// Returns false while polling would keep other threads from this core.
  [[nodiscard]] bool has_idle_core() const { return contention_ < kMaxContention; }

  /// Call after a poll that found nothing.
  void yield_core() {
    const TimePoint start_time = TimePoint::clock::now();
    std::this_thread::yield();
    const bool has_other_thread_run = TimePoint::clock::now() - start_time > kMaxUncontendedYield;
    contention_ = has_other_thread_run ? contention_ + kContentionStep
                                       : subtract_saturating(contention_, kContentionStep / 8);
  }

  /// Call instead of `yield_core` before blocking.
  void record_block() { contention_ = subtract_saturating(contention_, 1); }

 private:
  static constexpr Duration kMaxUncontendedYield = std::chrono::microseconds(20);
  /// On a busy machine, a thread blocks this many times for each attempt to poll.
  static constexpr uint64_t kContentionStep = 256;
  static constexpr uint64_t kMaxContention = 32 * kContentionStep;

  Duration max_duration_;
  TimePoint work_end_time_;
  Duration mean_idle_time_ = 4 * max_duration_;
  uint64_t contention_ = 0;
};

}  // namespace rwal
