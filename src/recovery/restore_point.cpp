#include "recovery/restore_point.h"

#include <algorithm>

#include "archive/audit/header_checker.h"
#include "archive/audit/token_matcher.h"
#include "archive/format/archive_lineage.h"
#include "archive/format/archive_marker.h"
#include "archive/format/archive_snapshot.h"
#include "archive/format/unmarked_logs.h"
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
  point.uncut_batch = batch;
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
  if (next.batch_index > head.get_index() && time == UtcTime(head.unix_time)) {
    return make_error(ErrorCode::kNotFound,
                      "the archived history ends at time={}, and later commits may have the same time; pass "
                      "--to-lsn {} to restore the archived ones",
                      format_utc_time(time), head.position.lsn);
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

/// Returns the last lsn that the log of `marker` is known to share with `parent`. A marker of release 0.3
/// lacks it, so it comes from the log's first epoch if a snapshot is readable.
Lsn find_shared_lsn_of_marker(ObjectStore& store, const ArchiveMarker& marker, const ParentLog& parent) {
  if (marker.needs_completion || marker.shared_lsn != Lsn{})
    return std::max(parent.end.lsn, marker.shared_lsn);
  const auto snapshot =
      ArchiveReader(store, marker.log_id).find_snapshot(BatchIndex{UINT64_MAX}).value_or(std::nullopt);
  if (!snapshot) return parent.end.lsn;
  const std::vector<EpochHistoryEntry> history =
      decode_log_state(snapshot->state).value_or(LogState()).history;
  const auto previous = std::ranges::adjacent_find(history, [&](const auto& earlier, const auto& later) {
    return earlier.start.log_id == parent.log_id && later.start.log_id == marker.log_id;
  });
  return previous == history.end() ? parent.end.lsn
                                   : std::max(parent.end.lsn, std::next(previous)->first_lsn - 1);
}

/// Returns the last lsn that a log without a marker is known to share with the history of `shared_lsns`.
Lsn find_shared_lsn_of_snapshot(ObjectStore& store, LogId log_id, const SharedLsns& shared_lsns) {
  const auto snapshot = find_stored_snapshot(store, log_id, BatchIndex{UINT64_MAX}, [](const Snapshot&) {
                          return Result<bool>(true);
                        }).value_or(std::nullopt);
  if (!snapshot) return {};
  const LogState state = decode_log_state(snapshot->state).value_or(LogState());
  Lsn shared_lsn;
  for (const RelatedBranch& branch : state.lineage.branches) {
    if (const auto known = shared_lsns.find(branch.log_id); known != shared_lsns.end())
      shared_lsn = std::max(shared_lsn, std::min(branch.shared_lsn, known->second));
  }
  return shared_lsn;
}

/// `end` and `next_batch` are the audited end of the point's whole batches, and their successor.
Result<void> check_point_end(const RestorePoint& point, const ChainPoint& end,
                             const std::optional<Batch>& next_batch) {
  const auto [head, extent] = point.state.get_archive_view();
  const Lsn last_lsn = point.get_last_lsn();
  const bool is_legacy = end.get_index() <= extent.legacy_end.batch_index;
  const bool has_equal_end = end.position != LogPosition{} && point.state.end == end.position &&
                             head.position == end.position && (is_legacy || head.unix_time == end.unix_time);
  const bool has_equal_partial_batch =
      !point.partial_batch || (next_batch && next_batch->is_successor_of(end.position) &&
                               end.position.lsn < last_lsn && last_lsn < next_batch->get_end().lsn &&
                               cut_batch(*next_batch, end.position, last_lsn).get_bytes().view() ==
                                   point.partial_batch->get_bytes().view());
  if (has_equal_end && has_equal_partial_batch) return {};
  return make_error(ErrorCode::kCorruption,
                    "the archive's snapshot or headers contradict its batches at batch_index={} lsn={}",
                    point.state.end.batch_index, last_lsn);
}

}  // namespace

Result<SharedLsns> load_shared_lsns(ObjectStore& store, LogId log_id, Lsn last_lsn) {
  RWAL_ASSIGN_OR_RETURN(const auto ancestors, load_lineage(store, log_id));
  RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(store));
  std::map<LogId, Lsn> shared_lsns;
  for (const ArchivedLog& log : ancestors) shared_lsns[log.log_id] = std::min(log.end.lsn, last_lsn);
  RWAL_ASSIGN_OR_RETURN(const auto unmarked_ids, list_logs_without_marker(store));
  for (const LogId unmarked_id : unmarked_ids) {
    if (!shared_lsns.contains(unmarked_id))
      shared_lsns.emplace(unmarked_id, find_shared_lsn_of_snapshot(store, unmarked_id, shared_lsns));
  }
  for (size_t known_count = 0; std::exchange(known_count, shared_lsns.size()) != shared_lsns.size();) {
    for (const ArchiveMarker& marker : markers) {
      if (!marker.parent || !shared_lsns.contains(marker.parent->log_id) ||
          shared_lsns.contains(marker.log_id))
        continue;
      shared_lsns.emplace(marker.log_id, std::min(find_shared_lsn_of_marker(store, marker, *marker.parent),
                                                  shared_lsns.at(marker.parent->log_id)));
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

Result<bool> replay_restore_point(ArchiveReader& reader, AuditOptions options, RestorePoint& point) {
  const BatchIndex last_index = point.state.end.batch_index;
  LogState state;
  std::optional<ChainPoint> end;
  std::optional<Batch> next_batch;
  options.handle_batch = [&](const Batch& batch) {
    if (batch.get_index() == BatchIndex{1}) state = {};
    if (batch.get_index() <= last_index && batch.is_successor_of(state.end))
      state.apply_batch(batch, /*max_generation_count=*/1);
    if (batch.get_index() == last_index) end = get_end_point(batch);
    if (batch.get_index() == last_index + 1) next_batch = batch;
  };
  RWAL_ASSIGN_OR_RETURN(const ArchiveView audited_view,
                        reader.get_view_at(std::max(select_last_token(options.tokens).batch_index,
                                                    point.partial_batch ? last_index + 1 : last_index)));
  ArchiveReader audit_reader = reader;
  audit_reader.set_view(audited_view);
  RWAL_ASSIGN_OR_RETURN(const AuditReport report, audit_archive(audit_reader, options));
  RWAL_RETURN_IF_ERROR(check_point_end(point, end.value_or(report.expired), next_batch));
  ArchiveView view = point.state.get_archive_view();
  // The new log records the expiry that it inherits, and its own tokens then cover that record.
  view.extent.expired = report.expired;
  // The audit does not examine the other fields of a gap or a legacy history that is absent.
  if (view.extent.gap_end.lsn == Lsn{}) view.extent.gap_end = {};
  if (view.extent.legacy_end.batch_index == BatchIndex{}) view.extent = {report.expired, view.extent.gap_end};
  RWAL_RETURN_IF_ERROR(check_gap_end(view, report));
  const bool is_replayed = state.end == point.state.end;
  if (is_replayed) point.state = std::move(state);
  prepare_restored_state(view, point.state);
  RWAL_RETURN_IF_ERROR(add_archived_branches(reader, point));
  return is_replayed;
}

}  // namespace rwal
