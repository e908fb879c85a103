#include "recovery/operations/branch_creation.h"

#include "archive/format/completion_mark.h"
#include "archive/format/supersession_mark.h"
#include "recovery/forced_recovery.h"

namespace rwal {
namespace {

Result<void> end_old_logs(Branch& branch) {
  RWAL_RETURN_IF_ERROR(branch.sources.check_unchanged());
  RWAL_RETURN_IF_ERROR(branch.successors.end_logs(branch.record.log_id));
  RWAL_RETURN_IF_ERROR(branch.sources.end_logs(branch.record.log_id));
  const Result<void> result = branch.check_plan ? branch.check_plan() : Result<void>();
  return result ? result : make_marked_log_error(result.error());
}

/// Fails if an overlapping command has taken the branch for a failed attempt, or has marked the old record.
Result<void> commit_branch(LogHost& host, ObjectStore* archive, const Branch& branch) {
  const LogId log_id = branch.record.log_id;
  RWAL_ASSIGN_OR_RETURN(const auto supersession,
                        archive != nullptr ? read_supersession(*archive, log_id) : std::nullopt);
  if (supersession) {
    return make_error(ErrorCode::kAlreadyExists,
                      "an overlapping restore or recovery with log_id={:016x} has replaced this one",
                      supersession->successor_log_id);
  }
  RWAL_ASSIGN_OR_RETURN(const MetadataReply current,
                        read_unchanged_record(host, branch.initial_record.record));
  const LogId old_id = current.record.log_id;
  const Supersession* mark = current.record.find_supersession(old_id);
  if ((branch.sources.has_log(old_id) || branch.successors.has_log(old_id)) &&
      (mark == nullptr || mark->successor_log_id != log_id)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "an overlapping command has changed the mark of log_id={:016x}, so no log was created",
                      old_id);
  }
  return host.commit_record(current, branch.record);
}

Result<void> write_and_commit_branch(LogHost& host, ObjectStore* archive, Branch& branch) {
  RWAL_RETURN_IF_ERROR(end_old_logs(branch));
  if (archive != nullptr) {
    RWAL_RETURN_IF_ERROR(
        write_archive_marker(*archive, {.log_id = branch.record.log_id,
                                        .parent = branch.parent,
                                        .log_name = host.get_config().log_name,
                                        .needs_completion = true,
                                        .addresses = list_configured_addresses(host.get_config()),
                                        .shared_lsn = branch.last_lsn}));
  }
  RWAL_RETURN_IF_ERROR(branch.write_store());
  return commit_branch(host, archive, branch);
}

/// If an overlapping command has created its log instead of `branch`, withdraws the marks that name the
/// latter as a successor. They would keep that log from starting.
Result<void> withdraw_overtaken_branch(LogHost& host, ObjectStore& archive, const Branch& branch) {
  const LogId log_id = branch.record.log_id;
  RWAL_ASSIGN_OR_RETURN(const MetadataReply current, host.get_etcd().read_record());
  const LogId created_id = current.record.log_id;
  if (created_id == log_id || created_id == branch.initial_record.record.log_id) return {};
  RWAL_ASSIGN_OR_RETURN(const ArchiveMarker created, read_archive_marker(archive, created_id));
  if (!created.parent || created.parent->log_id != branch.parent.log_id) return {};
  RWAL_ASSIGN_OR_RETURN(const auto supersession, read_supersession(archive, created_id));
  if (supersession && supersession->successor_log_id == log_id)
    RWAL_RETURN_IF_ERROR(write_supersession_mark(archive, created_id, {}));
  RWAL_ASSIGN_OR_RETURN(auto mark, read_supersession_mark(archive, branch.parent.log_id));
  if (mark && mark->supersession && mark->supersession->successor_log_id == log_id) {
    mark->supersession->successor_log_id = created_id;
    RWAL_RETURN_IF_ERROR(write_supersession_mark(archive, branch.parent.log_id, *mark));
  }
  return host.discard_store();
}

}  // namespace

Result<ContinuedLog> create_branch(LogHost& host, ObjectStore* archive, Branch branch) {
  if (Result<void> committed = write_and_commit_branch(host, archive, branch); !committed) {
    // After a failure of this step, the other log does not start, and its command must be repeated.
    if (archive != nullptr) std::ignore = withdraw_overtaken_branch(host, *archive, branch);
    return make_error(std::move(committed.error()));
  }
  if (archive != nullptr) RWAL_RETURN_IF_ERROR(write_completion_mark(*archive, branch.record.log_id));
  RWAL_RETURN_IF_ERROR(host.finish_store());
  return ContinuedLog{branch.record.log_id, branch.last_lsn + 1};
}

EpochRecord create_branch_record(const NodeConfig& node, const LogState& state, Epoch reserved_epoch) {
  return {.log_id = generate_log_id(),
          .reserved_epoch = reserved_epoch,
          .active = create_single_member_epoch(node.name, state),
          .member_addresses = {{node.name, node.address}}};
}

Result<MetadataReply> read_unchanged_record(LogHost& host, const EpochRecord& initial) {
  RWAL_ASSIGN_OR_RETURN(MetadataReply current, read_record_if_present(host.get_etcd()));
  if (current.record.log_id == initial.log_id && current.record.active == initial.active) return current;
  return make_error(
      ErrorCode::kAlreadyExists,
      "etcd already has log_name={} with log_id={:016x}, which has been created or has run since "
      "this command started",
      host.get_config().log_name, current.record.log_id);
}

}  // namespace rwal
