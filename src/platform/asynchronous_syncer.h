#pragma once

#include <liburing.h>

#include <optional>

#include "base/types.h"

namespace rwal {

/// Runs one `fdatasync` at a time while its caller continues. It opens its descriptor at the first use.
class AsynchronousSyncer {
 public:
  AsynchronousSyncer() = default;
  AsynchronousSyncer(const AsynchronousSyncer&) = delete;
  AsynchronousSyncer& operator=(const AsynchronousSyncer&) = delete;
  ~AsynchronousSyncer();

  /// Returns false, and starts nothing, if the kernel refuses io_uring.
  bool start_sync(int descriptor);
  /// Returns 0 or the error number of the started sync, or nothing if that has not ended by `deadline`.
  /// Returns 0 without a started sync.
  std::optional<int> wait_for_sync(TimePoint deadline);

 private:
  io_uring ring_{};
  std::optional<bool> has_ring_;
  bool has_submit_failed_ = false;
  bool is_started_ = false;
};

}  // namespace rwal
