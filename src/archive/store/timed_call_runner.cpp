#include "archive/store/timed_call_runner.h"

#include <system_error>

#include "platform/thread.h"

namespace rwal {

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
  std::thread thread;
  try {
    // The thread inherits the name and the urgency of its creator.
    thread = std::thread(run_function);
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot start a thread for path={:?}: {}", mount_path_,
                      error.what());
  }
  std::unique_lock call_lock(call->mutex_);
  // Counting waits, unlike a deadline, tolerates a pause of the whole process.
  constexpr int kWaitsPerTimeout = 10;
  while (!call->result_ && call->wait_count_++ < kWaitsPerTimeout)
    call->condition_.wait_for(call_lock, timeout_ / kWaitsPerTimeout,
                              [&] { return call->result_.has_value(); });
  const bool has_returned = call->result_.has_value();
  if (!has_returned) call->result_ = make_timeout_error();
  call_lock.unlock();
  has_returned ? thread.join() : thread.detach();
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
