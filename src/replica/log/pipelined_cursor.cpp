#include "replica/log/pipelined_cursor.h"

#include <algorithm>

namespace rwal {
namespace {

/// The store reads whole extents, so adjacent ranges read one extent twice: 6% of this size.
constexpr uint64_t kRangeBytes = 8 * kTransferBytes;

/// Returns how many batches like those after `start` through `end` fill a range.
uint64_t estimate_batches_per_range(const LogPosition& start, const LogPosition& end) {
  const uint64_t batch_bytes = (end.offset - start.offset) / (end.batch_index - start.batch_index);
  return 1 + kRangeBytes / std::max<uint64_t>(batch_bytes, 1);
}

}  // namespace

Result<const Batch*> PipelinedCursor::peek_batch(const LogPosition& limit, ReadPriority priority) {
  if (position_.batch_index >= limit.batch_index) return nullptr;
  start_ranges(limit, priority);
  if (ranges_.empty()) return log_.find_cached_batch(position_.batch_index + 1);
  return ranges_.front().cursor.peek_batch(ranges_.front().end);
}

Batch PipelinedCursor::take_batch(const Batch& batch) {
  position_ = batch.get_end();
  if (ranges_.empty()) return batch;
  Batch taken = ranges_.front().cursor.take_batch(batch);
  if (position_.batch_index == ranges_.front().end.batch_index) {
    batches_per_range_ = estimate_batches_per_range(std::exchange(range_start_, position_), position_);
    ranges_.pop_front();
  }
  return taken;
}

void PipelinedCursor::start_ranges(const LogPosition& limit, ReadPriority priority) {
  const size_t max_range_count = priority == ReadPriority::kCommitPath ? kMaxStartedReads : 2;
  while (ranges_.size() < max_range_count) {
    const BatchIndex previous = ranges_.empty() ? position_.batch_index : ranges_.back().end.batch_index;
    if (previous >= limit.batch_index || log_.find_cached_batch(previous + 1) != nullptr) return;
    if (ranges_.empty()) range_start_ = position_;
    if (batches_per_range_ == 0) batches_per_range_ = estimate_batches_per_range(position_, limit);
    ranges_.push_back({BatchCursor(log_, loader_, ReadRequest{previous + 1, 2 * kRangeBytes, priority}),
                       {.batch_index = std::min(previous + batches_per_range_, limit.batch_index)}});
    // This starts the read. An error recurs when the range is the first one.
    std::ignore = ranges_.back().cursor.peek_batch(ranges_.back().end);
  }
}

}  // namespace rwal
