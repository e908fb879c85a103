#include "io/polling_writer.h"

#include <utility>

#include "base/error.h"

namespace rwal {
namespace {

/// On a slower disk, the wake-ups are too small a part of a flush to justify a core.
constexpr Duration kMaxPolledWriteTime = std::chrono::milliseconds(2);

}  // namespace

PollingWriter::PollingWriter(Duration poll_duration)
    : poll_duration_(poll_duration), poll_policy_(kMaxPolledWriteTime) {
  if (poll_duration > Duration{}) io_setup(1, &context_);
}

PollingWriter::~PollingWriter() {
  if (context_ != nullptr) io_destroy(context_);
}

ssize_t PollingWriter::write_vectors(int descriptor, std::span<const iovec> vectors, off_t offset,
                                     int flags) {
  const auto vector_count = static_cast<int>(vectors.size());
  const std::unique_lock lock(mutex_, std::try_to_lock);
  ssize_t result = 0;
  if (lock && context_ != nullptr && TimePoint::clock::now() - completion_time_ < poll_duration_) {
    iocb request{};
    io_prep_pwritev2(&request, descriptor, vectors.data(), vector_count, offset, flags);
    result = submit_and_poll(&request);
    if (result < 0) errno = static_cast<int>(-std::exchange(result, -1));
  } else {
    result = pwritev2(descriptor, vectors.data(), vector_count, offset, flags);
  }
  if (lock) completion_time_ = TimePoint::clock::now();
  return result;
}

ssize_t PollingWriter::submit_and_poll(iocb* request) {
  if (const int result = io_submit(context_, 1, &request); result < 0) return result;
  poll_policy_.record_work(TimePoint::clock::now());
  io_event event{};
  for (int event_count = 0; event_count != 1;) {
    const bool should_poll = poll_policy_.should_poll();
    if (should_poll) {
      poll_policy_.yield_core();
    } else {
      poll_policy_.record_block();
    }
    timespec no_wait{};
    event_count = io_getevents(context_, 1, 1, &event, should_poll ? &no_wait : nullptr);
    // Returning would leave the write in flight, and its completion to the next one.
    RWAL_ASSERT(event_count >= 0 || event_count == -EINTR, "io_getevents failed with errno={}", -event_count);
  }
  poll_policy_.record_work(TimePoint::clock::now());
  return static_cast<ssize_t>(event.res);
}

}  // namespace rwal
