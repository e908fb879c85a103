#include "recovery/node_survey.h"

#include <algorithm>

#include "replica/log/record_check.h"

namespace rwal {
namespace {

/// A candidate may have reserved epochs that no node reports. An epoch must never be reserved twice.
constexpr uint64_t kSkippedEpochCount = 1000;

/// What the answering nodes know together.
struct SurveySummary {
  KnownEpochs known;
  std::optional<ActiveEpoch> last_epoch;
  std::vector<NodeAddress> addresses;  ///< As each node has configured its own.
  std::vector<std::string> failures;
};

Result<SurveySummary> summarize_probes(std::span<const NodeProbe> probes) {
  SurveySummary summary;
  KnownEpochs& known = summary.known;
  std::optional<ActiveEpoch>& last = summary.last_epoch;
  for (const NodeProbe& probe : probes) {
    if (!probe.status) {
      summary.failures.push_back(fmt::format("node={}: {}", probe.target.node, probe.status.error().message));
      continue;
    }
    const NodeStatus& status = *probe.status;
    if (known.log_id == LogId{}) known.log_id = status.log_id;
    if (status.log_id != known.log_id || status.node != probe.target.node) {
      return make_error(ErrorCode::kLogMismatch,
                        "address={} has node={} log_id={:016x}, expected node={} log_id={:016x}",
                        probe.target.address, status.node, status.log_id, probe.target.node, known.log_id);
    }
    std::ranges::copy_if(status.nodes, std::back_inserter(summary.addresses),
                         [&](const NodeAddress& entry) { return entry.node == status.node; });
    // Of two reports of one epoch, the one with incarnations takes precedence.
    if (status.last_stored_epoch && (!last || status.last_stored_epoch->epoch > last->epoch))
      last = status.last_stored_epoch;
    if (status.active && (!last || status.active->epoch >= last->epoch)) last = status.active;
    if (status.active) known.active_epoch = std::max(known.active_epoch, status.active->epoch);
    known.reserved_epoch = std::max({known.reserved_epoch, status.fence_epoch, last ? last->epoch : Epoch{}});
  }
  return summary;
}

/// A node that started under a valid record, and is not fenced above `epoch`, has joined no later epoch. A
/// node that restarted afterwards may have lost its disk.
bool is_witness(const NodeProbe& probe, Epoch epoch) {
  return probe.status && probe.status->role != Role::kStarting && probe.status->role != Role::kStopped &&
         probe.status->fence_epoch <= epoch;
}

/// A later epoch would have fenced the primary or the standby of `epoch`.
bool has_unfenced_members(std::span<const NodeProbe> probes, Epoch epoch) {
  return std::ranges::count_if(probes, [&](const NodeProbe& probe) {
           return probe.status && probe.status->fence_epoch == epoch &&
                  (probe.status->role == Role::kPrimary || probe.status->role == Role::kStandby);
         }) >= 2;
}

bool reports_stale_record(const NodeProbe& probe) {
  return probe.status && std::ranges::count(probe.status->problems, "etcd_record_stale", &Problem::kind) > 0;
}

/// Adds the removals that the primary of `epoch` reports, or without it, those that any node reports.
EpochRecord add_reported_removals(EpochRecord record, std::span<const NodeProbe> probes, Epoch epoch) {
  const auto is_primary = [&](const NodeProbe& probe) {
    return probe.status && probe.status->role == Role::kPrimary && probe.status->fence_epoch == epoch;
  };
  const bool has_primary = std::ranges::any_of(probes, is_primary);
  for (const NodeProbe& probe : probes) {
    if (!probe.status || (has_primary && !is_primary(probe))) continue;
    for (const std::string& node : probe.status->removed_nodes) {
      if (std::ranges::count(record.removed_nodes, node) == 0) record.removed_nodes.push_back(node);
    }
  }
  return record;
}

}  // namespace

Result<void> check_old_nodes_stopped(LogId log_id, const std::set<std::string>& members,
                                     std::span<const NodeProbe> probes,
                                     std::span<const std::string> assumed_stopped) {
  std::map<std::string, std::string> unknown_states;
  for (const std::string& member : members) unknown_states[member] = "its address is not recorded";
  for (const NodeProbe& probe : probes) unknown_states.erase(probe.target.node);
  for (const auto& [target, status, refuses_connections] : probes) {
    if (status && status->log_id == log_id && status->role != Role::kStopped) {
      return make_error(ErrorCode::kAlreadyExists,
                        "node={} is running at address={} with log_id={:016x}; stop all nodes first",
                        status->node, target.address, log_id);
    }
    if (!status && !refuses_connections) unknown_states[target.node] = status.error().message;
  }
  for (const std::string& node : assumed_stopped) unknown_states.erase(node);
  // One spare cannot confirm commits. Two could be a pair that a stale record does not name.
  const auto is_spare = [&](const auto& entry) { return !members.contains(entry.first); };
  if (std::ranges::count_if(unknown_states, is_spare) == 1) std::erase_if(unknown_states, is_spare);
  if (unknown_states.empty()) return {};

  std::string causes;
  std::string options;
  for (const auto& [node, cause] : unknown_states) {
    causes += fmt::format("node={} may still be running: {}\n", node, cause);
    options += " --assume-stopped " + node;
  }
  return make_error(
      ErrorCode::kUnavailable,
      "{}A paused or partitioned pair continues to confirm commits. Stop these nodes or power off "
      "their machines; if they then give no answer, pass{}",
      causes, options);
}

Result<EpochRecord> rebuild_epoch_record(const EpochRecord& current, std::span<const NodeProbe> probes) {
  RWAL_ASSIGN_OR_RETURN(const SurveySummary summary, summarize_probes(probes));
  const LogId log_id = summary.known.log_id;
  const bool is_mark_cancelled =
      is_record_outdated(current, summary.known) && std::ranges::any_of(probes, [&](const NodeProbe& probe) {
        return is_witness(probe, summary.known.reserved_epoch) && reports_stale_record(probe);
      });
  if (const Supersession* supersession = current.find_supersession(log_id);
      supersession != nullptr && !is_mark_cancelled)
    return make_error(convert_to_error(describe_supersession("etcd", *supersession)));
  if (log_id != LogId{} && current.log_id != log_id && current.active) {
    return make_error(
        ErrorCode::kLogMismatch,
        "etcd has an active log with log_id={:016x}, but the nodes have log_id={:016x}; if that "
        "record is obsolete, delete its key with `etcdctl del` and repeat this command",
        current.log_id, log_id);
  }
  const Epoch last_epoch = summary.last_epoch.value_or(ActiveEpoch{}).epoch;
  // A restarted node knows only from its log that the last epoch was activated.
  const bool lacks_activation =
      current.get_active_epoch() < last_epoch && std::ranges::any_of(probes, reports_stale_record);
  const bool is_uncontradicted =
      log_id != LogId{} && !lacks_activation && !find_record_problem(MetadataReply{current}, summary.known);
  if (is_uncontradicted && has_unfenced_members(probes, last_epoch))
    return add_reported_removals(current, probes, last_epoch);

  // An activated epoch has two members, and at most one of them has lost its disk.
  const auto witness_count =
      std::ranges::count_if(probes, [&](const NodeProbe& probe) { return is_witness(probe, last_epoch); });
  if (!summary.failures.empty() && (witness_count == 0 || witness_count + 1 < std::ssize(probes))) {
    return make_error(ErrorCode::kUnavailable,
                      "a node that does not answer may have a later epoch; start it, or run `rwal recover` "
                      "if it is lost: {}",
                      fmt::join(summary.failures, "; "));
  }
  if (is_uncontradicted) return add_reported_removals(current, probes, last_epoch);
  EpochRecord record = current.log_id == log_id ? current : EpochRecord{log_id};
  std::erase_if(record.supersessions, [&](const Supersession& entry) { return entry.log_id == log_id; });
  record.reserved_epoch = std::max(record.reserved_epoch, summary.known.reserved_epoch) + kSkippedEpochCount;
  if (summary.last_epoch) set_active_epoch(record, *summary.last_epoch, summary.addresses, {});
  return add_reported_removals(std::move(record), probes, last_epoch);
}

}  // namespace rwal
