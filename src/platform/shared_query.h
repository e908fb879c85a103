#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

namespace rwal {

/// Lets concurrent callers share the executions of a slow query. Each caller gets the result of an execution
/// that started after its call. Thread-safe.
template <typename Value>
class SharedQuery {
 public:
  /// `execute` runs on the calling thread, if at all, and never concurrently with another.
  std::shared_ptr<const Value> run_query(const auto& execute) {
    std::unique_lock lock(mutex_);
    const uint64_t required_count = started_count_ + 1;
    condition_.wait(lock,
                    [&] { return finished_count_ >= required_count || finished_count_ == started_count_; });
    if (finished_count_ >= required_count) return value_;
    ++started_count_;
    lock.unlock();
    auto value = std::make_shared<const Value>(execute());
    lock.lock();
    ++finished_count_;
    condition_.notify_all();
    return value_ = std::move(value);
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  std::shared_ptr<const Value> value_;
};

}  // namespace rwal
