#include "recovery/restore_directory.h"

#include "recovery/forced_recovery.h"

namespace rwal {
namespace {

constexpr std::string_view kAttemptPrefix = "restore-";

std::string format_attempt_name(LogId log_id) { return fmt::format("{}{:016x}", kAttemptPrefix, log_id); }

Result<std::set<LogId>> read_attempt_names(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const auto names, files.list_files());
  std::set<LogId> log_ids;
  for (const std::string& name : names) {
    if (!name.starts_with(kAttemptPrefix)) continue;
    if (const auto log_id = parse_log_id(name.substr(kAttemptPrefix.size()))) log_ids.insert(*log_id);
  }
  return log_ids;
}

}  // namespace

Result<std::set<LogId>> list_restore_attempts(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(auto log_ids, read_attempt_names(files));
  RWAL_ASSIGN_OR_RETURN(const auto identity, read_identity(files));
  if (!identity) return log_ids;
  if (log_ids.contains(identity->log_id)) {
    RWAL_ASSIGN_OR_RETURN(const StoredLog log, read_stored_log(files));
    if (!log.has_own_epoch()) return log_ids;
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "it holds log_id={:016x}; move its files identity, snapshot-* and segment-* away first",
                    identity->log_id);
}

Result<void> write_restored_log(FileSystem& files, LogId log_id, uint64_t log_budget,
                                const RestorePoint& point) {
  RWAL_RETURN_IF_ERROR(files.open_file(format_attempt_name(log_id)));
  RWAL_RETURN_IF_ERROR(remove_log_files(files));
  RWAL_RETURN_IF_ERROR(
      execute_offline_command(files, log_id, log_budget, SaveSnapshot{create_snapshot(point.state)}));
  if (point.partial_batch)
    RWAL_RETURN_IF_ERROR(
        execute_offline_command(files, log_id, log_budget, AppendBatch{*point.partial_batch}));
  RWAL_ASSIGN_OR_RETURN(const StoredLog log, read_stored_log(files));
  if (log.end.lsn == point.get_last_lsn()) return {};
  return make_error(ErrorCode::kCorruption,
                    "the restored directory ends at lsn={}, expected lsn={}; repeat this command",
                    log.end.lsn, point.get_last_lsn());
}

Result<void> remove_restore_attempts(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(auto log_ids, read_attempt_names(files));
  RWAL_ASSIGN_OR_RETURN(const auto identity, read_identity(files));
  // The command can be repeated while the file of the last attempt exists.
  const LogId last_id = identity.value_or(StoreIdentity{}).log_id;
  log_ids.erase(last_id);
  for (const LogId log_id : log_ids) RWAL_RETURN_IF_ERROR(files.remove_file(format_attempt_name(log_id)));
  return files.remove_file(format_attempt_name(last_id));
}

}  // namespace rwal
