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

Result<void> BufferBudget::acquire_bytes(Share& share, size_t size, TimePoint deadline) {
  if (try_acquire(share, size)) return {};
  if (size > max_bytes_) {
    return make_error(ErrorCode::kTooLarge, "encoded commit_bytes={} exceeds max_buffered_bytes={}", size,
                      max_bytes_);
  }
  if (deadline != TimePoint{}) {
    std::unique_lock lock(mutex_);
    ++waiter_count_;
    const bool is_acquired =
        space_released_.wait_until(lock, deadline, [&] { return try_acquire(share, size); });
    --waiter_count_;
    if (is_acquired) return {};
  }
  return make_error(
      ErrorCode::kOverloaded,
      "buffered_bytes={} plus commit_bytes={} exceeds the writer's share of max_buffered_bytes={}",
      share.load(), size, max_bytes_);
}

void BufferBudget::release_bytes(Share& share, size_t size) {
  if (size == 0) return;
  share -= size;
  free_bytes_ += size;
  if (waiter_count_ == 0) return;
  const std::scoped_lock lock(mutex_);
  space_released_.notify_all();
}

bool BufferBudget::try_acquire(Share& share, size_t size) {
  const size_t held_bytes = share;
  // A writer leaves as much as it holds, or another writer's larger commit would never fit.
  const size_t reserved_bytes = writer_count_ > 1 ? std::min(held_bytes, kMaxReservedBytes) : 0;
  const size_t min_free_bytes = std::max(held_bytes / kMaxShareToFreeRatio, reserved_bytes);
  size_t free_bytes = free_bytes_;
  while (size <= free_bytes && min_free_bytes <= free_bytes - size) {
    if (free_bytes_.compare_exchange_weak(free_bytes, free_bytes - size)) {
      share += size;
      return true;
    }
  }
  return false;
}

}  // namespace rwal
