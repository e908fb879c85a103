#include "platform/asynchronous_syncer.h"

#include "base/error.h"

namespace rwal {

AsynchronousSyncer::~AsynchronousSyncer() {
  if (has_ring_.value_or(false)) io_uring_queue_exit(&ring_);
}

bool AsynchronousSyncer::start_sync(int descriptor) {
  if (!has_ring_) has_ring_ = io_uring_queue_init(1, &ring_, 0) == 0;
  // Without IORING_FEAT_EXT_ARG, a timeout has a completion of its own.
  if (!*has_ring_ || has_submit_failed_ || (ring_.features & IORING_FEAT_EXT_ARG) == 0) return false;
  io_uring_prep_fsync(io_uring_get_sqe(&ring_), descriptor, IORING_FSYNC_DATASYNC);
  // A sync that was not submitted stays in the queue, so the ring must not be used again.
  has_submit_failed_ = io_uring_submit(&ring_) != 1;
  is_started_ = !has_submit_failed_;
  return is_started_;
}

std::optional<int> AsynchronousSyncer::wait_for_sync(TimePoint deadline) {
  if (!is_started_) return 0;
  io_uring_cqe* completion = nullptr;
  for (int result = -EINTR; result != 0;) {
    RWAL_ASSERT(result == -EINTR || result == -ETIME, "io_uring_wait_cqe_timeout returned result={}", result);
    const Duration timeout = std::max(deadline - TimePoint::clock::now(), Duration{});
    if (timeout == Duration{} && io_uring_cq_ready(&ring_) == 0) return std::nullopt;
    __kernel_timespec time{timeout / std::chrono::seconds(1), (timeout % std::chrono::seconds(1)).count()};
    result = io_uring_wait_cqe_timeout(&ring_, &completion, deadline == TimePoint::max() ? nullptr : &time);
  }
  const int number = -completion->res;
  io_uring_cqe_seen(&ring_, completion);
  is_started_ = false;
  return number;
}

}  // namespace rwal
