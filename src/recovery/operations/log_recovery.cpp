#include "recovery/operations/log_recovery.h"

#include <algorithm>
#include <set>

#include "archive/format/archive_marker.h"
#include "archive/format/completion_mark.h"
#include "archive/format/object_catalog.h"
#include "archive/format/supersession_mark.h"
#include "recovery/forced_recovery.h"
#include "recovery/operations/branch_creation.h"
#include "recovery/operations/restored_removals.h"
#include "recovery/recovery_plan.h"
#include "recovery/trim_check.h"
#include "replica/log/record_check.h"

namespace rwal {
namespace {

/// Returns the log whose batches the directory holds. An interrupted recovery has given it another log_id.
LogId find_source_log(const StoredLog& log, const EpochRecord& record) {
  const LogId log_id = log.identity.log_id;
  if (log.has_own_epoch() || record.log_id == log_id) return log_id;
  if (log.identity.source_log_id) return *log.identity.source_log_id;
  const Supersession* supersession = record.find_supersession(record.log_id);
  return supersession != nullptr && supersession->successor_log_id == log_id ? record.log_id : log_id;
}

Result<bool> has_created_log(ObjectStore& archive, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto marker, find_archive_marker(archive, log_id));
  return marker ? is_log_created(archive, *marker) : false;
}

/// A successor under this etcd key is ended like the log itself, and that of an interrupted recovery does not
/// exist. Any other one would continue beside the recovered log.
Result<void> check_no_other_successor(const ClusterConfig& config, const EpochRecord& record,
                                      ObjectStore* archive, LogId log_id) {
  if (const Supersession* supersession = record.find_supersession(log_id)) {
    if (supersession->successor_log_name == config.log_name) return {};
    return make_error(convert_to_error(describe_supersession("etcd", *supersession)));
  }
  if (archive == nullptr) return {};
  RWAL_ASSIGN_OR_RETURN(const auto supersession, read_supersession(*archive, log_id));
  if (supersession && supersession->successor_log_name == config.log_name) {
    RWAL_ASSIGN_OR_RETURN(const bool is_created, has_created_log(*archive, supersession->successor_log_id));
    if (!is_created) return {};
  }
  return check_archive_mark(archive, log_id);
}

/// Adds the successors that another command is creating, or has failed to create. Fails for any other one,
/// because it would continue beside the recovered log.
Result<void> add_unfinished_successors(const ClusterConfig& config, const EpochRecord& record,
                                       const std::map<LogId, OldLog>& old_logs, ObjectStore* archive,
                                       ReplacedLogs& unfinished) {
  if (archive == nullptr) return {};
  std::set<LogId> visited;
  for (const auto& [log_id, old_log] : old_logs) {
    RWAL_ASSIGN_OR_RETURN(const auto successors, old_log.open_unmarked_successors());
    for (const OldLog& successor : successors) {
      if (old_logs.contains(successor.get_log_id()) || !visited.insert(successor.get_log_id()).second)
        continue;
      if (successor.is_unfinished()) {
        unfinished.add_log(successor, {});
        continue;
      }
      RWAL_ASSIGN_OR_RETURN(const bool is_attempt,
                            is_attempt_of_earlier_release(config, record, *archive, successor.get_log_id()));
      if (!is_attempt) RWAL_RETURN_IF_ERROR(check_archive_mark(archive, log_id));
    }
  }
  return {};
}

/// Returns the record of a new log, which continues `log` with `state`.
EpochRecord create_recovered_record(const EpochRecord& current, const NodeConfig& node, const StoredLog& log,
                                    const LogState& state) {
  EpochRecord record =
      create_branch_record(node, state, std::max(current.reserved_epoch, log.state.end.epoch) + 1);
  record.supersessions = current.supersessions;
  const Lsn max_shared_lsn = current.log_id == log.identity.log_id
                                 ? state.end.lsn
                                 : find_shared_lsn(state, current.log_id).value_or(Lsn{});
  for (const auto& [log_id, shared_lsn] : current.related_branches) {
    if (log_id != log.identity.log_id)
      record.related_branches.push_back({log_id, std::min(shared_lsn, max_shared_lsn)});
  }
  return record;
}

/// Only the marker that this command writes links the new log to the archived history.
Result<void> check_history_reachable(ObjectStore* archive, const StoredLog& log,
                                     const RecoveryRequest& request) {
  if (archive != nullptr) {
    if (request.abandons_archive)
      return make_error(ErrorCode::kInvalidArgument, "--abandon-archive excludes archive_url");
    RWAL_RETURN_IF_ERROR(read_archive_marker(*archive, log.identity.log_id));
  } else if (log.state.was_archived() && !request.abandons_archive) {
    return make_error(ErrorCode::kInvalidArgument,
                      "archive_url is not set, so the recovered log could never read its history through "
                      "archived_lsn={}; set it and wait for the store, or pass --abandon-archive if that is "
                      "permanently lost",
                      log.state.archived.lsn);
  }
  return {};
}

/// Adds the restores of `source_id` that `rwal reinstate` has undone, which a lost or an old record lacks.
Result<void> add_ended_branches(ObjectStore* archive, LogId source_id, const LogState& state,
                                EpochRecord& record) {
  if (archive == nullptr) return {};
  EpochRecord source{source_id};
  RWAL_RETURN_IF_ERROR(set_related_branches(*archive, source));
  for (const RelatedBranch& branch : source.related_branches) {
    if (std::ranges::count(record.related_branches, branch.log_id, &RelatedBranch::log_id) > 0) continue;
    RWAL_ASSIGN_OR_RETURN(const bool is_created, has_created_log(*archive, branch.log_id));
    if (is_created)
      record.related_branches.push_back({branch.log_id, std::min(branch.shared_lsn, state.end.lsn)});
  }
  return {};
}

/// Reports what may be lost, and fails unless the operator has accepted exactly that.
Result<void> confirm_plan(const RecoveryPlan& plan, const RecoveredRemovals& removals, const StoredLog& log,
                          const RecoveryRequest& request) {
  RWAL_RETURN_IF_ERROR(request.report_plan(plan.report + removals.report + "\n"));
  if (plan.has_unverified_commits && !request.keeps_unverified && !request.discards_unverified) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "nothing was changed; pass --keep-unverified if the log had no epoch after epoch={}, or else "
        "--discard-unverified. etcd's record names the last epoch unless it is from a backup",
        log.end.epoch);
  }
  if (request.accepted_lsn == plan.state.end.lsn.value) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "nothing was changed; to continue, pass --accept-loss-after={}", plan.state.end.lsn);
}

}  // namespace

