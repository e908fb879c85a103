#include "recovery/recovery_plan.h"

#include "archive/audit/archive_branches.h"
#include "archive/format/fork_mark.h"
#include "recovery/forced_recovery.h"
#include "recovery/trim_check.h"
#include "replica/log/epoch_history.h"
#include "replica/log/record_check.h"

namespace rwal {
namespace {

/// The epochs of the archived batches after the node's committed ones.
struct ArchivedSuffix {
  std::vector<EpochBoundary> boundaries;
  LogPosition end;
  std::string warning;  ///< Empty unless the suffix may be incomplete.
};

Result<ArchivedSuffix> read_archived_suffix(ObjectStore* archive, const StoredLog& log) {
  ArchivedSuffix suffix;
  if (archive == nullptr) return suffix;
  ArchiveReader reader(*archive, log.identity.log_id);
  bool is_other_branch = false;
  const auto add_batch = [&](const Batch& batch) -> Result<void> {
    // A branch can agree with the node's archived batches, and fork before its last committed one.
    is_other_branch =
        batch.get_index() == log.committed_end.batch_index + 1 && !batch.is_successor_of(log.committed_end);
    if (is_other_branch)
      return make_error(ErrorCode::kLogMismatch, "batch_index={} is of another branch", batch.get_index());
    if (batch.get_end().epoch != suffix.end.epoch)
      suffix.boundaries.push_back({batch.get_end().epoch, batch.get_index()});
    suffix.end = batch.get_end();
    return {};
  };
  Result<void> scan = select_branch_through(reader, log.state.archived);
  if (scan) scan = reader.scan_batches(log.committed_end.batch_index + 1, add_batch);
  if (scan) return suffix;
  if (scan.error().code == ErrorCode::kLogMismatch) {
    RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(*archive, log.identity.log_id));
    // The objects of the node's own branch have expired or are damaged.
    suffix.warning =
        "warning: a copied cluster has written to the archive, and no readable branch matches this node\n";
    if (fork_index || is_other_branch) return suffix;
  }
  // The fault of one object can be permanent, and must not prevent the recovery of an intact node.
  if (!is_damage(scan) && !is_object_unreadable(scan) && !is_in_cold_storage(scan))
    return make_error(scan.error());
  suffix.warning = fmt::format("warning: the archive is {}, and may have later commits: {}\n",
                               is_damage(scan) ? "damaged" : "partly unreadable", scan.error().message);
  return suffix;
}

/// Returns the last epochs of the log that confirmed the last commits, or none if etcd's record cannot tell.
std::vector<EpochBoundary> evaluate_record(const RecoveryOptions& options, const StoredLog& log,
                                           Epoch archived_epoch, std::string& report) {
  const EpochRecord& record = options.record;
  if (record.log_id == LogId{}) {
    report +=
        "warning: etcd has no record of this log; if all nodes can start, `rwal etcd rebuild` loses "
        "nothing\n";
    return {};
  }
  if (record.log_id != log.identity.log_id) {
    if (const auto shared_lsn = find_shared_lsn(log.state, record.log_id)) {
      report += fmt::format(
          "warning: etcd has log_id={:016x}, but this node has log_id={:016x}; they share the commits "
          "through "
          "lsn={}, and no later commit of etcd's log is kept\n",
          record.log_id, log.identity.log_id, *shared_lsn);
      return {};
    }
    report += fmt::format(
        "lost: every commit that log_id={:016x} confirmed, at any lsn; etcd has that log, but this node has "
        "log_id={:016x}\n",
        record.log_id, log.identity.log_id);
    return {};
  }
  const Epoch active_epoch = std::max(log.committed_end.epoch, archived_epoch);
  const KnownEpochs known{record.log_id, std::max({log.end.epoch, active_epoch, options.probed_epoch}),
                          active_epoch};
  if (const auto problem = find_record_problem(MetadataReply{record}, known)) {
    report += fmt::format("warning: {}; if all nodes can start, `rwal etcd rebuild` loses nothing\n",
                          problem->description);
    return {};
  }
  if (!record.active) return {};
  const ActiveEpoch& active = *record.active;
  report += fmt::format("last members according to etcd: primary={} standbys={} in epoch={}\n",
                        active.primary.node, fmt::join(active.list_standby_names(), ","), active.epoch);
  if (!record.boundaries.empty()) return record.boundaries;
  // A record of release 0.1 has no boundaries. If no epoch lies between the node's and the active one, the
  // node's epoch ends where the active one starts.
  std::vector<EpochBoundary> boundaries;
  if (log.committed_end.epoch + 1 == active.epoch)
    boundaries.push_back({log.committed_end.epoch, log.committed_end.batch_index});
  boundaries.push_back({active.epoch, active.start_batch_index});
  return boundaries;
}

/// Divides the uncommitted batches. Those after `unverified_end` were replaced by a later epoch.
struct TailDivision {
  LogPosition verified_end;
  LogPosition unverified_end;
};

TailDivision divide_tail(const StoredLog& log, const std::vector<EpochBoundary>& recorded,
                         const ArchivedSuffix& archived) {
  // The log of the active epoch, or of a later candidate, has lost nothing to another epoch. But a record
  // from a backup omits later epochs, so it verifies nothing after the start of its last one.
  const bool has_last_epoch = !recorded.empty() && log.end.epoch >= recorded.back().epoch;
  TailDivision division{log.committed_end, log.committed_end};
  for (const LogPosition& end : log.uncommitted_ends) {
    const bool is_archived = end.batch_index <= archived.end.batch_index;
    if (has_last_epoch && !is_archived) {
      if (end.batch_index <= recorded.back().start_batch_index || end.lsn == division.verified_end.lsn)
        division.verified_end = end;
      division.unverified_end = end;
      continue;
    }
    const auto& boundaries = is_archived ? archived.boundaries : recorded;
    if (is_in_history(end, boundaries)) {
      division.verified_end = end;
    } else if (!boundaries.empty() && end.batch_index >= boundaries.front().start_batch_index) {
      break;
    }
    division.unverified_end = end;
  }
  return division;
}

std::string format_loss(const StoredLog& log, const TailDivision& tail, const LogState& kept,
                        Lsn archived_lsn) {
  std::string text = fmt::format("kept: lsn={} to lsn={}, ending at epoch={} batch_index={}\n",
                                 kept.trimmed.lsn + 1, kept.end.lsn, kept.end.epoch, kept.end.batch_index);
  const auto add_range = [&](std::string_view label, Lsn start, Lsn end, std::string_view cause) {
    if (start < end) text += fmt::format("{}: lsn={} to lsn={}, {}\n", label, start + 1, end, cause);
  };
  add_range("trimmed", log.state.trimmed.lsn, kept.trimmed.lsn, "which are recyclable");
  add_range("lost", kept.end.lsn, tail.verified_end.lsn, "which are not in this node's intact prefix");
  add_range("unverified", tail.verified_end.lsn, tail.unverified_end.lsn,
            "which may have been confirmed, unless a later epoch replaced them");
  add_range("discarded", tail.unverified_end.lsn, log.end.lsn,
            "which were never confirmed: a later epoch replaced them");
  text += fmt::format("may be lost: every commit after lsn={}, confirmed or not; their lsns will be reused\n",
                      kept.end.lsn);
  for (const Consumer& consumer : log.state.list_consumers()) {
    if (consumer.lsn > kept.end.lsn) {
      text += fmt::format("warning: consumer={:?} has applied lost commits, through lsn={}\n", consumer.name,
                          consumer.lsn);
    }
  }
  if (archived_lsn > kept.end.lsn)
    text += fmt::format("warning: the archive has lsn={}, so `rwal restore` would lose less\n", archived_lsn);
  return text;
}

}  // namespace

