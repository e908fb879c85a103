#include "storage/log/segment.h"

#include <algorithm>
#include <charconv>

#include "storage/log/file_access.h"

namespace rwal {
namespace {

constexpr std::string_view kSegmentPrefix = "segment-";

/// Verifies the frames from `offset` up to `end_offset`. `bytes` were read at the extent's
/// `scan_start_offset`.
Result<void> verify_frames(const Extent& extent, const SharedBytes& bytes, uint64_t offset,
                           uint64_t end_offset) {
  while (offset < end_offset) {
    RWAL_ASSIGN_OR_RETURN(
        const SegmentFrame frame,
        parse_frame(bytes.slice(offset - extent.scan_start_offset), extent.segment, offset));
    offset = frame.header.get_next_offset();
  }
  return {};
}

Extent find_extent(const Segment& segment, const LogPosition& end, ReadStart start) {
  const auto next =
      std::partition_point(segment.index.begin(), segment.index.end(),
                           [&](const IndexEntry& entry) { return !is_within(start, entry.start); });
  const IndexEntry& first = *std::prev(next);
  const uint64_t scan_start_offset =
      std::ranges::find(segment.index, first.start, &IndexEntry::start)->file_offset;
  if (next == segment.index.end())
    return {segment.file, segment.id, first, {segment.end_offset, end}, scan_start_offset};
  return {segment.file, segment.id, first, *next, scan_start_offset, next->file_offset};
}

/// Appends the batches of `extent` to `batches`. `bytes` were read at its `scan_start_offset`.
Result<void> parse_extent(const Extent& extent, const SharedBytes& bytes, std::vector<Batch>& batches) {
  const uint64_t start_offset = extent.scan_start_offset;
  uint64_t offset = extent.first.file_offset;
  RWAL_RETURN_IF_ERROR(verify_frames(extent, bytes, start_offset, offset));
  for (LogPosition end = extent.first.start; end != extent.next.start;) {
    RWAL_ASSIGN_OR_RETURN(
        SegmentFrame frame,
        parse_frame(bytes.slice(std::min(offset - start_offset, bytes.size())), extent.segment, offset));
    if (frame.header.start != end) {
      return make_error(ErrorCode::kCorruption,
                        "segment_sequence={} does not continue batch_index={} at byte_offset={}",
                        extent.segment.sequence, end.batch_index, offset);
    }
    offset = frame.header.get_next_offset();
    for (auto batch = frame.batches.begin(); batch != frame.batches.end() && end != extent.next.start;
         ++batch) {
      end = batch->get_end();
      batches.push_back(std::move(*batch));
    }
  }
  return verify_frames(extent, bytes, offset, extent.scan_end_offset);
}

}  // namespace

void Segment::index_flush(std::span<const SegmentFrame> flush, const LogPosition& previous_end) {
  if (const FrameHeader& first = flush.front().header; first.start != previous_end || index.empty()) {
    truncate_index(first.start);
    index.push_back({first.file_offset, first.start});
  }
  for (const SegmentFrame& frame : flush) {
    if (frame.header.file_offset >= index.back().file_offset + kExtentBytes) {
      index.push_back({frame.header.file_offset, frame.header.start, &frame == &flush.front()});
    }
  }
  end_offset = flush.back().header.get_next_offset();
}

void Segment::truncate_index(const LogPosition& end) {
  while (!index.empty() && index.back().start.batch_index > end.batch_index) index.pop_back();
}

std::vector<Extent> find_extents(const Segment& segment, const LogPosition& end, const ReadRequest& request) {
  std::vector<Extent> extents{find_extent(segment, end, request.start)};
  while (extents.back().next.start.batch_index < std::min(end.batch_index, request.last_batch_index)) {
    Extent next = find_extent(segment, end, extents.back().next.start.batch_index + 1);
    if (get_file_bytes(extents.front(), next) > request.max_bytes) break;
    extents.push_back(std::move(next));
  }
  return extents;
}

uint64_t get_file_bytes(const Extent& first, const Extent& last) {
  return round_up_to_block(last.next.file_offset) - round_down_to_block(first.scan_start_offset);
}

Result<std::vector<Batch>> read_extents(std::span<const Extent> extents, uint64_t max_io_bytes) {
  const Extent& first = extents.front();
  if (first.file == nullptr)
    return make_error(ErrorCode::kCorruption, "the file of segment_sequence={} is lost",
                      first.segment.sequence);
  const uint64_t start_offset = first.scan_start_offset;
  RWAL_ASSIGN_OR_RETURN(
      const SharedBytes bytes,
      read_range(*first.file, start_offset, extents.back().next.file_offset - start_offset, max_io_bytes));
  std::vector<Batch> batches;
  for (const Extent& extent : extents) {
    const uint64_t size = extent.next.file_offset - extent.scan_start_offset;
    RWAL_RETURN_IF_ERROR(
        parse_extent(extent, bytes.slice(extent.scan_start_offset - start_offset, size), batches));
  }
  return batches;
}

Result<void> build_index(Segment& segment, const LogPosition& end, uint64_t segment_bytes, ScanDepth depth) {
  FlushScanner scanner(segment.file.get(), segment.id, segment_bytes);
  segment.end_offset = 0;
  for (uint64_t log_offset = segment.start.offset;;) {
    RWAL_ASSIGN_OR_RETURN(std::vector<SegmentFrame> flush,
                          depth == ScanDepth::kBatches ? scanner.read_flush(segment.end_offset)
                                                       : scanner.read_flush_headers(segment.end_offset));
    const LogPosition start = flush.front().header.start;
    // Each truncation lowers the offset.
    const LogPosition previous_end = start.offset == log_offset ? start : LogPosition{.offset = log_offset};
    log_offset = flush.back().header.get_end_log_offset();
    // Only its batches show whether this flush has `end`, or others that were truncated later.
    if (depth == ScanDepth::kHeaders && start.offset < end.offset && end.offset <= log_offset) {
      RWAL_ASSIGN_OR_RETURN(flush, scanner.read_flush(segment.end_offset));
    }
    segment.index_flush(flush, previous_end);
    for (const SegmentFrame& frame : flush) {
      if (std::any_of(frame.batches.begin(), frame.batches.end(),
                      [&](const Batch& batch) { return batch.get_end() == end; })) {
        segment.truncate_index(end);
        return {};
      }
    }
  }
}

std::string format_segment_name(uint64_t file_number) {
  return fmt::format("{}{:04}", kSegmentPrefix, file_number);
}

std::optional<uint64_t> parse_segment_name(std::string_view name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  uint64_t file_number = 0;
  std::from_chars(name.data() + kSegmentPrefix.size(), name.data() + name.size(), file_number);
  return format_segment_name(file_number) == name ? std::optional(file_number) : std::nullopt;
}

}  // namespace rwal
