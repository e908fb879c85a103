#include "simulation/lasting_fault_trial.h"

#include <algorithm>
#include <array>

#include "simulation/faults.h"
#include "simulation/liveness.h"

namespace rwal::simulation {
namespace {

using Target = const FaultTarget&;

void isolate_host(Target target) {
  for (size_t index = 0; index < target.world.network.get_host_count(); ++index) {
    target.world.network.block_link(target.host.get_index(), index, target.duration);
    target.world.network.block_link(index, target.host.get_index(), target.duration);
  }
}

constexpr auto kLastingFaults = std::to_array<Fault>({
    {"power_loss", [](Target target) { target.host.cut_power(target.duration); }},
    {"pause", [](Target target) { target.host.pause_process(target.duration); }},
    {"disk_stall", [](Target target) { target.host.get_disk().stall_for(target.duration); }},
    {"partition", isolate_host},
});

bool has_node_with(const Cluster& cluster, const std::function<bool(const NodeStatus&)>& predicate) {
  return std::ranges::any_of(cluster.hosts,
                             [&](const NodeHost& host) { return predicate(host.get_status()); });
}

}  // namespace

void run_lasting_fault_trial(Cluster& cluster) {
  World& world = cluster.world;
  // A failure or a crash that an earlier fault has scheduled would be a second fault.
  for (NodeHost& host : cluster.hosts) host.get_disk().get_files().fail_after(UINT64_MAX);
  world.scheduler.run_for(world.random.draw_duration(1s, 3s));
  if (!has_node_with(cluster, [](const NodeStatus& status) {
        return status.role == Role::kPrimary && status.can_fail_over;
      })) {
    return;
  }
  NodeHost& host = cluster.hosts[world.random.draw_index(cluster.hosts.size())];
  // An object counts as archived when a second node has verified it, so a missing `archive_url` can be
  // a second fault.
  const size_t archiver_count = std::ranges::count_if(cluster.hosts, [&](const NodeHost& other) {
    return &other != &host && other.get_node() != world.scenario.node_without_archive;
  });
  if (world.scenario.has_archive && archiver_count < 2) return;
  const Fault& fault = kLastingFaults.at(world.random.draw_index(kLastingFaults.size()));
  world.trace("lasting {} on {}", fault.event_name, host.get_node());
  fault.inject({cluster, world, host, 3600s});
  // The first confirmations can precede the effect of the fault.
  for (int round = 0; round < 2; ++round) {
    world.scheduler.run_for(1s);
    require_progress(cluster);
  }
  const Lsn lsn = world.history.get_commit_lsn();
  cluster.wait_until("lasting_fault: the reader does not advance",
                     [&] { return cluster.consumer.get_read_lsn() >= lsn; });
  if (world.scenario.has_archive) {
    cluster.wait_until("lasting_fault: the archive does not advance", [&] {
      return has_node_with(cluster, [&](const NodeStatus& status) { return status.archived_lsn >= lsn; });
    });
  }
  world.count_event("lasting_fault.survived");
}

}  // namespace rwal::simulation
