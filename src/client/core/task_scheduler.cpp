#include "client/core/task_scheduler.h"

#include <utility>

namespace rwal {

void TaskScheduler::schedule_task(ClientTask& task) {
  if (!std::exchange(task.is_scheduled_, true)) scheduled_tasks_.push_back(&task);
}

void TaskScheduler::remove_task(ClientTask& task) {
  std::erase(deferred_tasks_, &task);
  if (task.timer_time_ != kNoDeadline) timers_.erase(task.timer_);
  if (task.is_scheduled_) std::erase(scheduled_tasks_, &task);
}

void TaskScheduler::advance_tasks() {
  for (ClientTask* task : std::exchange(deferred_tasks_, {})) task->schedule_advance();
  while (!timers_.empty() && timers_.begin()->first <= now_) {
    ClientTask& task = *timers_.extract(timers_.begin()).mapped();
    task.timer_time_ = kNoDeadline;
    task.schedule_advance();
  }
  while (!scheduled_tasks_.empty()) advance_first_task();
}

void TaskScheduler::advance_senders() {
  while (!scheduled_tasks_.empty() && scheduled_tasks_.front()->is_sender()) advance_first_task();
}

TimePoint TaskScheduler::get_next_deadline() const {
  if (!scheduled_tasks_.empty()) return now_;
  return timers_.empty() ? kNoDeadline : timers_.begin()->first;
}

void TaskScheduler::advance_first_task() {
  ClientTask& task = *scheduled_tasks_.front();
  scheduled_tasks_.pop_front();
  task.is_scheduled_ = false;
  const TimePoint deadline = task.advance();
  // A timer only moves to an earlier time, so a busy task rarely touches `timers_`.
  if (deadline < task.timer_time_) {
    if (std::exchange(task.timer_time_, deadline) != kNoDeadline) timers_.erase(task.timer_);
    task.timer_ = timers_.emplace(deadline, &task);
  }
  if (task.observer_) task.observer_();
}

}  // namespace rwal
