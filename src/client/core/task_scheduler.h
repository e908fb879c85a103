#pragma once

#include <deque>
#include <vector>

#include "client/core/client_task.h"

namespace rwal {

/// Advances each task after its events and at its deadline.
class TaskScheduler {
 public:
  explicit TaskScheduler(TimePoint now) : now_(now) {}

  void set_time(TimePoint now) { now_ = now; }
  /// Makes `advance_tasks` advance `task`, once however often it is scheduled.
  void schedule_task(ClientTask& task);
  /// Advances `task` in the next call of `advance_tasks`, whenever that is.
  void defer_task(ClientTask& task) { deferred_tasks_.push_back(&task); }
  void remove_task(ClientTask& task);
  /// Advances the tasks that are scheduled, deferred or past their deadline.
  void advance_tasks();
  /// Advances the scheduled tasks up to the first that is not `ClientTask::is_sender`.
  void advance_senders();

  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  void advance_first_task();

  TimePoint now_;
  std::deque<ClientTask*> scheduled_tasks_;
  std::vector<ClientTask*> deferred_tasks_;
  ClientTask::Timers timers_;
};

}  // namespace rwal
