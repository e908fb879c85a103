#include "recovery/restore_point.h"

#include "archive/format/archive_lineage.h"
#include "archive/format/archive_marker.h"
#include "format/commit.h"
#include "recovery/archive_time_search.h"
#include "recovery/archived_state.h"

namespace rwal {
namespace {

/// Returns the commits of `batch` through `last_lsn` as the successor of `previous`. Drops control records,
/// which could refer to later commits.
Batch cut_batch(const Batch& batch, const LogPosition& previous, Lsn last_lsn) {
  BatchBuilder builder;
  std::vector<Record> records;
  const uint64_t commit_count = last_lsn - previous.lsn;
  for (Entries entries = batch.get_entries(); builder.get_commit_count() < commit_count;) {
    Entry entry = consume_entry(entries);
    if (entry.is_control_record()) continue;
    entry.header.commit_count =
        std::min(entry.header.commit_count, commit_count - builder.get_commit_count());
    std::string_view rest = entry.body;
    for (uint64_t index = 0; index < entry.header.commit_count; ++index) consume_commit(rest, records);
    entry.body.remove_suffix(rest.size());
    entry.header.body_checksum = verify_commits(entry.body).value().checksum;
    builder.add_entry(entry.header, SharedBytes(std::string(entry.body)));
  }
  const BatchHeader& header = batch.get_header();
  return builder.build(previous, header.epoch, previous.batch_index, Duration(header.unix_time_ns));
}

Result<RestorePoint> load_point_at_batch(ArchiveReader& reader, BatchIndex last_index) {
  RWAL_ASSIGN_OR_RETURN(LogState state, load_archived_state(reader, last_index));
  return RestorePoint{std::move(state)};
}

Result<RestorePoint> load_point_at_lsn(ArchiveReader& reader, const ChainPoint& head, Lsn lsn) {
  if (lsn == head.position.lsn) return load_point_at_batch(reader, head.get_index());
  if (lsn == Lsn{0} || lsn > head.position.lsn) {
    return make_error(ErrorCode::kNotFound, "lsn={} is outside the archived history, expected 1 to {}", lsn,
                      head.position.lsn);
  }
  RWAL_ASSIGN_OR_RETURN(const auto batches, reader.read_batches({lsn}));
  const Batch& batch = batches.front();
  if (batch.get_end().lsn == lsn) return load_point_at_batch(reader, batch.get_index());
  RWAL_ASSIGN_OR_RETURN(RestorePoint point, load_point_at_batch(reader, batch.get_index() - 1));
  if (!batch.is_successor_of(point.state.end)) {
    return make_error(ErrorCode::kTrimmed,
                      "the archive lacks the state before lsn={}; the next restore point is lsn={}", lsn,
                      batch.get_end().lsn);
  }
  point.partial_batch = cut_batch(batch, point.state.end, lsn);
  return point;
}

Result<RestorePoint> load_point_at_time(ArchiveReader& reader, const ChainPoint& head, UtcTime time) {
  RWAL_ASSIGN_OR_RETURN(const TimeBoundary next, find_archived_boundary(reader, time + Duration(1)));
  if (next.lsn == Lsn{1})
    return make_error(ErrorCode::kNotFound, "time={} is before the first archived commit",
                      format_utc_time(time));
  if (next.batch_index > head.get_index() && time > UtcTime(head.unix_time)) {
    return make_error(ErrorCode::kNotFound,
                      "time={} is after the archived history, which ends at time={} with lsn={}",
                      format_utc_time(time), format_utc_time(UtcTime(head.unix_time)), head.position.lsn);
  }
  return load_point_at_batch(reader, next.batch_index - 1);
}

/// Adds the branches in the archive that the restored epoch history does not show: those that started after
/// the restore point, and earlier continuations of the same history.
Result<void> add_archived_branches(ArchiveReader& reader, RestorePoint& point) {
  RWAL_ASSIGN_OR_RETURN(auto shared_lsns,
                        load_shared_lsns(reader.get_store(), reader.get_log_id(), point.get_last_lsn()));
  std::vector<RelatedBranch>& branches = point.state.lineage.branches;
  shared_lsns.erase(point.state.history.back().start.log_id);
  for (const RelatedBranch& branch : branches) shared_lsns.erase(branch.log_id);
  for (const auto& [log_id, lsn] : shared_lsns) branches.push_back({log_id, lsn});
  return {};
}

}  // namespace

Result<SharedLsns> load_shared_lsns(ObjectStore& store, LogId log_id, Lsn last_lsn) {
  RWAL_ASSIGN_OR_RETURN(const auto ancestors, load_lineage(store, log_id));
  RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(store));
  std::map<LogId, Lsn> shared_lsns;
  for (const ArchivedLog& log : ancestors) shared_lsns[log.log_id] = std::min(log.end.lsn, last_lsn);
  for (size_t known_count = 0; std::exchange(known_count, shared_lsns.size()) != shared_lsns.size();) {
    for (const ArchiveMarker& marker : markers) {
      if (marker.parent && shared_lsns.contains(marker.parent->log_id))
        shared_lsns.emplace(marker.log_id,
                            std::min(marker.parent->end.lsn, shared_lsns.at(marker.parent->log_id)));
    }
  }
  return shared_lsns;
}

Result<RestorePoint> load_restore_point(ArchiveReader& reader, const RestoreTarget& target) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  const Lsn lsn{target.lsn.value_or(view.head.position.lsn.value)};
  RWAL_ASSIGN_OR_RETURN(RestorePoint point, target.time ? load_point_at_time(reader, view.head, *target.time)
                                                        : load_point_at_lsn(reader, view.head, lsn));
  RWAL_RETURN_IF_ERROR(add_archived_branches(reader, point));
  return point;
}

}  // namespace rwal
