#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "network.h"
#include "spinning_mutex.h"

namespace rwal::wallet {

/// Passes requests from the network threads to the engine's loop. Thread-safe.
class RequestQueue {
 public:
  /// The complete requests of one read.
  struct Batch {
    std::shared_ptr<Connection> connection;
    std::string bytes;
  };

  /// Returns false if the queue is full or closed.
  bool push_batch(Batch batch) {
    std::unique_lock lock(mutex_);
    if (is_closed_ || byte_count_ > kMaxBytes) return false;
    byte_count_ += batch.bytes.size();
    batches_.push_back(std::move(batch));
    lock.unlock();
    pushed_.notify_one();
    return true;
  }

  /// Waits up to `timeout` for a batch, and returns all of them.
  std::vector<Batch> take_batches(std::chrono::nanoseconds timeout) {
    if (timeout.count() == 0 && byte_count_ == 0) return {};
    std::unique_lock lock(mutex_);
    if (timeout.count() != 0) pushed_.wait_for(lock, timeout, [this] { return !batches_.empty(); });
    byte_count_ = 0;
    return std::exchange(batches_, {});
  }

  void close() {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    batches_.clear();
  }

 private:
  static constexpr size_t kMaxBytes = size_t{64} << 20U;

  SpinningMutex mutex_;
  std::condition_variable_any pushed_;
  std::vector<Batch> batches_;
  std::atomic<size_t> byte_count_ = 0;  ///< A poll reads it without the lock.
  bool is_closed_ = false;
};

}  // namespace rwal::wallet
