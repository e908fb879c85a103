#include "platform/polling_writer.h"

#include <utility>

#include "base/error.h"

namespace rwal {
namespace {

/// On a slower disk, the wake-ups are too small a part of a flush to justify a core.
constexpr Duration kMaxPolledWriteTime = std::chrono::milliseconds(2);

}  // namespace

PollingWriter::PollingWriter(Duration poll_duration)
    : poll_duration_(poll_duration),
      has_ring_(poll_duration > Duration{} && io_uring_queue_init(1, &ring_, 0) == 0),
      poll_policy_(kMaxPolledWriteTime) {}

PollingWriter::~PollingWriter() {
  if (has_ring_) io_uring_queue_exit(&ring_);
}

ssize_t PollingWriter::write_vectors(int descriptor, std::span<const iovec> vectors, off_t offset, int flags,
                                     bool may_poll) {
  const auto vector_count = static_cast<int>(vectors.size());
  std::unique_lock lock(mutex_, std::defer_lock);
  ssize_t result = 0;
  bool is_submitted = false;
  if (may_poll && has_ring_ && lock.try_lock() && !has_submit_failed_ &&
      TimePoint::clock::now() - completion_time_ < poll_duration_) {
    io_uring_prep_writev2(io_uring_get_sqe(&ring_), descriptor, vectors.data(), vector_count, offset, flags);
    // A write that was not submitted stays in the queue, so the ring must not be used again.
    has_submit_failed_ = io_uring_submit(&ring_) != 1;
    is_submitted = !has_submit_failed_;
  }
  if (is_submitted) {
    result = poll_completion();
    if (result < 0) errno = static_cast<int>(-std::exchange(result, -1));
  } else {
    result = pwritev2(descriptor, vectors.data(), vector_count, offset, flags);
  }
  if (lock) completion_time_ = TimePoint::clock::now();
  return result;
}

ssize_t PollingWriter::poll_completion() {
  poll_policy_.record_work(TimePoint::clock::now());
  while (io_uring_cq_ready(&ring_) == 0 && poll_policy_.should_poll()) poll_policy_.yield_core();
  if (io_uring_cq_ready(&ring_) == 0) poll_policy_.record_block();
  io_uring_cqe* completion = nullptr;
  while (const int result = io_uring_wait_cqe(&ring_, &completion))
    RWAL_ASSERT(result == -EINTR, "io_uring_wait_cqe returned result={}", result);
  poll_policy_.record_work(TimePoint::clock::now());
  const ssize_t result = completion->res;
  io_uring_cqe_seen(&ring_, completion);
  return result;
}

}  // namespace rwal
