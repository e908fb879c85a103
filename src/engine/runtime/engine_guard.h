#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "engine/runtime/engine_call.h"

namespace rwal {

/// Marks the calling thread during its lifetime. Each `Tag` has its own mark.
template <typename Tag>
class ThreadScope {
 public:
  ThreadScope() { ++depth_; }
  ThreadScope(const ThreadScope&) = delete;
  ThreadScope& operator=(const ThreadScope&) = delete;
  ~ThreadScope() { --depth_; }

  static bool is_entered() { return depth_ > 0; }

 private:
  static inline thread_local int depth_ = 0;
};

/// The thread may be in a callback of an engine host.
using CallbackScope = ThreadScope<struct CallbackTag>;

/// Lets a host outlive its engine. Thread-safe.
class EngineGuard {
 public:
  /// Like `call_engine`, but fails with kClosed after `detach_engine`.
  template <typename Function>
  auto call_method(std::string_view method, const Function& function) -> decltype(function()) {
    const std::shared_lock lock(mutex_);
    if (is_detached_)
      return make_error(ErrorCode::kClosed, "the engine host was destroyed before {}", method);
    const ThreadScope<EngineGuard> scope;
    return call_engine(method, function);
  }

  /// Waits for the methods that are running.
  void detach_engine() {
    RWAL_ASSERT(!ThreadScope<EngineGuard>::is_entered(), "a method of an engine destroyed an engine host");
    is_detached_ = true;
    const std::scoped_lock lock(mutex_);
  }

  [[nodiscard]] bool is_detached() const { return is_detached_; }

 private:
  std::shared_mutex mutex_;
  std::atomic<bool> is_detached_ = false;
};

}  // namespace rwal
