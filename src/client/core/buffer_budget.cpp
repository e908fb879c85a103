#include "client/core/buffer_budget.h"

#include <algorithm>

#include "format/commit.h"

namespace rwal {
namespace {

/// A lone writer can use 8/9 of the budget.
constexpr size_t kMaxShareToFreeRatio = 8;
/// Holds the largest commit with its record headers.
constexpr size_t kMaxReservedBytes = kMaxCommitBytesLimit + kMaxCommitBytesLimit / 8;

}  // namespace

// In this order, a log's own writer never appears to belong to another log.
void BufferBudget::add_writer() {
  ++writer_count_;
  ++pool_->writer_count;
}

void BufferBudget::remove_writer() {
  --pool_->writer_count;
  --writer_count_;
}

Result<void> BufferBudget::acquire_bytes(Share& share, size_t size, TimePoint deadline) {
  if (try_acquire(share, size)) return {};
  if (size > pool_->max_bytes) {
    return make_error(ErrorCode::kTooLarge, "encoded commit_bytes={} exceeds max_buffered_bytes={}", size,
                      pool_->max_bytes);
  }
  if (deadline != TimePoint{}) {
    std::unique_lock lock(pool_->mutex);
    ++pool_->waiter_count;
    const bool is_acquired =
        pool_->space_released.wait_until(lock, deadline, [&] { return try_acquire(share, size); });
    --pool_->waiter_count;
    if (is_acquired) return {};
  }
  return make_error(
      ErrorCode::kOverloaded,
      "buffered_bytes={} plus commit_bytes={} exceeds the writer's share of max_buffered_bytes={}",
      share.load(), size, pool_->max_bytes);
}

void BufferBudget::release_bytes(Share& share, size_t size) {
  if (size == 0) return;
  share -= size;
  log_bytes_ -= size;
  pool_->free_bytes += size;
  if (pool_->waiter_count == 0) return;
  const std::scoped_lock lock(pool_->mutex);
  pool_->space_released.notify_all();
}

bool BufferBudget::try_acquire(Share& share, size_t size) {
  const size_t held_bytes = share;
  const size_t writer_count = pool_->writer_count;
  // A writer leaves as much as it holds, or another writer's larger commit would never fit.
  const size_t reserved_bytes = writer_count > 1 ? std::min(held_bytes, kMaxReservedBytes) : 0;
  const size_t log_bytes = writer_count > writer_count_ ? log_bytes_.load() : 0;
  const size_t min_free_bytes = std::max({held_bytes / kMaxShareToFreeRatio, reserved_bytes, log_bytes});
  size_t free_bytes = pool_->free_bytes;
  while (size <= free_bytes && min_free_bytes <= free_bytes - size) {
    if (pool_->free_bytes.compare_exchange_weak(free_bytes, free_bytes - size)) {
      share += size;
      log_bytes_ += size;
      return true;
    }
  }
  return false;
}

}  // namespace rwal
