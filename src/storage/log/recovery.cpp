#include "storage/log/recovery.h"

#include <algorithm>

#include "storage/log/file_access.h"

namespace rwal {
namespace {

/// Holds scanned batches back until they are known to be committed, because a later frame may truncate them.
class TailReplay {
 public:
  TailReplay(const LogPosition& start, const LogPosition& applied, RecoveryHandler& handler)
      : start_(start), applied_(applied), handler_(handler) {}

  /// Returns false, and changes nothing, if the log does not pass through `end`.
  bool truncate_to(const LogPosition& end) {
    const uint64_t count = end.batch_index - start_.batch_index;
    if (count > batches_.size() || (count == 0 ? start_ : batches_[count - 1].get_end()) != end) return false;
    batches_.resize(count);
    return true;
  }

  void append_flush(std::span<const SegmentFrame> flush) {
    for (const SegmentFrame& frame : flush)
      batches_.insert(batches_.end(), frame.batches.begin(), frame.batches.end());
    if (!batches_.empty()) release_through(batches_.back().get_header().commit_batch_index);
  }

  void release_through(BatchIndex batch_index) {
    for (; !batches_.empty() && batches_.front().get_index() <= batch_index; batches_.pop_front()) {
      start_ = batches_.front().get_end();
      if (start_.batch_index > applied_.batch_index) handler_.replay_batch(batches_.front());
    }
  }

  [[nodiscard]] LogPosition get_end() const { return batches_.empty() ? start_ : batches_.back().get_end(); }

