#include "recovery/operations/log_reinstatement.h"

#include "archive/format/archive_marker.h"
#include "archive/format/supersession_mark.h"
#include "metadata/etcd_store.h"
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

}  // namespace

Result<ReinstatedLog> reinstate_log(const ClusterConfig& config, const ReinstatementRequest& request) {
  RWAL_ASSIGN_OR_RETURN(const auto archive, open_configured_archive(config));
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  RWAL_ASSIGN_OR_RETURN(MetadataReply current, read_record_if_present(etcd));
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, select_log(current.record, archive.get(), request));

  if (archive) RWAL_RETURN_IF_ERROR(read_archive_marker(*archive, log_id));
  RWAL_ASSIGN_OR_RETURN(OldLog log, OldLog::open(config, etcd, archive.get(), log_id));
  ReplacedLogs replaced_logs;
  RWAL_RETURN_IF_ERROR(replaced_logs.add_last_successor(log));
  RWAL_RETURN_IF_ERROR(replaced_logs.check_stopped(config.client_tls, request.assumed_stopped));
  RWAL_RETURN_IF_ERROR(log.check_unchanged());
  RWAL_RETURN_IF_ERROR(replaced_logs.mark_superseded(log_id));
  RWAL_RETURN_IF_ERROR(replaced_logs.check_still_stopped(config.client_tls, request.assumed_stopped));

  if (current.record.log_id != LogId{} && current.record.log_id != log_id) {
    RWAL_ASSIGN_OR_RETURN(current, deactivate_successor_record(etcd));
  }
  // The record comes first, because a node whose etcd has no mark starts when the archive's is cancelled.
  EpochRecord record = current.record;
  bool was_marked = std::erase_if(record.supersessions,
                                  [&](const Supersession& entry) { return entry.log_id == log_id; }) > 0;
  if (archive) RWAL_RETURN_IF_ERROR(set_related_branches(*archive, record));
  if (record != current.record) RWAL_RETURN_IF_ERROR(replace_record(etcd, current.revision, record));
  RWAL_ASSIGN_OR_RETURN(const bool had_archive_mark, log.cancel_archive_mark());
  was_marked |= had_archive_mark;
  return ReinstatedLog{log_id, was_marked, record.log_id == log_id};
}

}  // namespace rwal
