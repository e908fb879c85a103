#include "replica/service/cluster_reporter.h"

#include <algorithm>

#include "replica/failover/cluster_problems.h"

namespace rwal {

void ClusterReporter::add_status(NodeStatus& status) const {
  status.role = epoch_change_.get_role();
  status.fence_epoch = replicator_.get_fence();
  status.active = membership_.active;
  status.nodes = peers_.list_addresses();
  status.suspicion_timeout = peers_.get_suspicion_timeout();
  status.is_synchronized = replicator_.is_synchronized();
  status.last_stored_epoch = replicator_.find_last_stored_epoch();
}

void ClusterReporter::add_failover_status(NodeStatus& status) const {
  const ClusterView view = publisher_.create_view();
  const std::optional<Problem> failover_problem = find_failover_problem(view);
  const bool is_catalog_log = options_.shares_connections;
  const bool are_swaps_held = is_catalog_log && std::ranges::any_of(status.problems, holds_catalog_swaps);
  status.can_fail_over = !failover_problem && !are_swaps_held;
  if (failover_problem && replicator_.find_shipper()->has_standby_stream())
    status.problems.push_back(*failover_problem);
  append_link_problems(view, status.problems);
  append_stall_problems(view, status.problems);
}

void ClusterReporter::add_follower_status(NodeStatus& status) const {
  if (const Peer* leader = replicator_.find_leader()) {
    status.lag_bytes = subtract_saturating(leader->state.log.end.offset, log_.get_durable_end().offset);
  } else if (replicator_.is_running()) {
    add_missing_primary_problem(status);
  }
  if (status.role == Role::kStopped) {
    Problem& cause = status.problems.emplace_back(replicator_.get_stop_cause());
    cause.description.insert(0, "stopped: ");
  }
}

void ClusterReporter::add_peer_problems(std::vector<Problem>& problems) const {
  append_duplicate_problems(options_, peers_, problems);
  // The leader reports the differences of its followers.
  if (replicator_.find_leader() == nullptr) append_setting_problems(options_, peers_, problems);
}

void ClusterReporter::add_missing_primary_problem(NodeStatus& status) const {
  const ClusterView view = publisher_.create_view();
  if (view.rank_candidates(options_).empty() && membership_.active) {
    const ActiveEpoch& active = *membership_.active;
    status.problems.push_back(
        {fmt::format("no primary: waiting for the members of epoch={}, primary={} and standbys={}; a "
                     "restarted member "
                     "cannot continue alone",
                     active.epoch, active.primary.node, fmt::join(active.list_standby_names(), ",")),
         "start or reconnect them; if one is lost permanently, run `rwal recover`", "no_primary"});
  } else if (!select_pair(view, options_, {&view.get_self()})) {
    status.problems.push_back(
        {fmt::format("no primary: no standby is reachable outside rack={}", options_.rack),
         "start or reconnect a node in another rack", "no_primary"});
  } else {
    status.problems.push_back({"no primary: an epoch change is pending",
                               "if this lasts, check etcd and the node logs", "no_primary"});
  }
}

}  // namespace rwal
