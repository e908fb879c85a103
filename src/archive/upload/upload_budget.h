#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

namespace rwal {

/// Bounds the memory of the objects that a node has read and not yet stored. Thread-safe.
class UploadBudget : public std::enable_shared_from_this<UploadBudget> {
 public:
  /// Its last copy returns the bytes.
  using Reservation = std::shared_ptr<const void>;
  using Starter = std::function<void(Reservation)>;

  explicit UploadBudget(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  /// Calls `start` once `byte_count` is available, in the order of the requests, and possibly on the thread
  /// that returns a reservation. A request above the limit waits until it is the only one.
  void reserve_bytes(uint64_t byte_count, Starter start) {
    std::unique_lock lock(mutex_);
    requests_.emplace_back(byte_count, std::move(start));
    start_requests(lock);
  }

  /// No `start` is called afterwards.
  void cancel_requests() {
    const std::lock_guard lock(mutex_);
    requests_.clear();
  }

 private:
  void start_requests(std::unique_lock<std::mutex>& lock) {
    while (!requests_.empty() && (used_bytes_ == 0 || used_bytes_ + requests_.front().first <= max_bytes_)) {
      const uint64_t byte_count = requests_.front().first;
      const Starter start = std::move(requests_.front().second);
      requests_.pop_front();
      used_bytes_ += byte_count;
      lock.unlock();
      start(Reservation(this, [budget = shared_from_this(), byte_count](const void*) {
        std::unique_lock release_lock(budget->mutex_);
        budget->used_bytes_ -= byte_count;
        budget->start_requests(release_lock);
      }));
      lock.lock();
    }
  }

  const uint64_t max_bytes_;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  std::deque<std::pair<uint64_t, Starter>> requests_;
};

}  // namespace rwal
