#include "replica/service/state_publisher.h"

#include <tuple>

namespace rwal {
namespace {

/// Returns the fields that peers act on at once.
auto get_urgent_fields(const Heartbeat& heartbeat) {
  return std::tuple(heartbeat.role, heartbeat.fence_epoch,
                    heartbeat.active ? heartbeat.active->epoch : Epoch{}, heartbeat.has_leader,
                    heartbeat.is_synchronized, heartbeat.is_shutting_down, heartbeat.handover.has_value(),
                    heartbeat.reachable_nodes.size(), heartbeat.disk.is_stalled, heartbeat.relayed_spares,
                    heartbeat.role == Role::kPrimary && heartbeat.is_tail_stale);
}

}  // namespace

void StatePublisher::handle_tick() {
  is_heartbeat_due_ = true;
  broadcaster_.handle_tick();
  blocking_problem_.clear();
  for (const Problem& problem : problems_.list_problems()) {
    if (problem.prevents_failover) blocking_problem_ = problem.kind;
  }
}

void StatePublisher::publish_changes() {
  if (epoch_change_.get_role() != Role::kStarting) publish_heartbeat();
  broadcaster_.publish_topology(create_topology());
}

void StatePublisher::publish_heartbeat() {
  const bool is_due = std::exchange(is_heartbeat_due_, false);
  if (!peers_.needs_periodic_heartbeats())
    return peers_.publish_report(create_report(), /*includes_progress=*/is_due);
  Heartbeat heartbeat = create_heartbeat();
  if (!is_due && get_urgent_fields(heartbeat) == get_urgent_fields(sent_heartbeat_)) return;
  peers_.broadcast_heartbeat(heartbeat);
  sent_heartbeat_ = std::move(heartbeat);
}

ClusterView StatePublisher::create_view() const {
  return {{options_.get_self(), options_.rack, create_heartbeat()}, peers_, log_.get_state()};
}

Heartbeat StatePublisher::create_heartbeat() const {
  Heartbeat heartbeat = create_report();
  const bool has_space = heartbeat.disk.has_space;
  heartbeat.disk = disk_.get_health();
  heartbeat.disk.has_space = has_space;
  heartbeat.network = links_.get_health();
  heartbeat.unix_time = clock_.get_unix_time();
  return heartbeat;
}

Heartbeat StatePublisher::create_report() const {
  Heartbeat heartbeat{.role = epoch_change_.get_role(),
                      .fence_epoch = replicator_.get_fence(),
                      .active = membership_.active,
                      .log = log_.get_report(),
                      .is_synchronized = replicator_.is_synchronized(),
                      .is_shutting_down = policy_.is_shutting_down(),
                      .has_leader = replicator_.find_leader() != nullptr,
                      .reachable_nodes = peers_.list_reachable_nodes(),
                      .handover = policy_.get_handover(),
                      .blocking_problem = blocking_problem_,
                      .relayed_spares = policy_.list_relayed_spares()};
  const StorageState& storage = log_.get_storage();
  heartbeat.disk.has_space =
      !storage.is_file_system_full && retention_.has_space_for(SpaceClass::kRelease, storage.free_bytes);
  heartbeat.accepts_commits =
      !heartbeat.disk.has_space && retention_.has_space_for(SpaceClass::kCommit, storage.free_bytes);
  heartbeat.accepts_reports = options_.sends_reports;
  heartbeat.timeout_counts = epoch_change_.get_timeout_counts();
  archiver_.fill_heartbeat(heartbeat);
  heartbeat.is_tail_stale = !replicator_.is_tail_current();
  return heartbeat;
}

Topology StatePublisher::create_topology() const {
  const bool is_successor = membership_.active && replicator_.get_role() == Role::kCandidate;
  // The log_id of a node that is not running may be one that `rwal recover` has replaced.
  return {.log_id = replicator_.is_running() ? options_.log_id : LogId{},
          .node = options_.node,
          .role = epoch_change_.get_role(),
          .is_synchronized = replicator_.is_tail_current(),
          .is_checkpoint_requested = retention_.is_checkpoint_requested(),
          .epoch = membership_.get_active_epoch(),
          .primary = membership_.active ? membership_.active->primary.node : "",
          .nodes = peers_.list_addresses(),
          .max_commit_bytes = options_.max_commit_bytes,
          .log_name = options_.log_name,
          .stopped_log_id = replicator_.get_role() == Role::kStopped ? options_.log_id : LogId{},
          .is_unforked = replicator_.is_synchronized() && log_.get_state().lineage.branches.empty(),
          .min_result_index = log_.get_state().requests.get_min_result_index(),
          .lagging_consumers = retention_.list_lagging_consumers(),
          .requires_position_log_id = options_.requires_position_log_id,
          .next_address = epoch_change_.get_next_address(),
          .candidate_epoch = is_successor ? replicator_.get_fence() : Epoch{}};
}

}  // namespace rwal
