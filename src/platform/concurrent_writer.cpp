#include "platform/concurrent_writer.h"

#include "base/error.h"

namespace rwal {
namespace {

constexpr size_t kQueueDepth = 128;

}  // namespace

ConcurrentWriter::~ConcurrentWriter() {
  if (has_ring_.value_or(false)) io_uring_queue_exit(&ring_);
}

int ConcurrentWriter::write_concurrently(int descriptor, std::span<AlignedWrite> writes) {
  if (writes.size() < 2) return 0;
  if (!has_ring_) has_ring_ = io_uring_queue_init(kQueueDepth, &ring_, 0) == 0;
  while (*has_ring_ && !has_submit_failed_ && !writes.empty()) {
    const size_t count = std::min(writes.size(), kQueueDepth);
    if (const int number = write_group(descriptor, writes.first(count)); number != 0) return number;
    writes = writes.subspan(count);
  }
  return 0;
}

int ConcurrentWriter::write_group(int descriptor, std::span<AlignedWrite> writes) {
  for (AlignedWrite& write : writes) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_write(entry, descriptor, write.bytes.data(), write.bytes.size(), write.offset);
    io_uring_sqe_set_data(entry, &write);
  }
  const int submitted_count = io_uring_submit(&ring_);
  // A write that was not submitted stays in the queue, so the ring must not be used again.
  has_submit_failed_ = submitted_count != std::ssize(writes);
  int error_number = 0;
  for (int count = 0; count < submitted_count; ++count) {
    io_uring_cqe* completion = nullptr;
    while (const int result = io_uring_wait_cqe(&ring_, &completion))
      RWAL_ASSERT(result == -EINTR, "io_uring_wait_cqe returned result={}", result);
    auto& write = *static_cast<AlignedWrite*>(io_uring_cqe_get_data(completion));
    if (completion->res < 0) {
      error_number = -completion->res;
    } else {
      write = {write.offset + completion->res, write.bytes.slice(completion->res)};
    }
    io_uring_cqe_seen(&ring_, completion);
  }
  return error_number;
}

}  // namespace rwal
