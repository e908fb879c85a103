#include "platform/idle_thread_group.h"

#include <filesystem>

namespace rwal {
namespace {

constexpr Duration kIdleProbeInterval = std::chrono::milliseconds(10);
/// Bounds how long a thread without a core can hold a lock.
constexpr Duration kIdleProbeTimeout = std::chrono::milliseconds(25);

}  // namespace

IdleThreadGroup::~IdleThreadGroup() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  condition_.notify_one();
  if (probe_thread_.joinable()) probe_thread_.join();
}

void IdleThreadGroup::record_job(TimePoint now) {
  if (now >= period_end_) {
    period_end_ = now + period_;
    job_count_ = 0;
  }
  if (++job_count_ != min_job_count_) return;
  {
    const std::lock_guard lock(mutex_);
    busy_end_time_ = period_end_ + period_;
  }
  condition_.notify_one();
  if (probe_thread_.joinable() || !IdlePriority::is_permitted()) return;
  try {
    probe_thread_ = start_thread(
        "rwal-idle-probe", [this] { run_probe(); }, Urgency::kBackground);
  } catch (const std::system_error&) {
    return;  // The group keeps its policy.
  }
}

void IdleThreadGroup::run_probe() {
  // The user has chosen another policy.
  if (!is_background_thread()) return;
  for (std::unique_lock lock(mutex_); !is_stopped_;) {
    const TimePoint now = TimePoint::clock::now();
    if (now >= busy_end_time_.load()) {
      condition_.wait(lock);
    } else if (const TimePoint retry_time = delay_time_.load() + period_; now < retry_time) {
      condition_.wait_until(lock, retry_time);
    } else {
      // This thread must hold no lock while it may get no core.
      lock.unlock();
      lower_group();
      lock.lock();
    }
  }
}

void IdleThreadGroup::lower_group() {
  const TimePoint start_time = TimePoint::clock::now();
  TimePoint scan_time;
  for (TimePoint now = start_time;
       !is_stopped_ && now < busy_end_time_.load() && delay_time_.load() < start_time;
       now = TimePoint::clock::now()) {
    probe_priority_.lower_until(now + kIdleProbeTimeout);
    if (sched_getscheduler(0) != SCHED_IDLE) {
      record_delay();
      break;
    }
    // A pool starts threads on demand.
    if (now >= scan_time) {
      set_group_policy(SCHED_IDLE);
      scan_time = now + period_;
    } else {
      std::this_thread::sleep_for(kIdleProbeInterval);
    }
  }
  probe_priority_.restore_priority();
  if (scan_time == TimePoint{}) return;
  // The second pass finds a thread that a member has started during the first.
  for (int count = 0; count < 2; ++count) set_group_policy(SCHED_BATCH);
}

/// A name also covers the threads that members and their libraries have started.
void IdleThreadGroup::set_group_policy(int policy) const {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::string name; std::getline(std::ifstream(entry->path() / "comm"), name) && name == thread_name_)
      set_policy(std::stoi(entry->path().filename()), policy);
  }
}

}  // namespace rwal
