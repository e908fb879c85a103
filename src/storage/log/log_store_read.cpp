#include <algorithm>

#include "format/batch_compaction.h"
#include "storage/log/log_store.h"

namespace rwal {

Result<std::vector<Batch>> LogStore::read_batches(const ReadRequest& request) {
  RWAL_ASSIGN_OR_RETURN(SegmentRead read, read_segment(request));
  std::vector<Batch>& batches = read.batches;
  std::erase_if(batches, [&](const Batch& batch) { return !is_within(request.start, batch.get_end()); });
  while (read.reaches_segment_end && read.file_bytes < request.max_bytes &&
         batches.back().get_index() < request.last_batch_index) {
    ReadRequest remainder = request;
    remainder.start = batches.back().get_index() + 1;
    remainder.max_bytes -= read.file_bytes;
    const auto next = read_segment(remainder);
    if (!next || !next->batches.front().is_successor_of(batches.back().get_end())) break;
    batches.insert(batches.end(), next->batches.begin(), next->batches.end());
    read.file_bytes += next->file_bytes;
    read.reaches_segment_end = next->reaches_segment_end;
  }
  const uint64_t start_offset = batches.front().get_header().start_offset;
  while (request.max_bytes > 0 &&
         batches.back().get_header().start_offset - start_offset >= request.max_bytes)
    batches.pop_back();
  // Each flush is padded to a block, so small batches can be a small part of the buffers that they keep.
  if (batches.back().get_end().offset - start_offset < read.file_bytes / 2) return compact_batches(batches);
  return std::move(batches);
}

Result<void> LogStore::index_segment(const SegmentId& id, const LogPosition& end) {
  // A catch-up starts several reads of one segment at once. The first builds the index for all.
  const std::lock_guard index_lock(index_mutex_);
  std::unique_lock lock(mutex_);
  Segment* segment = find_segment(id);
  if (segment == nullptr || !segment->index.empty()) return {};
  Segment scanned = *segment;
  lock.unlock();
  RWAL_RETURN_IF_ERROR(build_index(scanned, end, segment_bytes_, ScanDepth::kHeaders));
  lock.lock();
  segment = find_segment(id);
  if (segment == nullptr) return {};
  segment->index = std::move(scanned.index);
  segment->end_offset = scanned.end_offset;
  return {};
}

Result<LogStore::SegmentRead> LogStore::read_segment(ReadRequest request) {
  const ReadStart start = request.start;
  // The loop repeats after it has built an index, or if the segment was recycled or repaired during the read.
  for (std::unique_lock lock(mutex_);;) {
    if (!is_within(start, end_)) {
      return make_error(ErrorCode::kNotFound, "the durable log ends at batch_index={} lsn={}",
                        end_.batch_index, end_.lsn);
    }
    const auto next = std::partition_point(segments_.begin(), segments_.end(), [&](const Segment& segment) {
      return !is_within(start, segment.start);
    });
    if (next == segments_.begin())
      return make_error(ErrorCode::kTrimmed, "the requested batch has been recycled");
    const Segment& segment = *std::prev(next);
    const SegmentId id = segment.id;
    const LogPosition end = get_segment_end(next - segments_.begin() - 1);
    Error error;
    bool has_several_extents = false;
    if (segment.index.empty()) {
      lock.unlock();
      const Result<void> result = index_segment(id, end);
      lock.lock();
      if (result) continue;
      error = result.error();
    } else {
      const std::vector<Extent> extents = find_extents(segment, end, request);
      lock.unlock();
      Result<std::vector<Batch>> batches = read_extents(extents, request.max_io_bytes);
      if (batches) {
        return SegmentRead{std::move(*batches), get_file_bytes(extents.front(), extents.back()),
                           extents.back().next.start == end};
      }
      has_several_extents = extents.size() > 1;
      lock.lock();
      error = batches.error();
    }
    const bool is_supported = error.code != ErrorCode::kUnsupportedVersion;
    Segment* current = find_segment(id);
    if (current != nullptr && is_supported && !current->is_damaged)
      has_new_damage_ = current->is_damaged = true;
    if (has_several_extents) {
      request.max_bytes = 0;  // The first extent may be intact.
    } else if (!is_supported) {
      return make_error(error);
    } else if (current != nullptr) {
      return make_error(error.code, "{} is damaged: {}", format_segment_name(current->file_number),
                        error.message);
    }
  }
}

}  // namespace rwal
