#pragma once

#include <liburing.h>

#include <optional>
#include <span>

#include "base/bytes.h"

namespace rwal {

struct AlignedWrite {
  uint64_t offset = 0;
  SharedBytes bytes;
};

/// Gives a device all writes of a flush at once. With direct I/O, each would otherwise wait for the previous
/// one. For one thread. It opens its descriptor at the first use.
class ConcurrentWriter {
 public:
  ConcurrentWriter() = default;
  ~ConcurrentWriter();

  /// Removes what it has written from each of `writes`. The caller writes the rest, which is everything if
  /// the kernel refuses io_uring. Returns 0 or an error number, when no write is in progress any more.
  int write_concurrently(int descriptor, std::span<AlignedWrite> writes);

 private:
  int write_group(int descriptor, std::span<AlignedWrite> writes);

  io_uring ring_{};
  std::optional<bool> has_ring_;
  bool has_submit_failed_ = false;
};

}  // namespace rwal
