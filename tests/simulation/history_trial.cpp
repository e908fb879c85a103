#include "simulation/history_trial.h"

#include <algorithm>
#include <array>

#include "archive/format/supersession_mark.h"
#include "recovery/node_survey.h"
#include "recovery/recovery_plan.h"
#include "simulation/liveness.h"

namespace rwal::simulation {
namespace {

NodeHost& get_primary(Cluster& cluster) {
  return cluster.get_host(cluster.world.etcd.get_record().active.value_or(ActiveEpoch{}).primary.node);
}

void restart_all_nodes(Cluster& cluster) {
  for (NodeHost& host : cluster.hosts) host.cut_power(cluster.world.random.draw_duration(1ms, 100ms));
}

bool are_all_stopped(const Cluster& cluster) {
  return std::all_of(cluster.hosts.begin(), cluster.hosts.end(),
                     [](const NodeHost& host) { return host.get_status().role == Role::kStopped; });
}

/// The log checker fails meanwhile if a node stops.
void require_problem(Cluster& cluster, std::string_view kind) {
  const TimePoint deadline = cluster.world.get_time() + 15s;
  for (const NodeHost& host : cluster.hosts) {
    while (std::ranges::count(host.get_status().problems, kind, &Problem::kind) == 0) {
      require(cluster.world.get_time() < deadline, "problem: node={} does not report kind={}",
              host.get_node(), kind);
      cluster.world.scheduler.run_for(100ms);
    }
  }
}

/// Repeats `rwal etcd rebuild`, with random nodes unreachable, until it succeeds.
void rebuild_record(Cluster& cluster, const EpochRecord& current) {
  cluster.wait_until("rebuild: the command keeps failing", [&] {
    std::vector<NodeProbe> probes;
    for (const NodeHost& host : cluster.hosts) {
      NodeProbe& probe = probes.emplace_back(NodeProbe{{host.get_node()}, host.get_status()});
      if (probe.status->log_id == LogId{} || cluster.world.random.draw_bool(0.3))
        probe.status = make_error(Error{});
      cluster.world.scheduler.run_for(cluster.world.random.draw_duration(100us, 20ms));
    }
    const auto record = rebuild_epoch_record(current, probes);
    if (!record || *record == current) return false;
    cluster.world.etcd.overwrite_record(*record);
    return true;
  });
}

bool require_failover(Cluster& cluster) {
  get_primary(cluster).cut_power(cluster.world.random.draw_duration(1ms, 500ms));
  require_progress(cluster);
  require_convergence(cluster);
  return true;
}

bool fill_etcd(Cluster& cluster) {
  cluster.world.etcd.set_read_only(true);
  require_problem(cluster, "etcd_full");
  cluster.world.etcd.set_read_only(false);
  return require_failover(cluster);
}

/// The record is lost at any step of an epoch change.
bool lose_record(Cluster& cluster) {
  World& world = cluster.world;
  get_primary(cluster).kill_process(world.random.draw_duration(1ms, 500ms));
  world.scheduler.run_for(world.random.draw_duration(1ms, 200ms));
  world.etcd.delete_record();
  if (world.random.draw_bool(0.5)) restart_all_nodes(cluster);
  if (world.random.draw_bool(0.5)) require_problem(cluster, "etcd_record_lost");
  rebuild_record(cluster, {});
  return require_failover(cluster);
}

bool restore_old_record(Cluster& cluster) {
  World& world = cluster.world;
  const EpochRecord backup = world.etcd.get_record();
  require_failover(cluster);
  // That failover may only have completed an epoch change that the backup had reserved.
  if (world.etcd.get_record().reserved_epoch == backup.reserved_epoch) require_failover(cluster);
  for (const NodeHost& host : cluster.hosts) {
    cluster.wait_until("progress: a node stays in the old epoch", [&] {
      return host.get_status().last_stored_epoch.value_or(ActiveEpoch{}).epoch > backup.reserved_epoch;
    });
  }
  world.etcd.overwrite_record(backup);
  // A switchover makes a member read the record for an epoch change.
  cluster.operator_client.request_switchover(
      cluster.hosts[world.random.draw_index(cluster.hosts.size())].get_node());
  require_problem(cluster, "etcd_record_stale");
  if (world.random.draw_bool(0.5)) {
    world.log_checker.allow_stops();
    restart_all_nodes(cluster);
  }
  rebuild_record(cluster, backup);
  return require_failover(cluster);
}

bool supersede_paused_nodes(Cluster& cluster) {
  World& world = cluster.world;
  const Duration pause = world.random.draw_duration(1ms, 1s);
  for (NodeHost& host : cluster.hosts) host.pause_process(pause);
  EpochRecord record = world.etcd.get_record();
  record.supersessions.push_back({record.log_id, record.log_id + 1});
  if (world.random.draw_bool(0.5)) record.log_id = record.log_id + 1;
  world.etcd.overwrite_record(record);
  world.log_checker.allow_stops();
  world.scheduler.run_for(pause + 2s);
  require(are_all_stopped(cluster), "supersession: a node runs 2 s after it has resumed");
  return true;
}

bool mark_archive(Cluster& cluster) {
  World& world = cluster.world;
  // The mark assumes that every node can read the archive.
  if (!world.scenario.has_archive || !world.scenario.node_without_archive.empty()) return false;
  // A node that started during an outage rightly stops if its first successful read finds the mark.
  world.scheduler.run_for(2s);
  const LogId log_id = world.scenario.node_options.log_id;
  require(write_supersession_mark(world.object_store, log_id, {Supersession{log_id, log_id + 1}}).has_value(),
          "archive: writing the mark failed");
  world.log_checker.allow_stops();  // A pending disk fault can still restart a node.
  std::map<std::string, size_t> process_counts;
  for (const NodeHost& host : cluster.hosts) process_counts[host.get_node()] = host.get_process_count();
  require_problem(cluster, "log_superseded");
  for (const NodeHost& host : cluster.hosts) {
    require(host.get_process_count() != process_counts.at(host.get_node()) ||
                host.get_status().role != Role::kStopped,
            "stop_rule: node={} stops without a restart", host.get_node());
  }
  NodeHost& primary = get_primary(cluster);
  primary.cut_power(world.random.draw_duration(1ms, 500ms));
  cluster.wait_until("supersession: a node does not start beside a continuous member", [&] {
    const NodeStatus status = primary.get_status();
    // Only a node that completes its start before its first read of the mark needs another restart.
    if (primary.has_started_before_mark_read()) {
      require(status.role == Role::kStopped, "supersession: node={} ignores a mark that preceded its start",
              primary.get_node());
      primary.kill_process(1ms);
    }
    return status.role != Role::kStopped && status.role != Role::kStarting &&
           std::ranges::count(status.problems, "log_superseded", &Problem::kind) > 0;
  });
  require_progress(cluster);
  require_convergence(cluster);
  restart_all_nodes(cluster);
  world.scheduler.run_for(1500ms);
  require(are_all_stopped(cluster), "supersession: a node starts without a continuous member");
  require(write_supersession_mark(world.object_store, log_id, {}).has_value(),
          "archive: writing the mark failed");
  require_progress(cluster);
  return true;
}

/// To etcd, the same directories at other addresses are copies until `rwal node add` assigns those addresses.
bool change_addresses(Cluster& cluster) {
  World& world = cluster.world;
  EpochRecord record = world.etcd.get_record();
  world.etcd.overwrite_record(record);  // The new revision fails any swap in transit.
  world.log_checker.allow_stops();
  for (NodeHost& host : cluster.hosts) host.set_address_suffix(":2");
  restart_all_nodes(cluster);
  world.scheduler.run_for(2s);
  require(world.etcd.get_record() == record, "copy: a member at another address changes the record");
  for (const NodeHost& host : cluster.hosts)
    record.assigned_addresses[host.get_node()] = host.get_node() + ":2";
  world.etcd.overwrite_record(record);
  require_progress(cluster);
  return true;
}

/// Plans `rwal recover` on every node, at any time after a partition of the primary.
bool plan_recoveries(Cluster& cluster) {
  World& world = cluster.world;
  const size_t primary_index = get_primary(cluster).get_index();
  for (const NodeHost& host : cluster.hosts) {
    world.network.block_link(primary_index, host.get_index(), 3s);
    world.network.block_link(host.get_index(), primary_index, 3s);
  }
  world.scheduler.run_for(world.random.draw_duration(100ms, 2s));
  for (NodeHost& host : cluster.hosts) {
    host.cut_power(1s);
    FileSystem& files = host.get_disk().get_files();
    const StoredLog log = read_stored_log(files).value();
    ObjectStore* archive = world.scenario.has_archive ? &world.object_store : nullptr;
    const bool keeps_unverified = log.end.epoch >= world.etcd.get_record().get_active_epoch();
    const auto plan =
        plan_recovery(DirectoryReplica(files), log, {world.etcd.get_record(), archive, keeps_unverified});
    require(plan.has_value(), "recover: node={} has no plan: {}", host.get_node(),
            plan ? "" : plan.error().message);
    const LogPosition end = plan->state.end;
    const LogPosition end_without_record =
        plan_recovery(DirectoryReplica(files), log, {{}, archive}).value().state.end;
    require(world.log_checker.agrees_with_committed_log(end) &&
                world.log_checker.agrees_with_committed_log(end_without_record),
            "recover: node={} keeps a batch that a later epoch replaced", host.get_node());
    for (const LogPosition& position : log.uncommitted_ends) {
      require(
          position.batch_index <= end.batch_index || !world.log_checker.agrees_with_committed_log(position),
          "recover: node={} discards batch_index={}, which no epoch replaced", host.get_node(),
          position.batch_index);
    }
    if (end != log.end) world.count_event("recover.replaced_tail");
  }
  return true;
}

constexpr auto kHistoryTrials = std::to_array<HistoryTrial>({
    {"history.etcd_full", fill_etcd},
    {"history.record_lost", lose_record},
    {"history.record_stale", restore_old_record},
    {"history.superseded", supersede_paused_nodes},
    {"history.archive_mark", mark_archive},
    {"history.other_addresses", change_addresses},
    {"history.recover", plan_recoveries},
});

}  // namespace

std::span<const HistoryTrial> list_history_trials() { return kHistoryTrials; }

}  // namespace rwal::simulation
