#include "simulation/stop_trial.h"

#include <algorithm>
#include <array>

#include "simulation/describe.h"

namespace rwal::simulation {
namespace {

using Hosts = std::vector<NodeHost*>;

Hosts list_hosts(Cluster& cluster, bool selects_members) {
  const ActiveEpoch active = cluster.world.etcd.get_record().active.value_or(ActiveEpoch{});
  Hosts hosts;
  for (NodeHost& host : cluster.hosts) {
    if ((active.find_member(host.get_node()) != nullptr) == selects_members) hosts.push_back(&host);
  }
  return hosts;
}

Hosts replace_member_disks(Cluster& cluster, void (SimulatedDisk::*replace)()) {
  // The new revision fails any activation in transit, which could make a node with an intact disk a member.
  cluster.world.etcd.overwrite_record(cluster.world.etcd.get_record());
  Hosts members = list_hosts(cluster, /*selects_members=*/true);
  for (NodeHost* member : members) {
    member->cut_power(cluster.world.random.draw_duration(1ms, 100ms));
    (member->get_disk().*replace)();
  }
  return members;
}

Hosts erase_members(Cluster& cluster) { return replace_member_disks(cluster, &SimulatedDisk::erase_files); }

/// Waits until every node has flushed a commit that no node holds yet.
void wait_for_new_commit(Cluster& cluster) {
  Lsn end_lsn;
  for (const NodeHost& host : cluster.hosts) {
    end_lsn = std::max(end_lsn, cluster.world.log_checker.get_submitted_end(host.get_node()).lsn);
  }
  for (const NodeHost& host : cluster.hosts) {
    cluster.wait_until("progress: a node receives no commit",
                       [&] { return host.get_status().durable_lsn > end_lsn; });
  }
}

/// Only a spare can tell that the members' logs, which are from the active epoch, lack commits.
Hosts roll_back_members(Cluster& cluster) {
  const EpochRecord record = cluster.world.etcd.get_record();
  if (list_hosts(cluster, /*selects_members=*/false).empty()) return {};
  for (NodeHost& host : cluster.hosts) host.get_disk().save_image();
  // The second commit's batch records on the spare's disk that the first one is committed.
  wait_for_new_commit(cluster);
  wait_for_new_commit(cluster);
  if (cluster.world.etcd.get_record() != record) return {};
  return replace_member_disks(cluster, &SimulatedDisk::restore_image);
}

/// Without the spares, the members start an epoch that lacks commits. A spare must not truncate its copy.
Hosts roll_back_members_without_spares(Cluster& cluster) {
  World& world = cluster.world;
  const Hosts members = roll_back_members(cluster);
  if (members.empty()) return {};
  const std::optional<ActiveEpoch> old_epoch = world.etcd.get_record().active;
  world.log_checker.accept_lost_commits();
  for (WriterClient& writer : cluster.writers) writer.terminate();
  cluster.consumer.terminate();
  cluster.operator_client.terminate();
  Hosts spares = list_hosts(cluster, /*selects_members=*/false);
  for (NodeHost* spare : spares) {
    spare->cut_power(1h);
    // A heartbeat in transit would stop a member instead, as in `roll_back_members`.
    for (const NodeHost* member : members)
      world.network.block_link(spare->get_index(), member->get_index(), 1h);
  }
  // A start includes a read of the archive, whose latency is random.
  for (const NodeHost* member : members) {
    cluster.wait_until("progress: a member does not start",
                       [&] { return member->get_status().role != Role::kStarting; });
  }
  world.scheduler.run_for(2s);
  require(world.etcd.get_record().active != old_epoch, "progress: the members activate no epoch");
  world.network.heal();
  for (NodeHost* spare : spares) spare->heal();
  return spares;
}

Hosts restart_with_record(Cluster& cluster, const EpochRecord& record) {
  cluster.world.etcd.overwrite_record(record);
  Hosts hosts;
  for (NodeHost& host : cluster.hosts) {
    host.cut_power(cluster.world.random.draw_duration(1ms, 100ms));
    hosts.push_back(&host);
  }
  return hosts;
}

Hosts roll_back_etcd(Cluster& cluster) {
  return restart_with_record(cluster, {.log_id = cluster.world.etcd.get_record().log_id});
}

Hosts replace_log_id(Cluster& cluster) {
  EpochRecord record = cluster.world.etcd.get_record();
  record.log_id = record.log_id + 1;
  return restart_with_record(cluster, record);
}

constexpr auto kStopTrials = std::to_array<StopTrial>({
    {"stop.log_before_epoch_start", erase_members, "before start_batch_index"},
    {"stop.committed_batch_missing", roll_back_members, "is committed"},
    {"stop.committed_batch_truncation", roll_back_members_without_spares, "lacks committed"},
    {"stop.epoch_above_reserved", roll_back_etcd, "etcd has reserved_epoch"},
    {"stop.other_log_id", replace_log_id, "etcd has log_id"},
});

}  // namespace

std::span<const StopTrial> list_stop_trials() { return kStopTrials; }

void run_stop_trial(Cluster& cluster, const StopTrial& trial) {
  World& world = cluster.world;
  world.trace("starting {}", trial.event_name);
  const Hosts hosts = trial.inject(cluster);
  if (hosts.empty()) return;
  for (const NodeHost* host : hosts) world.log_checker.expect_stop(host->get_node());
  NodeStatus status;
  cluster.wait_until(fmt::format("stop_rule: no node stops after {}", trial.event_name), [&] {
    return std::any_of(hosts.begin(), hosts.end(), [&](const NodeHost* host) {
      status = host->get_status();
      return status.role == Role::kStopped;
    });
  });
  const std::string description = describe(status);
  require(description.find(trial.expected_reason) != std::string::npos,
          "stop_rule: {} has another reason: {}", trial.event_name, description);
  // The remaining nodes get the time for their own attempts.
  world.scheduler.run_for(1500ms);
  world.count_event(trial.event_name);
}

}  // namespace rwal::simulation
