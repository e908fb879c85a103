#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "platform/idle_priority.h"

namespace rwal {

/// Gives the background threads of one name the policy SCHED_IDLE while they run many jobs, so that no thread
/// of the commit path waits behind them. A probe thread with an `IdlePriority` shows whether that policy gets
/// a core in time; if not, the group has its own policy again. See journal/many-log-archive.md.
class IdleThreadGroup {
 public:
  /// The group is lowered for a `period` after one with `min_job_count` jobs and no delay.
  IdleThreadGroup(std::string thread_name, Duration period, uint64_t min_job_count)
      : thread_name_(std::move(thread_name)), period_(period), min_job_count_(min_job_count) {}
  IdleThreadGroup(const IdleThreadGroup&) = delete;
  IdleThreadGroup& operator=(const IdleThreadGroup&) = delete;
  /// Restores the policy.
  ~IdleThreadGroup();

  /// One thread at a time may call this.
  void record_job(TimePoint now);
  /// The jobs fall behind. Thread-safe.
  void record_delay() { delay_time_ = TimePoint::clock::now(); }

 private:
  void run_probe();
  /// Returns when the group must have its own policy again.
  void lower_group();
  void set_group_policy(int policy) const;

  const std::string thread_name_;
  const Duration period_;
  const uint64_t min_job_count_;
  TimePoint period_end_;
  uint64_t job_count_ = 0;  ///< In the current period.
  std::atomic<TimePoint> busy_end_time_{TimePoint{}};
  std::atomic<TimePoint> delay_time_{TimePoint{}};
  IdlePriority probe_priority_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::atomic<bool> is_stopped_ = false;
  std::thread probe_thread_;
};

}  // namespace rwal
