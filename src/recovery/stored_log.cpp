#include "recovery/stored_log.h"

#include <algorithm>

#include "replica/log/replica_options.h"
#include "storage/log/recovery.h"

namespace rwal {
namespace {

/// Completes `log`, which has only its identity and version.
Result<StoredLog> replay_stored_log(FileSystem& files, StoredLog log, BatchIndex max_index) {
  StoredLogBuilder builder(log, max_index);
  RWAL_ASSIGN_OR_RETURN(const StoredSnapshot snapshot, read_newest_snapshot(files));
  RWAL_ASSIGN_OR_RETURN(const RecoveredLog recovered,
                        recover_log(files, snapshot, log.identity.segment_bytes, builder));
  log.end = select_earlier(recovered.end, log.state.end);
  log.is_tail_damaged = recovered.tail_damage.has_value();
  log.short_file_names = recovered.short_file_names;
  const auto& segments = recovered.segments;
  for (size_t index = 0; index < segments.size(); ++index) {
    const LogPosition& end = index + 1 < segments.size() ? segments[index + 1].start : recovered.end;
    if (end.batch_index > select_later(segments[index].start, log.state.trimmed).batch_index)
      log.segments.push_back({segments[index], end});
  }
  return log;
}

}  // namespace

Result<void> StoredLogBuilder::restore_snapshot(const Snapshot& snapshot) {
  RWAL_ASSIGN_OR_RETURN(log_.state, decode_log_state(snapshot.state));
  log_.committed_end = log_.state.end;
  return {};
}

void StoredLogBuilder::replay_batch(const Batch& batch) {
  if (batch.get_index() > max_index_) return;
  log_.state.apply_batch(batch, ReplicaOptions{}.max_generation_count);
  std::deque<LogPosition>& ends = log_.uncommitted_ends;
  for (; !ends.empty() && ends.front().batch_index <= batch.get_header().commit_batch_index; ends.pop_front())
    log_.committed_end = ends.front();
  ends.push_back(batch.get_end());
}

Result<StoredLog> read_stored_log(FileSystem& files, BatchIndex max_index) {
  RWAL_ASSIGN_OR_RETURN(const auto identity, read_identity(files));
  if (!identity) return make_error(ErrorCode::kNotFound, "the data directory holds no log");
  StoredLog log{.identity = *identity};
  RWAL_ASSIGN_OR_RETURN(log.directory_version, read_directory_version(files));
  return replay_stored_log(files, std::move(log), max_index);
}

Result<void> restore_lost_identity(FileSystem& files, LogId log_id) {
  const auto stored = read_identity(files);
  if (stored) return {};
  if (stored.error().code != ErrorCode::kCorruption) return make_error(stored.error());
  StoreIdentity identity{log_id};
  RWAL_ASSIGN_OR_RETURN(const auto names, files.list_files());
  for (const std::string& name : names) {
    if (!parse_segment_name(name)) continue;
    RWAL_ASSIGN_OR_RETURN(const auto file, files.open_file(name));
    RWAL_ASSIGN_OR_RETURN(const uint64_t file_bytes, file->get_size());
    // With further damage, the segment size is unknown.
    if (file_bytes == 0 || file_bytes % kBlockBytes != 0 ||
        (identity.segment_bytes != 0 && file_bytes != identity.segment_bytes))
      return make_error(stored.error());
    identity.segment_bytes = file_bytes;
  }
  if (identity.segment_bytes == 0) return make_error(stored.error());
  RWAL_ASSIGN_OR_RETURN(const StoredLog log,
                        replay_stored_log(files, {.identity = identity}, BatchIndex{UINT64_MAX}));
  if (!log.has_own_epoch()) return make_error(stored.error());
  return write_identity(files, identity);
}

Result<BatchLocation> locate_stored_batch(const StoredLog& log, Lsn lsn) {
  const auto stored =
      std::ranges::find_if(log.segments, [&](const StoredSegment& other) { return lsn <= other.end.lsn; });
  if (const Lsn trimmed_lsn = log.state.trimmed.lsn; lsn <= trimmed_lsn || stored == log.segments.end()) {
    return make_error(lsn <= trimmed_lsn ? ErrorCode::kTrimmed : ErrorCode::kNotFound,
                      "lsn={} is not stored: first_lsn={} last_lsn={}", lsn, trimmed_lsn + 1, log.end.lsn);
  }
  const Segment& segment = stored->segment;
  FlushScanner scanner(segment.file.get(), segment.id, log.identity.segment_bytes);
  BatchLocation location{format_segment_name(segment.file_number)};
  // Earlier batches with that lsn were truncated.
  for (uint64_t flush_offset = 0;;) {
    RWAL_ASSIGN_OR_RETURN(const std::vector<SegmentFrame> flush, scanner.read_flush(flush_offset));
    for (const SegmentFrame& frame : flush) {
      uint64_t offset = frame.header.file_offset + kFrameHeaderSize;
      for (const Batch& batch : frame.batches) {
        if (batch.get_header().first_lsn <= lsn && lsn <= batch.get_end().lsn)
          location = {location.file_name, offset, batch.size()};
        if (batch.get_end() == stored->end) return location;
        offset += batch.size();
      }
    }
    flush_offset = flush.back().header.get_next_offset();
  }
}

Result<std::vector<SegmentDamage>> find_damaged_segments(const StoredLog& log) {
  std::vector<SegmentDamage> damages;
  for (auto [segment, end] : log.segments) {
    if (const auto result = build_index(segment, end, log.identity.segment_bytes); !result) {
      if (is_unsupported(result)) return make_error(result.error());
      damages.push_back(
          {{select_later(segment.start, log.state.trimmed), end},
           fmt::format("{}: {}", format_segment_name(segment.file_number), result.error().message)});
    }
  }
  return damages;
}

std::string format_damage(const StoredLog& log, std::span<const SegmentDamage> damages) {
  std::string text;
  for (const auto& [range, description] : damages)
    text += fmt::format("damaged: lsn={} to lsn={} in {}\n", range.start.lsn + 1, range.end.lsn, description);
  for (const std::string& name : log.short_file_names) {
    text += fmt::format("damaged: {} is shorter than segment_bytes={}, so any commit in it is unreadable\n",
                        name, log.identity.segment_bytes);
  }
  if (log.is_tail_damaged)
    text += fmt::format("damaged: the log continued after lsn={}, but cannot be replayed\n", log.end.lsn);
  return text;
}

}  // namespace rwal
