#include "recovery/operations/log_reinstatement.h"

#include "archive/format/archive_marker.h"
#include "archive/format/supersession_mark.h"
#include "metadata/etcd_store.h"
#include "placement/catalog_changes.h"
#include "recovery/branch_selection.h"
#include "recovery/operations/log_setup.h"
#include "recovery/operations/replaced_logs.h"

namespace rwal {
namespace {

/// Fails if `record` is that of a log that was never superseded, and that has taken its parent's log_name.
Result<void> check_not_a_successor(const EpochRecord& record, ObjectStore* archive) {
  if (archive == nullptr) return {};
  RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, read_archive_marker(*archive, record.log_id));
  if (!marker.parent || !marker.parent->source_url.empty()) return {};
  RWAL_ASSIGN_OR_RETURN(const ArchiveMarker parent, read_archive_marker(*archive, marker.parent->log_id));
  RWAL_ASSIGN_OR_RETURN(const auto mark, read_supersession_mark(*archive, record.log_id));
  const bool was_superseded = mark || record.find_supersession(record.log_id) != nullptr;
  if (record.active && (was_superseded || parent.log_name != marker.log_name)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "etcd has log_id={:016x}, which replaced another log of this log_name; to reinstate that "
                    "one, pass --log-id {:016x}",
                    record.log_id, parent.log_id);
}

/// Lets `rwal etcd rebuild` replace the record of a successor with the same log_name.
Result<MetadataReply> deactivate_successor_record(EtcdStore& etcd) {
  RWAL_ASSIGN_OR_RETURN(MetadataReply reply, etcd.read_record());
  EpochRecord& record = reply.record;
  if (record.find_supersession(record.log_id) == nullptr) {
    return make_error(ErrorCode::kLogMismatch,
                      "etcd has log_id={:016x} for this log_name, which has not ended", record.log_id);
  }
  record.active.reset();
  return replace_record(etcd, reply.revision, record);
}

Result<LogId> select_log(const EpochRecord& record, ObjectStore* archive,
                         const ReinstatementRequest& request) {
  if (request.log_id_text.empty() && record.log_id != LogId{}) {
    RWAL_RETURN_IF_ERROR(check_not_a_successor(record, archive));
    return record.log_id;
  }
  if (request.log_id_text.empty())
    return make_error(ErrorCode::kInvalidArgument, "etcd has no record of this log, so --log-id is required");
  if (archive == nullptr) return make_error(ErrorCode::kInvalidArgument, "--log-id requires archive_url");
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, select_archived_log(*archive, request.log_id_text));
  if (record.log_id == LogId{} || record.log_id == log_id) return log_id;
  const auto marker = read_archive_marker(*archive, record.log_id);
  if (marker && marker->parent && marker->parent->log_id == log_id) return log_id;
  return make_error(ErrorCode::kLogMismatch,
                    "etcd has log_id={:016x} for this log_name, expected --log-id {:016x}", record.log_id,
                    log_id);
}

Result<void> end_successors(const OldLog& log, ReplacedLogs& replaced_logs) {
  RWAL_RETURN_IF_ERROR(replaced_logs.add_last_successor(log));
  RWAL_RETURN_IF_ERROR(replaced_logs.check_stopped());
  RWAL_RETURN_IF_ERROR(log.check_unchanged());
  return replaced_logs.end_logs(log.get_log_id());
}

/// Returns false if `record` had no mark of `log_id`.
Result<bool> remove_record_mark(ObjectStore* archive, LogId log_id, EpochRecord& record) {
  const size_t mark_count =
      std::erase_if(record.supersessions, [&](const Supersession& entry) { return entry.log_id == log_id; });
  if (archive != nullptr) RWAL_RETURN_IF_ERROR(set_related_branches(*archive, record));
  return mark_count > 0;
}

/// Without --log-id, only a log that has replaced no other is unambiguous.
Result<LogId> select_catalog_log(const CatalogLog& log, const ReinstatementRequest& request) {
  if (request.log_id_text.empty() && log.superseded_logs.empty()) return log.log_id;
  const LogId log_id = parse_log_id(request.log_id_text).value_or(LogId{});
  if (log_id == log.log_id || log.find_superseded_log(log_id) != nullptr) return log_id;
  std::string text = format_log_id(log.log_id) + " (current)";
  for (const SupersededLog& old_log : log.superseded_logs) text += ", " + format_log_id(old_log.log_id);
  return make_error(ErrorCode::kInvalidArgument, "--log-id must be one of the logs with log_name={}: {}",
                    log.log_name, text);
}

}  // namespace

