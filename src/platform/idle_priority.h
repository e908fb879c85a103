#pragma once

#include <sys/resource.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/types.h"
#include "platform/thread.h"

namespace rwal {

/// Gives one thread of `Urgency::kBackground` the policy SCHED_IDLE for as long as it meets its deadlines.
/// The scheduler then counts its core as free, so no thread of the commit path waits behind it. A watchdog
/// thread restores the policy at a missed deadline, which bounds starvation and the wait for a lock that it
/// holds. Does nothing unless the process may leave SCHED_IDLE. See journal/transport-costs.md.
class IdlePriority {
 public:
  /// After a missed deadline the cores are contended, so the policy stays restored for this time.
  static constexpr Duration kRetryDelay = std::chrono::milliseconds(30);

  ~IdlePriority() { stop_watchdog(); }
  /// Call once the thread has ended, since the kernel reuses its identifier.
  void stop_watchdog();

  // Only the one thread may call these.
  /// Replaces the previous deadline.
  void lower_until(TimePoint deadline);
  void restore_priority();

  /// Returns true if the calling thread has CAP_SYS_NICE, or a sufficient RLIMIT_NICE.
  static bool is_permitted();

 private:
  /// A thread that the watchdog has restored may still be about to lower itself.
  static constexpr Duration kRestoreInterval = std::chrono::milliseconds(10);

  void start_watchdog();
  void run_watchdog(pid_t thread_id);

  TimePoint retry_time_;
  std::atomic<TimePoint> deadline_ = TimePoint::max();  ///< The maximum while the policy is restored.

  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_stopped_ = false;
  std::thread watchdog_;
};

inline void IdlePriority::stop_watchdog() {
  if (!watchdog_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  condition_.notify_one();
  watchdog_.join();
}

inline bool IdlePriority::is_permitted() {
  // Leaving SCHED_IDLE needs the right to set the current nice value, which only a lower one tests.
  const int nice = getpriority(PRIO_PROCESS, 0);
  return setpriority(PRIO_PROCESS, 0, nice - 1) == 0 && setpriority(PRIO_PROCESS, 0, nice) == 0;
}

inline void IdlePriority::lower_until(TimePoint deadline) {
  const TimePoint now = TimePoint::clock::now();
  if (now >= deadline_.load()) retry_time_ = now + kRetryDelay;
  if (now < retry_time_) return restore_priority();
  if (!watchdog_.joinable()) start_watchdog();
  if (!watchdog_.joinable()) return;
  if (deadline_.exchange(deadline) == TimePoint::max()) {
    const std::lock_guard lock(mutex_);
    condition_.notify_one();
  }
  if (sched_getscheduler(0) == SCHED_BATCH) set_policy(0, SCHED_IDLE);
}

inline void IdlePriority::restore_priority() {
  if (deadline_.load() == TimePoint::max()) return;
  set_policy(0, SCHED_BATCH);
  deadline_ = TimePoint::max();
}

inline void IdlePriority::start_watchdog() {
  retry_time_ = TimePoint::max();
  if (!is_background_thread() || !is_permitted()) return;
  try {
    watchdog_ = start_thread("rwal-watchdog", [this, thread_id = gettid()] { run_watchdog(thread_id); });
  } catch (const std::system_error&) {
    return;
  }
  retry_time_ = {};
  has_idle_watchdog = true;
}

inline void IdlePriority::run_watchdog(pid_t thread_id) {
  for (std::unique_lock lock(mutex_); !is_stopped_;) {
    const TimePoint deadline = deadline_.load();
    if (deadline == TimePoint::max()) {
      condition_.wait(lock);
    } else if (TimePoint::clock::now() < deadline) {
      condition_.wait_until(lock, deadline);
    } else {
      set_policy(thread_id, SCHED_BATCH);
      condition_.wait_for(lock, kRestoreInterval);
    }
  }
}

}  // namespace rwal
