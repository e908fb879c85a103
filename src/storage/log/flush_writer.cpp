#include "storage/log/flush_writer.h"

#include <algorithm>

namespace rwal {
namespace {

/// A smaller flush does not repay a second thread.
constexpr uint64_t kMinStagingFlushBytes = 2 * kMiB;
/// Bounds the copy for which the device waits, unless less than that is staged.
constexpr uint64_t kMaxUnstagedBytes = 3 * kMiB;
/// The end of a sync waits for one step.
constexpr uint64_t kStagingStepBytes = 2 * kExtentBytes;

/// Returns the end of the blocks before `header`, which do not change when its frame grows.
uint64_t get_stable_end(const FrameHeader& header) {
  return std::max(round_down_to_block(header.file_offset), header.flush_offset + kBlockBytes);
}

}  // namespace

uint64_t FlushWriter::get_max_flush_bytes(const SegmentId& segment, uint64_t file_offset,
                                          uint64_t batch_bytes) const {
  const uint64_t max_bytes = std::min(kMaxFlushBytes, segment_bytes_ - file_offset);
  if (!staging_sync_) return max_bytes;
  const FrameHeader* last = staged_ ? &staged_->headers.back() : nullptr;
  const uint64_t staged_bytes =
      last != nullptr && last->segment == segment && last->flush_offset == file_offset
          ? last->file_offset - file_offset
          : 0;
  return std::min(max_bytes, round_up_to_block(std::max({kMaxUnstagedBytes, staged_bytes + kStagingStepBytes,
                                                         kFrameHeaderSize + batch_bytes})));
}

Result<void> FlushWriter::write_flush(const std::shared_ptr<File>& file, std::span<const SegmentFrame> flush,
                                      std::span<const Batch> later_batches) {
  const uint64_t start_offset = flush.front().header.file_offset;
  const uint64_t end_offset = start_offset + get_flush_size(flush);
  const uint64_t staged_end = find_staged_end(flush);
  // Staged bytes are synced even if they are unused, so that no unsynced write precedes their replacement.
  const std::optional<StagedFlush> staged = std::exchange(staged_, std::nullopt);
  const bool has_staged_bytes = staged_end > start_offset + kBlockBytes;
  if (staged && !has_staged_bytes) RWAL_RETURN_IF_ERROR(staged->file->sync());
  const bool may_stage =
      staging_sync_ && (end_offset - start_offset >= kMinStagingFlushBytes || !later_batches.empty());
  if (!has_staged_bytes && !may_stage) return write_flush_part(*file, flush, 0, end_offset - start_offset);

  const EncodedFlush bytes(flush);
  std::vector<FileWrite> writes;
  if (has_staged_bytes) writes.push_back(bytes.select_range(start_offset, start_offset + kBlockBytes));
  writes.push_back(bytes.select_range(has_staged_bytes ? staged_end : start_offset, end_offset));
  RWAL_RETURN_IF_ERROR(file->write_ranges(writes));
  if (!may_stage) return file->sync();
  std::vector<Batch> batches;
  return staging_sync_(*file, [&](std::span<const Batch> queued_batches) {
    // A truncation among the commands ends the chain.
    for (const std::span<const Batch> candidates : {later_batches, queued_batches}) {
      for (const Batch& batch : candidates) {
        if (batch.is_successor_of(batches.empty() ? flush.back().get_end() : batches.back().get_end()))
          batches.push_back(batch);
      }
    }
    return stage_frames(file, flush, batches);
  });
}

uint64_t FlushWriter::find_staged_end(std::span<const SegmentFrame> flush) const {
  if (!staged_) return 0;
  // The checksum of a frame's start identifies all batches before it.
  const auto [frame, header] =
      std::ranges::mismatch(flush, staged_->headers, [](const SegmentFrame& left, const FrameHeader& right) {
        return left.header.segment == right.segment && left.header.flush_offset == right.flush_offset &&
               left.header.file_offset == right.file_offset && left.header.start == right.start;
      });
  return frame == flush.begin() ? 0 : get_stable_end(*std::prev(header));
}

Result<bool> FlushWriter::stage_frames(const std::shared_ptr<File>& file,
                                       std::span<const SegmentFrame> running_flush,
                                       std::span<const Batch> batches) {
  const FrameHeader& running = running_flush.back().header;
  const uint64_t flush_offset = running.get_next_offset();
  std::vector<SegmentFrame> flush =
      plan_flush(running.segment, flush_offset, std::min(kMaxFlushBytes, segment_bytes_ - flush_offset),
                 running_flush.back().get_end(), batches);
  const uint64_t start_offset = get_stable_end(staged_ ? staged_->headers.back() : flush.front().header);
  const auto last = std::ranges::find_if(flush, [&](const SegmentFrame& frame) {
    return frame.header.file_offset + kBlockBytes >= start_offset + kStagingStepBytes;
  });
  if (last == flush.end()) return false;
  flush.erase(std::next(last), flush.end());
  const EncodedFlush bytes(flush);
  const FileWrite write = bytes.select_range(start_offset, get_stable_end(flush.back().header));
  staged_ = {.file = file, .headers = {}};
  for (const SegmentFrame& frame : flush) staged_->headers.push_back(frame.header);
  RWAL_RETURN_IF_ERROR(file->write_ranges({&write, 1}));
  return true;
}

}  // namespace rwal
