#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "base/error.h"

namespace rwal {

/// The space of `max_buffered_bytes` that the logs of a client share. Thread-safe.
struct BufferPool {
  explicit BufferPool(size_t byte_count) : max_bytes(byte_count), free_bytes(byte_count) {}

  const size_t max_bytes;
  std::atomic<size_t> free_bytes;
  std::atomic<size_t> writer_count = 0;
  std::atomic<size_t> waiter_count = 0;
  std::mutex mutex;
  std::condition_variable space_released;
};

/// Gives the writers of one log their shares of a `BufferPool`. Thread-safe.
///
/// A writer may hold a fixed multiple of the space that is still free (a dynamic threshold).
/// Heavy writers therefore converge on equal shares and leave space for light ones. With several writers,
/// that space holds any commit that is within an equal share. If other logs have writers too, a log also
/// holds no more than is still free, however many writers it has.
class BufferBudget {
 public:
  /// The bytes that one writer holds.
  using Share = std::atomic<size_t>;

  explicit BufferBudget(std::shared_ptr<BufferPool> pool) : pool_(std::move(pool)) {}
  explicit BufferBudget(size_t max_bytes) : BufferBudget(std::make_shared<BufferPool>(max_bytes)) {}

  void add_writer();
  void remove_writer();

  /// Adds `size` to `share`. Waits for space until `deadline`, then fails with kOverloaded. The default
  /// `TimePoint` never waits.
  Result<void> acquire_bytes(Share& share, size_t size, TimePoint deadline);
  void release_bytes(Share& share, size_t size);
  [[nodiscard]] size_t get_max_bytes() const { return pool_->max_bytes; }

 private:
  bool try_acquire(Share& share, size_t size);

  const std::shared_ptr<BufferPool> pool_;
  std::atomic<size_t> writer_count_ = 0;
  std::atomic<size_t> log_bytes_ = 0;  ///< The sum of the writers' shares.
};

}  // namespace rwal
