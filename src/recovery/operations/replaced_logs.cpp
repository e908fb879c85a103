#include "recovery/operations/replaced_logs.h"

namespace rwal {

Result<void> ReplacedLogs::add_last_successor(const OldLog& log) {
  RWAL_ASSIGN_OR_RETURN(const auto successors, log.open_unmarked_successors());
  for (const OldLog& successor : successors) {
    RWAL_ASSIGN_OR_RETURN(const LogState state, successor.load_last_archived_state());
    // A new mark replaces the link to the next successor, so that one is marked first.
    logs_.emplace_front(successor, state);
  }
  return {};
}

Result<void> ReplacedLogs::check_stopped(const std::optional<TlsOptions>& tls,
                                         const std::vector<std::string>& assumed_stopped) const {
  std::set<std::string> nodes;
  for (const auto& [log, state] : logs_) nodes.merge(log.list_nodes(state));
  if (!logs_.empty()) RWAL_RETURN_IF_ERROR(validate_assumed_nodes(assumed_stopped, nodes));
  for (const auto& [log, state] : logs_)
    RWAL_RETURN_IF_ERROR(log.check_stopped(state, tls, /*probes_configured_nodes=*/false, assumed_stopped));
  return {};
}

Result<void> ReplacedLogs::check_unchanged() const {
  for (const auto& [log, state] : logs_) RWAL_RETURN_IF_ERROR(log.check_unchanged());
  return {};
}

Result<void> ReplacedLogs::check_still_stopped(const std::optional<TlsOptions>& tls,
                                               const std::vector<std::string>& assumed_stopped) const {
  for (const auto& [log, earlier_state] : logs_) {
    RWAL_ASSIGN_OR_RETURN(const OldLog later, log.reopen());
    if (const auto epoch =
            later.check_stopped(earlier_state, tls, /*probes_configured_nodes=*/false, assumed_stopped);
        !epoch)
      return make_marked_log_error(epoch.error());
    // A log that is still unfinished has no objects, and those of its parent may be unreadable.
    if (!log.is_unfinished() || later.is_unfinished()) continue;
    RWAL_ASSIGN_OR_RETURN(const LogState state, later.load_last_archived_state());
    if (!state.history.empty() && state.history.back().start.log_id == log.get_log_id()) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "an overlapping command has created log_id={:016x}, which has archived through lsn={}",
          log.get_log_id(), state.end.lsn);
    }
  }
  return {};
}

Result<void> ReplacedLogs::mark_superseded(LogId successor_log_id) {
  RWAL_RETURN_IF_ERROR(check_unchanged());
  for (auto& [log, state] : logs_)
    RWAL_RETURN_IF_ERROR(log.mark_superseded(successor_log_id, state.end.batch_index));
  return {};
}

tl::unexpected<Error> make_marked_log_error(const Error& cause) {
  return make_error(
      cause.code,
      "{}\nThat log was stopped when this command started, and is now marked as superseded. Stop its "
      "nodes and repeat the command, or run `rwal reinstate` with its configuration to keep it.",
      cause.message);
}

}  // namespace rwal
