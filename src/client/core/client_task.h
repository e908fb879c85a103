#pragma once

#include <functional>
#include <map>

#include "base/types.h"

namespace rwal {

class ClientLoop;
class TaskScheduler;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

/// A state machine that a `ClientLoop` runs. Its methods may be called only between `begin_events` and
/// `finish_events`. It must be destroyed before the loop, and not from a callback.
class ClientTask {
 public:
  explicit ClientTask(ClientLoop& loop);
  ClientTask(const ClientTask&) = delete;
  ClientTask& operator=(const ClientTask&) = delete;
  virtual ~ClientTask();

  /// `observer` runs at the end of each group of events that involves this task.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }
  /// Makes `finish_events` call `advance`.
  void schedule_advance();

 protected:
  /// Does all work that is due and returns the next deadline, at which it runs again.
  virtual TimePoint advance() = 0;
  /// Returns true if `advance` sends commits, and reaches the application only through the
  /// `OutcomeDispatcher`.
  [[nodiscard]] virtual bool is_sender() const { return false; }

  [[nodiscard]] TimePoint get_time() const;

  ClientLoop& loop_;

 private:
  friend class TaskScheduler;
  using Timers = std::multimap<TimePoint, ClientTask*>;

  TaskScheduler& scheduler_;
  std::function<void()> observer_;
  Timers::iterator timer_;
  TimePoint timer_time_ = kNoDeadline;  ///< The key of `timer_`, which is valid only if there is one.
  bool is_scheduled_ = false;
};

}  // namespace rwal
