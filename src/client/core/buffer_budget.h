#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/error.h"

namespace rwal {

/// Shares `max_buffered_bytes` between the writers of a client. Thread-safe.
///
/// A writer may hold a fixed multiple of the space that is still free (a dynamic threshold).
/// Heavy writers therefore converge on equal shares and leave space for light ones. With several writers,
/// that space holds any commit that is within an equal share.
class BufferBudget {
 public:
  /// The bytes that one writer holds.
  using Share = std::atomic<size_t>;

  explicit BufferBudget(size_t max_bytes) : max_bytes_(max_bytes), free_bytes_(max_bytes) {}

  void add_writer() { ++writer_count_; }
  void remove_writer() { --writer_count_; }

  /// Adds `size` to `share`. Waits for space until `deadline`, then fails with kOverloaded. The default
  /// `TimePoint` never waits.
  Result<void> acquire_bytes(Share& share, size_t size, TimePoint deadline);
  void release_bytes(Share& share, size_t size);
  [[nodiscard]] size_t get_max_bytes() const { return max_bytes_; }

 private:
  bool try_acquire(Share& share, size_t size);

  size_t max_bytes_;
  std::atomic<size_t> free_bytes_;
  std::atomic<size_t> writer_count_ = 0;
  std::atomic<size_t> waiter_count_ = 0;
  std::mutex mutex_;
  std::condition_variable space_released_;
};

}  // namespace rwal
