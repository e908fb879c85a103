#pragma once

#include <functional>

#include "storage/log/frame.h"

namespace rwal {

/// Stages a further part of the next flush, and returns false if none is ready. `queued_batches` are the ones
/// that wait behind the running commands, in order.
using StagingStep = std::function<Result<bool>(std::span<const Batch> queued_batches)>;
/// Syncs the file. Until it returns, it may call the step repeatedly, on any one thread.
using StagingSync = std::function<Result<void>(File&, const StagingStep&)>;

/// Writes the flushes of a log. The device would be idle while a large flush is copied, so the frames of the
/// next one are *staged* during the sync: written without their first block. A recovery recognizes a flush by
/// that block, and therefore still finds at most one torn flush. See journal/one-log-copies-and-stalls.md.
class FlushWriter {
 public:
  /// Without `staging_sync` nothing is staged.
  FlushWriter(uint64_t segment_bytes, StagingSync staging_sync)
      : segment_bytes_(segment_bytes), staging_sync_(std::move(staging_sync)) {}

  /// Returns the size limit of the flush at `file_offset` that starts with a batch of `batch_bytes`.
  [[nodiscard]] uint64_t get_max_flush_bytes(const SegmentId& segment, uint64_t file_offset,
                                             uint64_t batch_bytes) const;
  /// Returns when `flush` is durable. `later_batches` are the submitted ones that it has left out.
  Result<void> write_flush(const std::shared_ptr<File>& file, std::span<const SegmentFrame> flush,
                           std::span<const Batch> later_batches);

 private:
  struct StagedFlush {
    std::shared_ptr<File> file;
    /// The bytes after the first block and before the block of the last header have been written.
    std::vector<FrameHeader> headers;
  };

  /// Returns the end of the bytes of `flush` that are staged, as a file offset.
  [[nodiscard]] uint64_t find_staged_end(std::span<const SegmentFrame> flush) const;
  /// `batches` continue the log after `running_flush`.
  Result<bool> stage_frames(const std::shared_ptr<File>& file, std::span<const SegmentFrame> running_flush,
                            std::span<const Batch> batches);

  const uint64_t segment_bytes_;
  const StagingSync staging_sync_;
  std::optional<StagedFlush> staged_;
};

/// Large enough that the fixed cost of a flush takes only a few percent of a disk's bandwidth.
inline constexpr uint64_t kMaxFlushBytes = 16 * kMiB;

}  // namespace rwal
