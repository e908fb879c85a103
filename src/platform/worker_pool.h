#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <system_error>
#include <utility>
#include <vector>

#include "platform/thread.h"

namespace rwal {

/// Runs blocking tasks on threads that it starts on demand. Each kind of task has its own pool, so that etcd
/// never waits behind a disk or an upload. With one thread, tasks run in order.
class WorkerPool {
 public:
  explicit WorkerPool(std::string name, size_t max_thread_count = 1, Urgency urgency = Urgency::kDefault)
      : name_(std::move(name)), max_thread_count_(max_thread_count), urgency_(urgency) {}

  /// Waits for the running tasks, and discards the others.
  ~WorkerPool() {
    {
      const std::lock_guard lock(mutex_);
      is_stopped_ = true;
    }
    condition_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  /// Thread-safe. At the system's thread limit, `task` waits for a thread of the pool. If the pool has none,
  /// it runs on the calling thread.
  void submit_task(std::function<void()> task) {
    std::unique_lock lock(mutex_);
    try {
      if (!is_stopped_ && threads_.size() < std::min(max_thread_count_, running_count_ + tasks_.size() + 1))
        add_thread();
    } catch (const std::system_error&) {
      if (threads_.empty()) {
        lock.unlock();
        return task();
      }
    }
    tasks_.push_back(std::move(task));
    lock.unlock();
    condition_.notify_one();
  }

  /// Like `submit_task`, for a caller that needs the result. The future's destructor does not wait. With a
  /// `max_thread_count` of 0, `function` runs on the thread that waits for the future.
  template <typename Function>
  std::future<std::invoke_result_t<Function>> submit_call(Function function) {
    if (max_thread_count_ == 0) return std::async(std::launch::deferred, std::move(function));
    auto task = std::make_shared<std::packaged_task<std::invoke_result_t<Function>()>>(std::move(function));
    auto result = task->get_future();
    submit_task([task = std::move(task)] { (*task)(); });
    return result;
  }

 protected:
  void add_thread() {
    threads_.push_back(start_thread(
        name_, [this] { run_tasks(); }, urgency_));
  }

 private:
  void run_tasks() {
    for (std::unique_lock lock(mutex_);; --running_count_) {
      condition_.wait(lock, [this] { return is_stopped_ || !tasks_.empty(); });
      if (is_stopped_) return;
      std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      ++running_count_;
      lock.unlock();
      std::exchange(task, nullptr)();
      lock.lock();
    }
  }

  const std::string name_;
  const size_t max_thread_count_;
  const Urgency urgency_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  size_t running_count_ = 0;
  bool is_stopped_ = false;
  std::vector<std::thread> threads_;
};

/// For tasks that must never block their submitter. Throws `std::system_error` unless it can start a thread.
class PrestartedWorkerPool : public WorkerPool {
 public:
  explicit PrestartedWorkerPool(std::string name, size_t max_thread_count = 1,
                                Urgency urgency = Urgency::kDefault)
      : WorkerPool(std::move(name), max_thread_count, urgency) {
    add_thread();
  }
};

}  // namespace rwal
