#include <algorithm>

#include "storage/log/file_access.h"
#include "storage/log/log_store.h"

// Each flush is padded to a block, so nodes need different space for the same log. A compaction moves the
// padding of a segment to its predecessor, until a segment holds no batch and is released.

namespace rwal {

Result<bool> LogStore::prepare_step(uint64_t max_bytes, bool may_allocate) {
  RWAL_ASSIGN_OR_RETURN(const bool has_prewritten, pool_.prepare_step(max_bytes, may_allocate));
  if (has_prewritten) return true;
  Result<bool> has_progress = compact_segment();
  if (has_progress && !*has_progress) return false;
  RWAL_RETURN_IF_ERROR(files_.remove_file(kRepairName));
  if (!has_progress && is_resource_exhausted(has_progress.error())) return false;
  return has_progress;
}

std::optional<size_t> LogStore::select_padded_segment(BatchIndex max_start_index) const {
  if (reserve_.batch_bytes == 0 || get_space_within(budget_segment_count_) >
                                       std::max(reserve_.batch_bytes, reserve_.min_free_bytes) + kBlockBytes)
    return std::nullopt;
  const auto get_unused_bytes = [&](size_t index) {
    const LogPosition start = select_later(segments_[index].start, trimmed_);
    return segments_[index].is_compact && index > 0
               ? 0
               : segment_bytes_ - subtract_saturating(get_segment_end(index).offset, start.offset);
  };
  std::optional<size_t> selected;
  size_t min_length = SIZE_MAX;
  uint64_t unused_bytes = 0;
  for (size_t first = 0, last = 0;
       last + 1 < segments_.size() && segments_[last].start.batch_index <= max_start_index; ++last) {
    if (segments_[last].is_damaged) {
      first = last + 1;
      unused_bytes = 0;
      continue;
    }
    for (unused_bytes += get_unused_bytes(last); unused_bytes >= segment_bytes_;
         unused_bytes -= get_unused_bytes(first++)) {
      if (first == last || last - first >= min_length) continue;
      min_length = last - first;
      selected = last;
    }
  }
  return selected;
}

Result<bool> LogStore::compact_segment() {
  std::unique_lock write_lock(write_mutex_);
  if (!snapshot_ || !failure_ || has_unrecovered_tail() || get_state().is_file_system_full) return false;
  std::unique_lock lock(mutex_);
  const std::optional<size_t> index = select_padded_segment(snapshot_->applied.batch_index);
  if (!index) return false;
  const SegmentId old_id = segments_[*index].id;
  const LogPosition old_start = segments_[*index].start;
  const LogPosition min_start = select_later(segments_[*index - 1].start, trimmed_);
  const LogPosition end = get_segment_end(*index);
  SegmentRecord record{segments_[*index].file_number, {old_id.sequence, random_()}};
  lock.unlock();
  write_lock.unlock();

  const auto batches = read_fitting_suffix(min_start, end, record.start);
  // The segment was removed meanwhile, or the read has marked it as damaged.
  if (!batches) return false;
  if (record.start.batch_index >= old_start.batch_index) {
    lock.lock();
    if (Segment* segment = find_segment(old_id)) segment->is_compact = true;
    return true;
  }
  RWAL_ASSIGN_OR_RETURN(Segment compacted, write_replacement(record, *batches));
  compacted.is_compact = record.start != min_start;
  RWAL_RETURN_IF_ERROR(install_compacted_segment(std::move(compacted), old_id, end));
  return true;
}

Result<std::vector<Batch>> LogStore::read_fitting_suffix(const LogPosition& start, const LogPosition& end,
                                                         LogPosition& suffix_start) {
  std::vector<Batch> suffix;
  std::vector<Batch> extent;
  suffix_start = start;
  for (BatchIndex index = end.batch_index; index > start.batch_index; index = index - 1) {
    if (extent.empty() || extent.front().get_index() > index) {
      RWAL_ASSIGN_OR_RETURN(SegmentRead read, read_segment({index}));
      extent = std::move(read.batches);
    }
    const Batch& batch = extent.at(index - extent.front().get_index());
    if (suffix.empty() ? batch.get_end() != end : !suffix.back().is_successor_of(batch.get_end()))
      return make_error(ErrorCode::kNotFound, "batch_index={} was truncated during the compaction", index);
    const uint64_t byte_count = end.offset - batch.get_header().start_offset;
    if (byte_count + (byte_count / kExtentBytes + 1) * kFrameHeaderSize > segment_bytes_) {
      suffix_start = batch.get_end();
      break;
    }
    suffix.push_back(batch);
  }
  std::ranges::reverse(suffix);
  return suffix;
}

Result<void> LogStore::install_compacted_segment(Segment compacted, const SegmentId& old_id,
                                                 const LogPosition& end) {
  const std::lock_guard write_lock(write_mutex_);
  RWAL_RETURN_IF_ERROR(failure_);
  // A replay of the predecessor would pass the new start, so neither snapshot may start one there.
  RWAL_RETURN_IF_ERROR(save_snapshot());
  RWAL_RETURN_IF_ERROR(save_snapshot());
  std::unique_lock lock(mutex_);
  const size_t index = std::ranges::find(segments_, old_id, &Segment::id) - segments_.begin();
  if (index == 0 || index + 1 >= segments_.size() || get_segment_end(index) != end) return {};
  lock.unlock();
  // If this fails, the name may refer to either file, so no later flush can be trusted.
  if (const auto renamed = rename_durably(files_, kRepairName, format_segment_name(compacted.file_number));
      !renamed)
    return failure_ = renamed;
  lock.lock();
  segments_[index] = std::move(compacted);
  const auto previous = segments_.begin() + static_cast<ptrdiff_t>(index - 1);
  previous->truncate_index(segments_[index].start);
  previous->is_compact = false;
  std::vector<Segment> released;
  if (previous->start == segments_[index].start) {
    released.push_back(std::move(*previous));
    segments_.erase(previous);
  }
  // No flush can reuse the file before the snapshot omits it.
  RWAL_RETURN_IF_ERROR(release_segments(released));
  lock.unlock();
  return save_snapshot();
}

}  // namespace rwal
