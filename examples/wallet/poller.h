#pragma once

#include <chrono>
#include <thread>
#include <utility>

namespace rwal::wallet {

/// A loop polls before it blocks, because a wake-up takes longer than a request. Not thread-safe.
class Poller {
 public:
  explicit Poller(std::chrono::nanoseconds poll_duration) : poll_duration_(poll_duration) {}

  /// Calls `do_work`, which must not block, until it has returned false for `poll_duration`. Returns at once
  /// while other threads need this core.
  void poll_until_idle(const auto& do_work) {
    Clock::time_point now = Clock::now();
    for (Clock::time_point work_time = now; now - work_time < poll_duration_ && now >= resume_time_;) {
      if (do_work()) {
        work_time = now = Clock::now();
        continue;
      }
      std::this_thread::yield();
      const Clock::time_point yield_time = std::exchange(now, Clock::now());
      const Clock::duration delay = now - yield_time;
      if (delay > poll_duration_)
        resume_time_ = now + std::min<Clock::duration>(kPauseFactor * delay, kMaxPause);
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  /// A thread that has yielded its core cannot be woken. After such a delay it blocks for this multiple of
  /// it.
  static constexpr int kPauseFactor = 200;
  static constexpr std::chrono::seconds kMaxPause{1};

  const std::chrono::nanoseconds poll_duration_;
  Clock::time_point resume_time_;
};

}  // namespace rwal::wallet
