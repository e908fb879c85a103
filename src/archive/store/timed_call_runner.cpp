#include "archive/store/timed_call_runner.h"

#include <system_error>
#include <utility>

#include "platform/thread.h"

namespace rwal {
namespace {

/// Inherits the name and the urgency of its creator. It ends after its destruction, once its task has
/// returned.
class HelperThread {
 public:
  HelperThread() : thread_([state = state_] { run_tasks(*state); }) {}
  HelperThread(const HelperThread&) = delete;
  HelperThread& operator=(const HelperThread&) = delete;
  ~HelperThread() {
    start_task(nullptr);
    is_blocked_ ? thread_.detach() : thread_.join();
  }

  /// An empty `task` ends the thread.
  void start_task(std::function<void()> task) {
    {
      const std::scoped_lock lock(state_->mutex);
      state_->task = std::move(task);
    }
    state_->condition.notify_one();
  }
  void record_timeout() { is_blocked_ = true; }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable condition;
    std::optional<std::function<void()>> task;
  };

  static void run_tasks(State& state) {
    for (;;) {
      std::unique_lock lock(state.mutex);
      state.condition.wait(lock, [&] { return state.task.has_value(); });
      const std::function<void()> task = *std::exchange(state.task, std::nullopt);
      lock.unlock();
      if (!task) return;
      task();
    }
  }

  const std::shared_ptr<State> state_ = std::make_shared<State>();
  bool is_blocked_ = false;
  std::thread thread_;
};

}  // namespace

Result<void> TimedCall::access_caller(const std::function<Result<void>()>& function) {
  const std::scoped_lock lock(mutex_);
  if (result_) return *result_;
  Result<void> result = function();
  wait_count_ = 0;
  return result;
}

Result<void> TimedCallRunner::run_call(Function function) {
  RWAL_RETURN_IF_ERROR(admit_call());
  const auto call = std::make_shared<TimedCall>();
  const auto run_function = [call, function = std::move(function)] {
    Result<void> result = function(*call);
    const std::scoped_lock lock(call->mutex_);
    if (!call->result_) call->result_ = std::move(result);
    call->condition_.notify_one();
  };
  thread_local std::optional<HelperThread> helper;
  try {
    if (!helper) helper.emplace();
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot start a thread for path={:?}: {}", mount_path_,
                      error.what());
  }
  helper->start_task(run_function);
  std::unique_lock call_lock(call->mutex_);
  // Counting waits, unlike a deadline, tolerates a pause of the whole process.
  constexpr int kWaitsPerTimeout = 10;
  while (!call->result_ && call->wait_count_++ < kWaitsPerTimeout)
    call->condition_.wait_for(call_lock, timeout_ / kWaitsPerTimeout,
                              [&] { return call->result_.has_value(); });
  const bool has_returned = call->result_.has_value();
  if (!has_returned) call->result_ = make_timeout_error();
  call_lock.unlock();
  if (!has_returned) {
    helper->record_timeout();
    helper.reset();
  }
  const std::scoped_lock lock(mutex_);
  if (has_returned) {
    probe_time_.reset();
  } else {
    probe_time_ = probe_time_.value_or(TimePoint{});
    blocked_calls_.push_back(call);
  }
  return *call->result_;
}

Result<void> TimedCallRunner::admit_call() {
  constexpr size_t kMaxBlockedCallCount = 1024;
  const std::scoped_lock lock(mutex_);
  if (!probe_time_) return {};
  const size_t returned_count =
      std::erase_if(blocked_calls_, [](const auto& call) { return call.expired(); });
  if (blocked_calls_.size() >= kMaxBlockedCallCount) {
    return make_error(ErrorCode::kUnavailable,
                      "path={:?} blocks thread_count={}; repair the mount and restart this process",
                      mount_path_, blocked_calls_.size());
  }
  if (returned_count == 0 && TimePoint::clock::now() < *probe_time_) return make_timeout_error();
  probe_time_ = TimePoint::clock::now() + timeout_;
  return {};
}

tl::unexpected<Error> TimedCallRunner::make_timeout_error() const {
  return make_error(ErrorCode::kUnavailable, "path={:?} has not answered for {}s: check its mount",
                    mount_path_, to_seconds(timeout_));
}

}  // namespace rwal
