#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/types.h"

namespace rwal {

/// The link between a call and its caller, who may have stopped waiting for it.
class TimedCall {
 public:
  /// Runs `function`, which may use the caller's memory, and restarts the timeout. Fails instead if the call
  /// has timed out.
  Result<void> access_caller(const std::function<Result<void>()>& function);

 private:
  friend class TimedCallRunner;

  std::mutex mutex_;
  std::condition_variable condition_;
  int wait_count_ = 0;  ///< Of the caller, since the last progress.
  std::optional<Result<void>> result_;
};

/// Runs each call on a helper thread, because nothing interrupts a system call on a mount that hangs. Each
/// calling thread keeps its helper until a call times out. Thread-safe.
class TimedCallRunner {
 public:
  using Function = std::function<Result<void>(TimedCall&)>;

  /// Errors name `mount_path`.
  TimedCallRunner(std::string mount_path, Duration timeout)
      : mount_path_(std::move(mount_path)), timeout_(timeout) {}

  /// Fails with kUnavailable after `timeout` without progress. Until a call returns again, only one call is
  /// then started in each `timeout`. `function` must own all that it uses outside of `access_caller`.
  Result<void> run_call(Function function);

 private:
  Result<void> admit_call();
  [[nodiscard]] tl::unexpected<Error> make_timeout_error() const;

  const std::string mount_path_;
  const Duration timeout_;
  std::mutex mutex_;
  std::optional<TimePoint> probe_time_;  ///< Set while the mount hangs.
  std::vector<std::weak_ptr<TimedCall>> blocked_calls_;
};

}  // namespace rwal