Result<ReinstatedLog> reinstate_log(const ClusterConfig& config, const ReinstatementRequest& request) {
  RWAL_ASSIGN_OR_RETURN(const auto archive, open_configured_archive(config));
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  RWAL_ASSIGN_OR_RETURN(MetadataReply current, read_record_if_present(etcd));
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, select_log(current.record, archive.get(), request));

  if (archive) RWAL_RETURN_IF_ERROR(read_archive_marker(*archive, log_id));
  RWAL_ASSIGN_OR_RETURN(OldLog log, OldLog::open(config, etcd, archive.get(), log_id));
  ReplacedLogs replaced_logs(create_initial_stop_policy(config, config.client_tls, request.assumed_stopped));
  RWAL_RETURN_IF_ERROR(end_successors(log, replaced_logs));

  if (current.record.log_id != LogId{} && current.record.log_id != log_id) {
    RWAL_ASSIGN_OR_RETURN(current, deactivate_successor_record(etcd));
  }
  // The record comes first, because a node whose etcd has no mark starts when the archive's is cancelled.
  EpochRecord record = current.record;
  RWAL_ASSIGN_OR_RETURN(bool was_marked, remove_record_mark(archive.get(), log_id, record));
  if (record != current.record) RWAL_RETURN_IF_ERROR(replace_record(etcd, current.revision, record));
  RWAL_ASSIGN_OR_RETURN(const bool had_archive_mark, log.cancel_archive_mark());
  was_marked |= had_archive_mark;
  return ReinstatedLog{log_id, was_marked, record.log_id == log_id};
}

Result<ReinstatedLog> reinstate_catalog_log(RunningCluster& cluster, const std::string& log_name,
                                            ObjectStore* archive, const ReinstatementRequest& request) {
  RWAL_ASSIGN_OR_RETURN(const CatalogLog* entry, cluster.find_stopped_log(log_name));
  if (entry == nullptr) return make_error(ErrorCode::kNotFound, "the cluster has no log={:?}", log_name);
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, select_catalog_log(*entry, request));
  const ClusterConfig config = cluster.create_log_config(*entry);
  EtcdStore etcd = cluster.open_record(config.log_name);
  if (archive != nullptr) RWAL_RETURN_IF_ERROR(read_archive_marker(*archive, log_id));
  RWAL_ASSIGN_OR_RETURN(OldLog log, OldLog::open(config, etcd, archive, log_id));
  ReplacedLogs replaced_logs(cluster.create_stop_policy(request.assumed_stopped));
  const SupersededLog* old_log = entry->find_superseded_log(log_id);
  if (old_log != nullptr) {
    RWAL_ASSIGN_OR_RETURN(const OldLog current_log, OldLog::open(config, etcd, archive, entry->log_id));
    RWAL_RETURN_IF_ERROR(replaced_logs.add_archived_log(current_log));
  }
  RWAL_RETURN_IF_ERROR(end_successors(log, replaced_logs));

  RWAL_ASSIGN_OR_RETURN(const MetadataReply current, read_record_if_present(etcd));
  EtcdStore saved_record = cluster.open_record(format_superseded_record_name(config.cluster_name, log_id));
  RWAL_ASSIGN_OR_RETURN(MetadataReply own,
                        old_log != nullptr ? read_record_if_present(saved_record) : current);
  const bool has_record = own.record.log_id == log_id;
  RWAL_ASSIGN_OR_RETURN(const bool was_marked,
                        has_record ? remove_record_mark(archive, log_id, own.record) : false);
  // The log stays stopped until both marks are gone, because a replica that finds one never starts.
  CatalogLog reinstated = *entry;
  if (old_log != nullptr) {
    reinstated = {.log_name = log_name,
                  .log_id = log_id,
                  .replicas = old_log->replicas,
                  .run_state = RunState::kStopped};
    RWAL_RETURN_IF_ERROR(replace_catalog_log(cluster, entry, reinstated, current,
                                             has_record ? std::optional(own.record) : std::nullopt));
  } else if (own.record != current.record) {
    RWAL_RETURN_IF_ERROR(replace_record(etcd, current.revision, own.record));
  }
  RWAL_ASSIGN_OR_RETURN(const bool had_archive_mark, log.cancel_archive_mark());
  RWAL_RETURN_IF_ERROR(cluster.change_catalog([&](Catalog& catalog, std::vector<RecordReplacement>&) {
    if (catalog.find_log(log_name, log_id) == nullptr) return Result<void>();
    return set_log_stopped(catalog, log_name, /*node=*/"", /*is_stopped=*/false);
  }));
  cluster.notify_nodes(reinstated);
  return ReinstatedLog{log_id, was_marked || had_archive_mark || old_log != nullptr, has_record};
}

}  // namespace rwal
