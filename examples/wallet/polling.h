#pragma once

#include <chrono>
#include <thread>

namespace rwal::wallet {

/// Calls `do_work`, which must not block, until it has returned false for `poll_duration`, and yields the
/// core after each such call. A loop calls this before it blocks, because a wake-up takes longer than a
/// request.
void poll_until_idle(std::chrono::nanoseconds poll_duration, const auto& do_work) {
  using Clock = std::chrono::steady_clock;
  for (Clock::time_point work_time = Clock::now(); Clock::now() - work_time < poll_duration;) {
    if (do_work()) {
      work_time = Clock::now();
    } else {
      std::this_thread::yield();
    }
  }
}

}  // namespace rwal::wallet
