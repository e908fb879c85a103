#include "recovery/operations/log_reinstatement.h"

#include "archive/format/archive_marker.h"
#include "archive/format/supersession_mark.h"
#include "metadata/etcd_store.h"
#include "recovery/branch_selection.h"
#include "recovery/operations/log_setup.h"
#include "recovery/operations/replaced_logs.h"

namespace rwal {
namespace {

Result<LogId> select_log(const EpochRecord& record, ObjectStore* archive,
                         const ReinstatementRequest& request) {
  if (request.log_id_text.empty() && record.log_id != LogId{}) return record.log_id;
  if (request.log_id_text.empty())
    return make_error(ErrorCode::kInvalidArgument, "etcd has no record of this log, so --log-id is required");
  if (archive == nullptr) return make_error(ErrorCode::kInvalidArgument, "--log-id requires archive_url");
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, select_archived_log(*archive, request.log_id_text));
  if (record.log_id == LogId{} || record.log_id == log_id) return log_id;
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
  RWAL_ASSIGN_OR_RETURN(const OldLog log, OldLog::open(config, etcd, archive.get(), log_id));
  ReplacedLogs replaced_logs;
  RWAL_RETURN_IF_ERROR(replaced_logs.add_last_successor(log));
  RWAL_RETURN_IF_ERROR(replaced_logs.check_stopped(config.client_tls, request.assumed_stopped));
  RWAL_RETURN_IF_ERROR(replaced_logs.mark_superseded(log_id));

  // The record comes first, because a node whose etcd has no mark starts when the archive's is cancelled.
  EpochRecord record = current.record;
  bool was_marked = std::erase_if(record.supersessions,
                                  [&](const Supersession& entry) { return entry.log_id == log_id; }) > 0;
  if (archive) RWAL_RETURN_IF_ERROR(set_related_branches(*archive, record));
  if (record != current.record) RWAL_RETURN_IF_ERROR(replace_record(etcd, current.revision, record));
  if (archive) {
    RWAL_ASSIGN_OR_RETURN(const auto supersession, read_supersession(*archive, log_id));
    was_marked |= supersession.has_value();
    if (supersession) RWAL_RETURN_IF_ERROR(write_supersession_mark(*archive, log_id, {}));
  }
  return ReinstatedLog{log_id, was_marked};
}

}  // namespace rwal
