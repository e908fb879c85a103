#include "recovery/operations/replaced_logs.h"

#include <algorithm>

namespace rwal {

Result<void> ReplacedLogs::add_archived_log(const OldLog& log) {
  if (has_log(log.get_log_id())) return {};
  RWAL_ASSIGN_OR_RETURN(const LogState state, log.load_last_archived_state());
  logs_.emplace_front(log, state);
  return {};
}

Result<void> ReplacedLogs::add_last_successor(const OldLog& log) {
  RWAL_ASSIGN_OR_RETURN(const auto successors, log.open_unmarked_successors());
  // A new mark replaces the link to the next successor, so that one is marked first.
  for (const OldLog& successor : successors) RWAL_RETURN_IF_ERROR(add_archived_log(successor));
  return {};
}

bool ReplacedLogs::has_log(LogId log_id) const {
  return std::ranges::any_of(logs_, [&](const auto& entry) { return entry.first.get_log_id() == log_id; });
}

Result<Epoch> ReplacedLogs::check_stopped(const ReplacedLogs* other) const {
  auto logs = logs_;
  if (other != nullptr) std::ranges::copy(other->logs_, std::back_inserter(logs));
  std::set<std::string> nodes;
  for (const auto& [log, state] : logs) nodes.merge(log.list_nodes(state));
  if (!logs.empty() && policy_.validates_assumed_nodes)
    RWAL_RETURN_IF_ERROR(validate_assumed_nodes(policy_.assumed_stopped, nodes));
  Epoch last_epoch;
  for (const auto& [log, state] : logs) {
    RWAL_ASSIGN_OR_RETURN(const Epoch probed_epoch, log.check_stopped(state, policy_));
    last_epoch = std::max(last_epoch, probed_epoch);
  }
  return last_epoch;
}

Result<void> ReplacedLogs::check_unchanged() const {
  for (const auto& [log, state] : logs_) RWAL_RETURN_IF_ERROR(log.check_unchanged());
  return {};
}

Result<void> ReplacedLogs::check_still_stopped() const {
  for (const auto& [log, earlier_state] : logs_) {
    RWAL_ASSIGN_OR_RETURN(const OldLog later, log.reopen());
    if (const auto epoch = later.check_stopped(earlier_state, policy_); !epoch)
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

Result<void> ReplacedLogs::end_logs(LogId successor_log_id) {
  RWAL_RETURN_IF_ERROR(check_unchanged());
  for (auto& [log, state] : logs_)
    RWAL_RETURN_IF_ERROR(log.mark_superseded(successor_log_id, state.archived.batch_index));
  return check_still_stopped();
}

tl::unexpected<Error> make_marked_log_error(const Error& cause) {
  return make_error(
      cause.code,
      "{}\nThat log was stopped when this command started, and is now marked as superseded. Stop its "
      "nodes and repeat the command, or run `rwal reinstate` with its configuration to keep it.",
      cause.message);
}

}  // namespace rwal
