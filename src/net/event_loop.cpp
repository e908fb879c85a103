#include "net/event_loop.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

#include "base/moving_average.h"

namespace rwal {
namespace {

constexpr uint64_t kWakeupKey = 0;

/// A sample counts for at most twice the mean, so that one preemption has little effect.
void update_mean(Duration& mean, Duration sample) {
  update_moving_average(mean, std::min<Duration>(sample, 2 * mean + std::chrono::microseconds(1)), 1.0 / 16);
}

/// Takes the `result` of a system call that creates a descriptor.
FileDescriptor check_descriptor(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return FileDescriptor(result);
}

/// Returns the number of `events`, or -1 after a signal. A null `timeout` is infinite.
int wait_for_events(int epoll, std::span<epoll_event> events, const timespec* timeout) {
  // valgrind, older seccomp profiles and Linux before 5.11 lack epoll_pwait2.
  static std::atomic<bool> has_epoll_pwait2 = true;
  const int capacity = static_cast<int>(events.size());
  if (has_epoll_pwait2) {
    const int count = epoll_pwait2(epoll, events.data(), capacity, timeout, nullptr);
    if (count >= 0 || errno == EINTR) return count;
    has_epoll_pwait2 = false;
  }
  pollfd request{.fd = epoll, .events = POLLIN};
  const int count = ppoll(&request, 1, timeout, nullptr);
  return count > 0 ? epoll_wait(epoll, events.data(), capacity, 0) : count;
}

}  // namespace

EventLoop::EventLoop(Duration poll_duration)
    : epoll_(check_descriptor(epoll_create1(EPOLL_CLOEXEC))),
      task_epoll_(check_descriptor(epoll_create1(EPOLL_CLOEXEC))),
      wakeup_event_(check_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))),
      has_poll_duration_(poll_duration > Duration{}),
      poll_duration_(poll_duration),
      poll_policy_(poll_duration) {
  // Each write is an edge, so the counter is never read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = kWakeupKey}};
  for (const int epoll : {epoll_.get(), task_epoll_.get()}) {
    if (epoll_ctl(epoll, EPOLL_CTL_ADD, wakeup_event_.get(), &event) != 0)
      throw std::system_error(errno, std::generic_category());
  }
}

void EventLoop::start(std::string name, RoundHandler handler, Urgency urgency) {
  thread_ = start_thread(
      std::move(name), [this, handler = std::move(handler)] { run_rounds(handler); }, urgency);
}

void EventLoop::stop() {
  if (!thread_.joinable()) return;
  post_task([this] { is_stopped_ = true; });
  thread_.join();
}

void EventLoop::queue_task(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  posted_tasks_.push_back(std::move(task));
  has_posted_tasks_ = true;
}

void EventLoop::post_task(std::function<void()> task) {
  queue_task(std::move(task));
  if (is_blocked_.exchange(false)) eventfd_write(wakeup_event_.get(), 1);
}

void EventLoop::post_input_task(std::function<void()> task) {
  queue_task(std::move(task));
  // The loop clears the first flag before it next looks for tasks.
  if (!is_deferring_input_ && is_blocked_.exchange(false)) eventfd_write(wakeup_event_.get(), 1);
}

bool EventLoop::try_run_task(const std::function<TimePoint()>& task) {
  // A loop that has woken up may be waiting for the mutex, which is not fair.
  if (!is_blocked_) return false;
  std::unique_lock lock(round_mutex_, std::try_to_lock);
  if (!lock || !wait_deadline_ || has_posted_tasks_) return false;
  const bool needs_round = task() < *wait_deadline_;
  lock.unlock();
  if (needs_round) post_task([] {});
  return true;
}

Result<void> EventLoop::add_descriptor(const FileDescriptor& descriptor, uint64_t key, bool is_urgent) const {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = key}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0 &&
      (!is_urgent || epoll_ctl(task_epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0))
    return {};
  return make_error({ErrorCode::kUnavailable, std::generic_category().message(errno)});
}

void EventLoop::watch_writability(const FileDescriptor& descriptor, uint64_t key, bool is_enabled) const {
  epoll_event event{.events = is_enabled ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.u64 = key}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor.get(), &event);
}

void EventLoop::remove_descriptor(const FileDescriptor& descriptor) const {
  for (const int epoll : {epoll_.get(), task_epoll_.get()})
    epoll_ctl(epoll, EPOLL_CTL_DEL, descriptor.get(), nullptr);
}

