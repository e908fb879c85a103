#pragma once

#include "base/types.h"
#include "platform/thread.h"

namespace rwal {

/// Decides when a long computation offers its core to other threads. A yield can cost a whole time slice, so
/// yields take at most half of the time. The thread thus keeps half of its share on a saturated machine.
class YieldBudget {
 public:
  /// A system call takes about 1% of this time.
  static constexpr Duration kStepDuration = std::chrono::microseconds(50);
  static constexpr Duration kMaxBalance = std::chrono::milliseconds(10);

  explicit YieldBudget(TimePoint now) : step_start_time_(now) {}

  [[nodiscard]] bool is_yield_due(TimePoint now) const {
    return now - step_start_time_ >= std::max(kStepDuration, -balance_);
  }

  void record_yield(TimePoint start_time, TimePoint end_time) {
    balance_ = std::min(balance_ + (start_time - step_start_time_), kMaxBalance) - (end_time - start_time);
    step_start_time_ = end_time;
  }

 private:
  TimePoint step_start_time_;
  Duration balance_{};  ///< The time outside of yields, minus the time within them.
};

/// Call between the steps of a long computation, without holding a lock. A thread that is queued on the same
/// core could otherwise wait until the scheduler's next tick. Has no effect unless the thread has
/// `Urgency::kBackground`. See journal/archive-latency.md.
inline void yield_core_if_due() {
  if (!get_background_flag()) return;
  const TimePoint now = TimePoint::clock::now();
  thread_local YieldBudget budget(now);
  if (!budget.is_yield_due(now)) return;
  std::this_thread::yield();
  budget.record_yield(now, TimePoint::clock::now());
}

/// Returns how long the calling thread has been runnable without a core, or 0 if the kernel does not report
/// it.
inline Duration read_core_wait_time() {
  int64_t run_ns = 0;
  int64_t wait_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_ns >> wait_ns;
  return Duration(wait_ns);
}

}  // namespace rwal
