#include "storage/log/log_store.h"

namespace rwal {

Result<void> LogStore::rewind_log(const Snapshot& snapshot) {
  const std::lock_guard write_lock(write_mutex_);
  const LogPosition& end = snapshot.applied;
  const bool keeps_batches = end != snapshot.trimmed;
  // A replay rejects the truncation of a committed batch, so it must start in a segment after `end`.
  std::optional<Segment> last_segment;
  if (keeps_batches && (end != end_ || segments_.back().is_sealed)) {
    Result<Segment> segment = create_segment(end);
    if (!segment && segment.error().code != ErrorCode::kNoSpace) return make_error(segment.error());
    if (segment) last_segment = std::move(*segment);
  }
  // This snapshot has the sequence of `last_segment` and does not list it, so its flush has no effect yet.
  RWAL_RETURN_IF_ERROR(discard_unrecovered_tail());
  if (last_segment) {
    const std::vector<SegmentFrame> flush = plan_flush(last_segment->id, 0, segment_bytes_, end, {});
    RWAL_RETURN_IF_ERROR(write_flush_part(*last_segment->file, flush, 0, get_flush_size(flush)));
    last_segment->index_flush(flush, end);
  }
  if (last_segment || !keeps_batches) {
    const std::lock_guard lock(mutex_);
    std::erase_if(segments_, [&](const Segment& segment) {
      return !keeps_batches || segment.start.batch_index >= end.batch_index;
    });
    if (last_segment) segments_.push_back(std::move(*last_segment));
    end_ = end;
  }
  snapshot_ = snapshot;
  RWAL_RETURN_IF_ERROR(save_snapshot());
  // No file was available, so `end` is in the current segment.
  if (end != end_) RWAL_RETURN_IF_ERROR(write_flush(end, {}));
  // A fallback to the older snapshot must not undo the rewind.
  return save_snapshot();
}

}  // namespace rwal