Result<RecoveryPlan> plan_recovery(const StoppedReplica& replica, const StoredLog& log,
                                   const RecoveryOptions& options) {
  RWAL_ASSIGN_OR_RETURN(const std::vector<SegmentDamage> damages, replica.find_damage(log));
  RWAL_ASSIGN_OR_RETURN(const ArchivedSuffix archived, read_archived_suffix(options.archive, log));
  RecoveryPlan plan{.report = format_damage(log, damages) + archived.warning};
  const TailDivision tail =
      divide_tail(log, evaluate_record(options, log, archived.end.epoch, plan.report), archived);
  const LogPosition& end = options.keeps_unverified ? tail.unverified_end : tail.verified_end;
  RWAL_ASSIGN_OR_RETURN(const StoredLog prefix, replica.read_log(end.batch_index));
  RWAL_ASSIGN_OR_RETURN(plan.state, select_recovered_state(prefix, damages, options.archive != nullptr));
  plan.has_unverified_commits =
      tail.verified_end.lsn < tail.unverified_end.lsn && plan.state.end.lsn >= tail.verified_end.lsn;
  if (options.archive != nullptr) {
    RWAL_ASSIGN_OR_RETURN(
        TrimCheck check, check_recovery_trim(*options.archive, replica, prefix, damages, plan.state.trimmed));
    plan.report += check.report;
    plan.uploads = std::move(check.uploads);
  }
  plan.report += format_loss(log, tail, plan.state, archived.end.lsn);
  return plan;
}

}  // namespace rwal
