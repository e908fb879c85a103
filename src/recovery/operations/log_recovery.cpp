#include "recovery/operations/log_recovery.h"

#include <set>

#include "archive/format/archive_marker.h"
#include "node/log/record_check.h"
#include "platform/posix_file_system.h"
#include "recovery/forced_recovery.h"
#include "recovery/operations/old_log.h"
#include "recovery/recovery_plan.h"

namespace rwal {
namespace {

/// A successor under this etcd key is ended like the log itself. Any other one would continue beside it.
Result<void> check_no_other_successor(const ClusterConfig& config, const EpochRecord& record,
                                      ObjectStore* archive, LogId log_id) {
  if (const Supersession* supersession = record.find_supersession(log_id)) {
    if (supersession->successor_log_name == config.log_name) return {};
    return make_error(convert_to_error(describe_supersession("etcd", *supersession)));
  }
  return check_archive_mark(archive, log_id);
}

/// Reports what may be lost, and fails unless the operator has accepted exactly that.
Result<LogState> confirm_plan(FileSystem& files, const StoredLog& log, const RecoveryOptions& options,
                              const RecoveryRequest& request) {
  RWAL_ASSIGN_OR_RETURN(const RecoveryPlan plan, plan_recovery(files, log, options));
  RWAL_RETURN_IF_ERROR(request.report_plan(plan.report + "\n"));
  if (request.accepted_lsn == plan.state.end.lsn.value) return plan.state;
  return make_error(ErrorCode::kInvalidArgument,
                    "nothing was changed; to continue, pass --accept-loss-after={}", plan.state.end.lsn);
}

}  // namespace

Result<ContinuedLog> recover_stored_log(const ClusterConfig& config, const RecoveryRequest& request) {
  RWAL_ASSIGN_OR_RETURN(const NodeConfig node, find_node(config, request.node));
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  RWAL_ASSIGN_OR_RETURN(const auto files, open_data_directory(node.data_directory,
                                                              request.accepted_lsn ? AccessMode::kReadWrite
                                                                                   : AccessMode::kReadOnly));
  RWAL_ASSIGN_OR_RETURN(MetadataReply current, read_record_if_present(etcd));
  RWAL_ASSIGN_OR_RETURN(const auto archive, open_configured_archive(config));
  RWAL_ASSIGN_OR_RETURN(const StoredLog log, read_stored_log(*files));
  // etcd's key may hold another log than the directory. Both end.
  std::set log_ids{log.identity.log_id, current.record.log_id};
  log_ids.erase(LogId{});
  for (const LogId log_id : log_ids)
    RWAL_RETURN_IF_ERROR(check_no_other_successor(config, current.record, archive.get(), log_id));

  if (archive) RWAL_RETURN_IF_ERROR(read_archive_marker(*archive, log.identity.log_id));

  RecoveryOptions options{current.record, archive.get(), request.keeps_unverified};
  std::map<LogId, OldLog> old_logs;
  for (const LogId log_id : log_ids) {
    RWAL_ASSIGN_OR_RETURN(OldLog old_log, OldLog::open(config, etcd, archive.get(), log_id));
    RWAL_RETURN_IF_ERROR(validate_assumed_nodes(request.assumed_stopped, old_log.list_nodes(log.state)));
    RWAL_ASSIGN_OR_RETURN(const Epoch probed_epoch,
                          old_log.check_stopped(log.state, node.tls, /*probes_configured_nodes=*/true,
                                                request.assumed_stopped));
    options.probed_epoch = std::max(options.probed_epoch, probed_epoch);
    if (log_id == current.record.log_id && old_log.get_revision() != current.revision)
      return make_error(ErrorCode::kAlreadyExists, "a node has changed etcd's record; repeat this command");
    old_logs.emplace(log_id, std::move(old_log));
  }
  RWAL_ASSIGN_OR_RETURN(const LogState state, confirm_plan(*files, log, options, request));

  EpochRecord record{.log_id = generate_log_id(),
                     .reserved_epoch = std::max(current.record.reserved_epoch, log.state.end.epoch) + 1,
                     .active = create_single_member_epoch(request.node, state),
                     .member_addresses = {{request.node, node.address}},
                     .supersessions = current.record.supersessions};
  for (const auto& [log_id, shared_lsn] : current.record.related_branches) {
    if (log_id != log.identity.log_id)
      record.related_branches.push_back({log_id, current.record.log_id == log.identity.log_id
                                                     ? std::min(shared_lsn, state.end.lsn)
                                                     : Lsn{}});
  }
  for (auto& [log_id, old_log] : old_logs) {
    add_supersession(record, {log_id, record.log_id, config.log_name});
    RWAL_RETURN_IF_ERROR(old_log.mark_superseded(record.log_id, state.archived.batch_index));
    if (log_id == current.record.log_id) current.revision = old_log.get_revision();
  }
  // The marker precedes the directory, so a repeated command finds one for whichever log_id the directory
  // has. The record comes last, because nodes can start as soon as it matches the directory.
  if (archive) {
    RWAL_RETURN_IF_ERROR(write_archive_marker(
        *archive,
        {record.log_id, ParentLog{log.identity.log_id, state.archived, "", state.get_archive_view()},
         config.log_name}));
  }
  RWAL_RETURN_IF_ERROR(
      rewrite_stored_log(*files, {record.log_id, log.identity.segment_bytes}, config.log_budget, state));
  if (current.record.log_id != log.identity.log_id) {
    RWAL_RETURN_IF_ERROR(
        record_replaced_branch(*files, record.log_id, config.log_budget, state, current.record.log_id));
  }
  RWAL_RETURN_IF_ERROR(replace_record(etcd, current.revision, record));
  return ContinuedLog{record.log_id, state.end.lsn + 1};
}

}  // namespace rwal
