#include "replica/log/pipelined_cursor.h"

#include <algorithm>

namespace rwal {
namespace {

/// The store reads whole extents, so adjacent ranges read one extent twice: 6% of this size.
constexpr uint64_t kMaxRangeBytes = 8 * kTransferBytes;
/// Hundreds of logs can catch up at once, each with one such range in memory.
constexpr uint64_t kMinRangeBytes = 2 * kTransferBytes;

uint64_t compute_mean_batch_bytes(const LogPosition& start, const LogPosition& end) {
  return std::max<uint64_t>((end.offset - start.offset) / (end.batch_index - start.batch_index), 1);
}

}  // namespace

Result<const Batch*> PipelinedCursor::peek_batch(const LogPosition& limit, ReadPriority priority,
                                                 uint64_t window_bytes) {
  if (position_.batch_index >= limit.batch_index) return nullptr;
  start_ranges(limit, priority, window_bytes);
  if (ranges_.empty()) return log_.find_cached_batch(position_.batch_index + 1);
  return ranges_.front().cursor.peek_batch(ranges_.front().end);
}

Batch PipelinedCursor::take_batch(const Batch& batch) {
  position_ = batch.get_end();
  if (ranges_.empty()) return batch;
  Batch taken = ranges_.front().cursor.take_batch(batch);
  if (position_.batch_index == ranges_.front().end.batch_index) {
    mean_batch_bytes_ = compute_mean_batch_bytes(std::exchange(range_start_, position_), position_);
    ranges_.pop_front();
  }
  return taken;
}

void PipelinedCursor::start_ranges(const LogPosition& limit, ReadPriority priority, uint64_t window_bytes) {
  const uint64_t range_bytes = std::clamp(window_bytes, kMinRangeBytes, kMaxRangeBytes);
  size_t max_range_count = priority == ReadPriority::kCommitPath ? kMaxStartedReads : 2;
  if (range_bytes == kMinRangeBytes) max_range_count /= 2;
  while (ranges_.size() < max_range_count) {
    const BatchIndex previous = ranges_.empty() ? position_.batch_index : ranges_.back().end.batch_index;
    if (previous >= limit.batch_index || log_.find_cached_batch(previous + 1) != nullptr) return;
    if (ranges_.empty()) range_start_ = position_;
    if (mean_batch_bytes_ == 0) mean_batch_bytes_ = compute_mean_batch_bytes(position_, limit);
    ranges_.push_back(
        {BatchCursor(log_, loader_, ReadRequest{previous + 1, 2 * range_bytes, priority}),
         {.batch_index = std::min(previous + 1 + range_bytes / mean_batch_bytes_, limit.batch_index)}});
    // This starts the read. An error recurs when the range is the first one.
    std::ignore = ranges_.back().cursor.peek_batch(ranges_.back().end);
  }
}

}  // namespace rwal