void EventLoop::run_rounds(const RoundHandler& handler) {
  const std::lock_guard lock(round_mutex_);
  for (TimePoint deadline = TimePoint::max(); !is_stopped_;) {
    const bool is_deferred = is_input_deferred() && !wait_for_input_time(deadline);
    const bool should_yield = !is_deferred && wait_for_work(deadline);
    const TimePoint start_time = TimePoint::clock::now();
    if (ready_.empty() && !has_posted_tasks_ && start_time < deadline) {
      if (should_yield) poll_policy_.yield_core();
      continue;
    }
    run_tasks();
    deadline = handler(ready_);
    const Duration duration = TimePoint::clock::now() - start_time;
    busy_time_.store(get_busy_time() + duration, std::memory_order_relaxed);
    if (due_event_.defers_input && !ready_.empty()) work_time_ += duration;
    if (poll_policy_.is_enabled()) poll_policy_.record_work(start_time);
  }
}

void EventLoop::expect_event(const DueEvent& event) {
  if (due_event_.defers_input && event.time != due_event_.time)
    update_mean(mean_work_time_, std::exchange(work_time_, {}));
  has_read_early_ &= event.time == due_event_.time;
  due_event_ = event;
}

bool EventLoop::wait_for_input_time(TimePoint& deadline) {
  const TimePoint wakeup_time = input_time_ - mean_wakeup_delay_;
  // A shorter sleep would cost more than it saves.
  if (const TimePoint now = TimePoint::clock::now(); now + mean_wakeup_delay_ < wakeup_time) {
    is_deferring_input_ = true;
    wait_for_descriptors(task_epoll_, deadline <= now ? now : wakeup_time);
    is_deferring_input_ = false;
    if (TimePoint::clock::now() < wakeup_time) return false;
    deadline = {};
  }
  input_time_ = {};
  return true;
}

bool EventLoop::wait_for_work(TimePoint deadline) {
  poll_policy_.set_max_duration(poll_duration_.load(std::memory_order_relaxed));
  const bool should_poll = poll_policy_.is_enabled() && poll_policy_.should_poll();
  bool is_event_imminent = false;
  bool defers_input = false;
  if (const TimePoint now = TimePoint::clock::now();
      !should_poll && now < due_event_.time + due_event_.tolerance) {
    const TimePoint poll_time =
        due_event_.time - mean_wakeup_delay_ - (due_event_.defers_input ? mean_work_time_ : Duration{});
    is_event_imminent = now >= poll_time && has_core_for_polling_;
    defers_input = now < poll_time && due_event_.defers_input;
    if (now < poll_time) deadline = std::min(deadline, poll_time);
    // One earlier read leaves less for the last moment, and limits what misses a flush after a late wake-up.
    if (const TimePoint read_time = poll_time - 2 * mean_wakeup_delay_ - mean_work_time_;
        defers_input && !has_read_early_ && mean_work_time_ > mean_wakeup_delay_) {
      has_read_early_ = now >= read_time;
      defers_input = !has_read_early_;
      deadline = std::min(deadline, read_time);
    }
  }
  if (!should_poll) poll_policy_.record_block();
  wait_for_descriptors(defers_input ? task_epoll_ : epoll_,
                       should_poll || is_event_imminent ? TimePoint{} : deadline);
  return should_poll;
}

void EventLoop::wait_for_descriptors(const FileDescriptor& epoll, TimePoint deadline) {
  Duration timeout = std::max(deadline - TimePoint::clock::now(), Duration{});
  if (timeout > Duration{}) {
    // Either `post_task` sees the first flag, or this thread sees the second.
    is_blocked_ = true;
    if (has_posted_tasks_) timeout = {};
  }
  std::array<epoll_event, kMaxReadyCount> events;  // NOLINT(*-member-init)
  const timespec interval = to_timespec(timeout);
  if (timeout > Duration{}) {
    wait_deadline_ = deadline;
    round_mutex_.unlock();
  }
  const int count = wait_for_events(
      epoll.get(), events, deadline == TimePoint::max() && timeout > Duration{} ? nullptr : &interval);
  RWAL_ASSERT(count >= 0 || errno == EINTR, "the wait for epoll events failed with errno={}", errno);
  if (is_blocked_.load(std::memory_order_relaxed)) is_blocked_ = false;
  if (timeout > Duration{}) {
    if (count == 0) update_mean(mean_wakeup_delay_, TimePoint::clock::now() - deadline);
    round_mutex_.lock();
    wait_deadline_.reset();
  }
  ready_.clear();
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.u64 != kWakeupKey)
      ready_.push_back({event.data.u64, event.events != EPOLLOUT, (event.events & EPOLLOUT) != 0});
  }
}

void EventLoop::run_tasks() {
  if (!has_posted_tasks_) return;
  {
    const std::lock_guard lock(mutex_);
    running_tasks_.swap(posted_tasks_);
    has_posted_tasks_ = false;
  }
  for (const auto& task : running_tasks_) task();
  running_tasks_.clear();
}

}  // namespace rwal