 private:
  LogPosition start_;
  LogPosition applied_;
  RecoveryHandler& handler_;
  std::deque<Batch> batches_;
};

/// Returns true if a flush after the first one of `file` belongs to the segment with `sequence`.
Result<bool> has_later_flush(File& file, uint64_t sequence, uint64_t segment_bytes) {
  RWAL_ASSIGN_OR_RETURN(const uint64_t size, file.get_size());
  RWAL_ASSIGN_OR_RETURN(const SharedBytes bytes,
                        read_range(file, 0, std::min(round_down_to_block(size), segment_bytes)));
  for (uint64_t offset = kBlockBytes; offset < bytes.size(); offset += kBlockBytes) {
    const auto header = parse_frame_header(bytes.view().substr(offset), offset);
    if (header && header->segment.sequence == sequence && header->flush_offset == offset) return true;
  }
  return false;
}

/// A damaged first header hides a segment. If that is the newest one, no gap in the log reveals it.
Result<void> find_hidden_segment(std::span<File* const> candidates, uint64_t segment_bytes,
                                 RecoveredLog& log) {
  for (File* file : candidates) {
    RWAL_ASSIGN_OR_RETURN(const bool is_newest,
                          has_later_flush(*file, log.last_segment_sequence + 1, segment_bytes));
    if (!is_newest) continue;
    ++log.last_segment_sequence;
    log.tail_damage.emplace();
  }
  return {};
}

/// `segment` supersedes all that do not start before it.
void append_segment(std::deque<Segment>& segments, Segment segment) {
  while (!segments.empty() && segments.back().start.batch_index >= segment.start.batch_index)
    segments.pop_back();
  segments.push_back(std::move(segment));
}

/// Returns the snapshot's segments followed by those that were started later.
Result<RecoveredLog> list_segments(FileSystem& files, const StoredSnapshot& stored, uint64_t segment_bytes) {
  RecoveredLog log{.last_segment_sequence = stored.last_segment_sequence};
  std::map<uint64_t, SegmentRecord> headers;  // By sequence.
  std::vector<File*> unidentified_files;
  RWAL_ASSIGN_OR_RETURN(const auto names, files.list_files());
  for (const std::string& name : names) {
    const auto file_number = parse_segment_name(name);
    if (!file_number) continue;
    RWAL_ASSIGN_OR_RETURN(const auto file, files.open_file(name));
    RWAL_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    const bool is_short = size < segment_bytes;
    if (is_short) log.short_file_names.push_back(name);
    log.unused_files[*file_number] = is_short ? nullptr : file;
    if (size < kBlockBytes) continue;
    RWAL_ASSIGN_OR_RETURN(const SharedBytes bytes, read_range(*file, 0, kFrameHeaderSize));
    if (const auto header = parse_frame_header(bytes.view(), 0)) {
      if (const auto supported = check_storage_version(header->version); !supported)
        return make_error(supported.error().code, "{} has {}", name, supported.error().message);
      headers[header->segment.sequence] = {*file_number, header->segment, header->start};
    } else if (bytes.view().find_first_not_of('\0') != std::string_view::npos) {
      unidentified_files.push_back(file.get());
    }
  }
  for (const SegmentRecord& record : stored.segments) {
    Segment segment{record};
    if (const auto file = log.unused_files.find(record.file_number); file != log.unused_files.end()) {
      segment.file = file->second;
    }
    const auto header = headers.find(record.id.sequence);
    segment.is_damaged = header == headers.end();
    // A repair or a compaction has rewritten the file with another nonce, layout and start.
    if (!segment.is_damaged && segment.id != header->second.id) segment = {header->second, segment.file};
    append_segment(log.segments, std::move(segment));
  }
  for (auto header = headers.upper_bound(stored.last_segment_sequence); header != headers.end(); ++header) {
    const SegmentRecord& record = header->second;
    append_segment(log.segments, {record, log.unused_files[record.file_number]});
    log.last_segment_sequence = record.id.sequence;
  }
  for (Segment& segment : log.segments) segment.is_damaged |= segment.file == nullptr;
  RWAL_RETURN_IF_ERROR(find_hidden_segment(unidentified_files, segment_bytes, log));
  return log;
}

/// Replays `segment` up to its first invalid flush.
Result<void> replay_segment(Segment& segment, uint64_t segment_bytes, TailReplay& replay) {
  FlushScanner scanner(segment.file.get(), segment.id, segment_bytes);
  while (true) {
    const LogPosition previous_end = replay.get_end();
    const auto flush = scanner.read_flush(segment.end_offset);
    // A read error is not the end of the log.
    if (!flush && flush.error().code != ErrorCode::kCorruption) return make_error(flush.error());
    if (!flush || !replay.truncate_to(flush->front().header.start)) return {};
    segment.index_flush(*flush, previous_end);
    replay.append_flush(*flush);
  }
}

/// A flush starts only after the previous one is durable. So an invalid flush is torn if it is the last one,
/// and damaged if any later flush exists. Sets `damage` if `segment` has a flush from `offset` on.
Result<void> find_later_flushes(const Segment& segment, uint64_t offset, uint64_t segment_bytes,
                                std::optional<TailDamage>& damage) {
  FlushScanner scanner(segment.file.get(), segment.id, segment_bytes);
  for (; segment.file != nullptr && offset < segment_bytes; offset += kBlockBytes) {
    RWAL_ASSIGN_OR_RETURN(const bool has_header, scanner.has_flush_header(offset));
    if (!has_header) continue;
    if (!damage) damage.emplace();
    const auto flush = scanner.read_flush(offset);
    if (is_unsupported(flush)) return make_error(flush.error());
    if (flush && !flush->back().batches.empty()) {
      damage->commit_batch_index =
          std::max(damage->commit_batch_index, flush->back().batches.back().get_header().commit_batch_index);
    }
  }
  return {};
}

/// Fails if a segment that recovery is about to leave out starts with a flush of a later release.
Result<void> check_first_flushes(std::deque<Segment>::const_iterator segment,
                                 const std::deque<Segment>::const_iterator& end, uint64_t segment_bytes) {
  for (; segment != end; ++segment) {
    const auto flush = FlushScanner(segment->file.get(), segment->id, segment_bytes).read_flush(0);
    if (is_unsupported(flush)) return make_error(flush.error());
  }
  return {};
}

}  // namespace

Result<RecoveredLog> recover_log(FileSystem& files, const StoredSnapshot& stored, uint64_t segment_bytes,
                                 RecoveryHandler& handler) {
  RWAL_ASSIGN_OR_RETURN(RecoveredLog log, list_segments(files, stored, segment_bytes));
  const Snapshot snapshot = stored.snapshot.value_or(Snapshot{});
  if (stored.snapshot) RWAL_RETURN_IF_ERROR(handler.restore_snapshot(snapshot));

  std::deque<Segment>& segments = log.segments;
  auto next = std::partition_point(segments.begin(), segments.end(), [&](const Segment& segment) {
    return segment.start.batch_index <= stored.durable_end.batch_index;
  });
  IndexEntry scan_start{0, snapshot.trimmed};
  if (next != segments.begin()) {
    --next;
    while (!next->index.empty() && !next->index.back().starts_flush) next->index.pop_back();
    scan_start = next->index.empty() ? IndexEntry{0, next->start} : next->index.back();
    next->end_offset = scan_start.file_offset;
  }
  // The stored index of an earlier segment lacks the flushes that followed the snapshot.
  std::for_each(segments.begin(), next, [](Segment& segment) { segment.index.clear(); });
  TailReplay replay(scan_start.start, snapshot.applied, handler);
  for (const auto first = next; next != segments.end(); ++next) {
    if (next->end_offset == 0 && !replay.truncate_to(next->start)) break;
    if (next != first) std::prev(next)->truncate_index(next->start);
    RWAL_RETURN_IF_ERROR(replay_segment(*next, segment_bytes, replay));
  }
  log.end = replay.get_end();
  replay.release_through(log.end.batch_index);

  if (next != segments.end() || log.end.batch_index < stored.durable_end.batch_index ||
      (!segments.empty() && segments.back().is_damaged)) {
    log.tail_damage.emplace();
  }
  for (auto segment = next == segments.begin() ? next : std::prev(next); segment != segments.end();
       ++segment) {
    RWAL_RETURN_IF_ERROR(
        find_later_flushes(*segment, segment->end_offset + kBlockBytes, segment_bytes, log.tail_damage));
  }
  RWAL_RETURN_IF_ERROR(check_first_flushes(next, segments.end(), segment_bytes));
  segments.erase(next, segments.end());
  // A segment without a valid flush is started again, with a new nonce.
  if (!segments.empty() && segments.back().end_offset == 0) {
    segments.pop_back();
    if (!segments.empty()) segments.back().is_sealed = true;
  }
  if (log.end.batch_index < snapshot.trimmed.batch_index) {
    segments.clear();
    log.end = snapshot.trimmed;
  }
  for (const Segment& segment : segments) log.unused_files.erase(segment.file_number);
  return log;
}

}  // namespace rwal