Result<bool> is_attempt_of_earlier_release(const ClusterConfig& config, const EpochRecord& record,
                                           ObjectStore& archive, LogId log_id) {
  if (std::ranges::count(record.supersessions, log_id, &Supersession::successor_log_id) == 0) return false;
  RWAL_ASSIGN_OR_RETURN(const auto marker, find_archive_marker(archive, log_id));
  if (!marker || marker->needs_completion || marker->log_name != config.log_name) return false;
  RWAL_ASSIGN_OR_RETURN(const bool has_objects, has_archived_objects(archive, log_id));
  return !has_objects;
}

Result<ContinuedLog> recover_stored_log(LogHost& host, ObjectStore* archive, const RecoveryRequest& request) {
  const ClusterConfig& config = host.get_config();
  const NodeConfig& node = host.get_node();
  RWAL_ASSIGN_OR_RETURN(
      const StoppedReplica* replica,
      host.open_replica(request.accepted_lsn ? AccessMode::kReadWrite : AccessMode::kReadOnly));
  RWAL_ASSIGN_OR_RETURN(const MetadataReply current, read_record_if_present(host.get_etcd()));
  RWAL_ASSIGN_OR_RETURN(StoredLog log, replica->read_log(BatchIndex{UINT64_MAX}));
  const LogId source_id = find_source_log(log, current.record);
  // etcd's key may hold another log than the directory. Both end.
  std::set log_ids{source_id, log.identity.log_id, current.record.log_id};
  if (std::exchange(log.identity.log_id, source_id) != source_id)
    RWAL_RETURN_IF_ERROR(
        request.report_plan("warning: an earlier `rwal recover` was interrupted on this node\n"));
  log_ids.erase(LogId{});
  for (const LogId log_id : log_ids)
    RWAL_RETURN_IF_ERROR(check_no_other_successor(config, current.record, archive, log_id));

  RWAL_RETURN_IF_ERROR(check_history_reachable(archive, log, request));

  RecoveryOptions options{current.record, archive, request.keeps_unverified};
  std::map<LogId, OldLog> old_logs;
  for (const LogId log_id : log_ids) {
    RWAL_ASSIGN_OR_RETURN(OldLog old_log, OldLog::open(config, host.get_etcd(), archive, log_id));
    if (log_id == current.record.log_id && old_log.get_revision() != current.revision)
      return make_error(ErrorCode::kAlreadyExists, "a node has changed etcd's record; repeat this command");
    old_logs.emplace(log_id, std::move(old_log));
  }
  StopPolicy policy = host.create_stop_policy(request.assumed_stopped);
  ReplacedLogs successors(policy);
  RWAL_RETURN_IF_ERROR(add_unfinished_successors(config, current.record, old_logs, archive, successors));
  policy.probes_configured_nodes = true;
  ReplacedLogs sources(policy);
  for (const auto& [log_id, old_log] : old_logs) sources.add_log(old_log, log.state);
  RWAL_ASSIGN_OR_RETURN(options.probed_epoch, sources.check_stopped());
  RWAL_ASSIGN_OR_RETURN(RecoveryPlan plan, plan_recovery(*replica, log, options));
  const LogState& state = plan.state;
  // A log that was ever archived releases nothing else without its archive.
  const bool overrides_archive = request.abandons_archive && log.state.was_archived();
  if (overrides_archive) {
    plan.report +=
        "archive override: checkpoints alone release the log; after adding a new archive, run `rwal archive "
        "override --end`\n";
  }
  RWAL_ASSIGN_OR_RETURN(const RecoveredRemovals removals,
                        find_lost_removals(config, node, current.record, archive, log, state));
  RWAL_RETURN_IF_ERROR(confirm_plan(plan, removals, log, request));
  RWAL_RETURN_IF_ERROR(host.check_recovered_size(log, state));

  EpochRecord record = create_recovered_record(current.record, node, log, state);
  record.removed_nodes = state.list_removed_nodes();
  for (const NodeRecord& removal : removals.records) {
    if (!state.is_node_removed(removal.node)) record.removed_nodes.push_back(removal.node);
  }
  RWAL_RETURN_IF_ERROR(add_ended_branches(archive, source_id, state, record));
  for (const LogId log_id : log_ids) add_supersession(record, {log_id, record.log_id, config.log_name});
  if (archive != nullptr) RWAL_RETURN_IF_ERROR(replace_damaged_objects(*archive, log, plan.uploads));

  std::vector<ControlRecord> records(removals.records.begin(), removals.records.end());
  if (overrides_archive) records.emplace_back(ArchiveOverrideRecord{true, "rwal recover --abandon-archive"});
  const std::optional<Batch> last_batch =
      create_fork_batch(state, current.record.log_id != source_id ? current.record.log_id : LogId{}, records);
  return create_branch(
      host, archive,
      {.initial_record = current,
       .record = record,
       .parent = {source_id, state.archived, "", state.get_archive_view()},
       .last_lsn = state.end.lsn,
       .successors = std::move(successors),
       .sources = std::move(sources),
       .write_store = [&] { return host.write_recovered_log(record.log_id, log, state, last_batch); }});
}

}  // namespace rwal
