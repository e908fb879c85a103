#pragma once

#include "format/storage_messages.h"

namespace rwal {

/// Returns the bytes that must be prewritten before commits need no further prewriting for a while.
uint64_t get_missing_prewritten_bytes(const StorageState& state);

/// Selects the size of each background I/O. A serial device alternates between one flush and one I/O of each
/// other thread, so that size determines both the background rate and the delay of a commit. See
/// journal/replay.md.
class IoSizePolicy {
 public:
  /// Without commits, one I/O may take `max_io_time`. See `ReplicaOptions::prewrites_on_demand`.
  explicit IoSizePolicy(Duration max_io_time, bool prewrites_on_demand = false)
      : max_io_time_(max_io_time), prewrites_on_demand_(prewrites_on_demand) {}

  /// Reports a flush of commits during which the disk had no other work.
  void record_exclusive_flush(Duration latency);
  /// Reports a flush of commits that shared the disk with a read of `priority`.
  void record_shared_flush(Duration latency, ReadPriority priority);
  /// Reports a completed read or prewrite.
  void record_transfer(uint64_t byte_count, Duration duration);
  /// Call when the last transfer is too old to describe the disk.
  void reset_transfer_rate() { unloaded_bytes_ = kMinIoBytes; }

  /// Returns the I/O size of a read beside commits.
  [[nodiscard]] uint64_t get_loaded_bytes(ReadPriority priority) const {
    return (priority == ReadPriority::kBackground ? reader_limit_ : catch_up_limit_).bytes;
  }
  /// Returns the I/O size while no commit waits for a flush of this disk.
  [[nodiscard]] uint64_t get_unloaded_bytes() const { return unloaded_bytes_; }
  /// Returns the size of the next prewrite, or 0 if none is due. `commit_load` is the bytes per second of the
  /// commits that wait for this disk. See journal/prewriting.md.
  [[nodiscard]] uint64_t get_prewrite_bytes(const StorageState& state, double commit_load) const;

 private:
  struct ReadLimit {
    double max_commit_slowdown = 1;  ///< The factor by which these reads may raise the commit latency.
    uint64_t min_bytes = 0;
    uint64_t bytes = min_bytes;
  };

  Duration max_io_time_;
  bool prewrites_on_demand_;
  double exclusive_flush_seconds_ = 0;  ///< The 80th percentile. Zero before the first sample.
  ReadLimit reader_limit_{.max_commit_slowdown = 1.25, .min_bytes = kMinIoBytes};
  ReadLimit catch_up_limit_{.max_commit_slowdown = 2, .min_bytes = 2 * kMinIoBytes};
  uint64_t unloaded_bytes_ = kMinIoBytes;
};

}  // namespace rwal
