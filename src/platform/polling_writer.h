#pragma once

#include <liburing.h>
#include <sys/uio.h>

#include <mutex>
#include <span>

#include "platform/poll_policy.h"

namespace rwal {

/// Writes to files. While writes with `may_poll` follow each other within `poll_duration`, it polls for their
/// completion, which saves two wake-ups per flush. See journal/real-disk.md. Thread-safe.
///
/// A polled write can outlast a killed process, so `open_data_directory` waits for it.
class PollingWriter {
 public:
  /// Never polls if the kernel refuses io_uring, as in most containers.
  explicit PollingWriter(Duration poll_duration);
  ~PollingWriter();

  /// Has the effect and the result of `pwritev2`, including `errno`.
  ssize_t write_vectors(int descriptor, std::span<const iovec> vectors, off_t offset, int flags,
                        bool may_poll);

 private:
  /// Returns the byte count or a negated error number.
  ssize_t poll_completion();

  const Duration poll_duration_;
  io_uring ring_{};
  const bool has_ring_;
  std::mutex mutex_;  ///< Held during a write that may poll. Concurrent writes do not poll.
  bool has_submit_failed_ = false;
  PollPolicy poll_policy_;
  TimePoint completion_time_;
};

}  // namespace rwal
