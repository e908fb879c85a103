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

Result<void> ReplacedLogs::mark_superseded(LogId successor_log_id) {
  for (auto& [log, state] : logs_)
    RWAL_RETURN_IF_ERROR(log.mark_superseded(successor_log_id, state.end.batch_index));
  return {};
}

}  // namespace rwal
