#include "simulation/many_logs.h"

#include "simulation/catalog_logs.h"
#include "simulation/fault_injector.h"
#include "simulation/liveness.h"

namespace rwal::simulation {
namespace {

/// A primary keeps its timer while it excludes a node from archiving.
constexpr Duration kMaxArchivePenalty = 240s;

Scenario draw_many_log_scenario(uint64_t seed) {
  Random random(~(seed + read_seed_offset()));
  Scenario scenario = draw_scenario(random);
  scenario.initial_format_version = kMaxFormatVersion;
  scenario.volume_options = {.node_budget = 32 * kMiB,
                             .extent_bytes = random.draw_element<uint64_t>({16, 32, 128}) * kKiB,
                             .journal_bytes = random.draw_element<uint64_t>({256, 1024}) * kKiB,
                             .min_direct_bytes = random.draw_element<uint64_t>({0, 4, 16, 16}) * kKiB};
  // These nodes have too few replicas for progress ticks and held batches otherwise.
  if (random.draw_bool(0.5)) {
    scenario.node_options.replicas_per_progress_tick = 1;
    scenario.node_options.many_active_replica_count = 0;
  }
  return scenario;
}

void add_log(Cluster& cluster) {
  World& world = cluster.world;
  const uint64_t log_budget = world.random.draw_element<uint64_t>({2, 2, 4}) * kMiB;
  // Some logs have no client, so they meet the faults while they are idle.
  SimulatedLog& log = create_catalog_log(world, draw_replicas(world), log_budget);
  if (world.logs.size() == 2 || world.random.draw_bool(0.75)) cluster.add_clients(log);
}

void require_idle_logs(Cluster& cluster) {
  // Its replicas keep their timers while they report that problem.
  if (cluster.world.scenario.has_archive && !cluster.world.scenario.node_without_archive.empty()) return;
  for (LogClients& clients : cluster.catalog_clients) clients.set_enabled(false);
  // A replica watches a slow disk until it recovers.
  for (NodeHost& host : cluster.hosts)
    host.get_disk().set_flush_latency(cluster.world.scenario.flush_latency);
  // An archive penalty lasts minutes. The initial log would become too long to reread within a timeout.
  const TimePoint load_end_time = cluster.world.get_time() + 10s;
  cluster.wait_until(
      "idle: a replica keeps its timer",
      [&] {
        if (cluster.world.get_time() >= load_end_time) {
          for (WriterClient& writer : cluster.writers) writer.set_load_enabled(false);
        }
        return std::ranges::all_of(cluster.hosts, &NodeHost::are_catalog_replicas_idle);
      },
      kMaxArchivePenalty);
  for (WriterClient& writer : cluster.writers) writer.set_load_enabled(true);
  cluster.world.count_event("catalog_log.idle");
  for (LogClients& clients : cluster.catalog_clients) clients.set_enabled(true);
}

void run_many_log_phases(World& world) {
  prepare_world(world);
  world.network.enable_backoff();
  Cluster cluster(world);
  for (uint64_t count = world.random.draw_integer(2, 6); count > 0; --count) add_log(cluster);
  FaultInjector injector(cluster);
  // A log is also created during the faults.
  world.scheduler.run_for(world.random.draw_duration(500ms, 3s));
  add_log(cluster);
  world.scheduler.run_for(world.random.draw_duration(1s, 3s));
  injector.heal();
  require_progress(cluster);
  require_convergence(cluster);
  require_idle_logs(cluster);

  // No event of its own tells an idle log about this fault.
  NodeHost& host = cluster.hosts[world.random.draw_index(cluster.hosts.size())];
  host.cut_power(world.random.draw_duration(1ms, 2s));
  require_progress(cluster);
  require_convergence(cluster);
}

Scenario draw_move_scenario(uint64_t seed) {
  Scenario scenario = draw_many_log_scenario(seed);
  Random random(seed + read_seed_offset());
  scenario.racks.clear();
  scenario.node_options.nodes.clear();
  const uint64_t node_count = random.draw_integer(4, 6);
  add_nodes(scenario, node_count, random.draw_integer(3, node_count));
  scenario.replacement_delay = random.draw_element<Duration>({1s, 2s, 600s});
  if (random.draw_bool(0.5)) scenario.catch_up_rate = random.draw_integer(kMiB, 16 * kMiB);
  return scenario;
}

void toggle_random_drain(Cluster& cluster) {
  World& world = cluster.world;
  const std::string node = cluster.hosts[world.random.draw_index(cluster.hosts.size())].get_node();
  // A drain is refused if no other node can take a replica.
  std::ignore = change_catalog(world, [&](Catalog& catalog) {
    for (auto& [name, entry] : catalog.nodes) {
      if (world.random.draw_bool(0.5)) entry.state = NodeState::kActive;
    }
    return set_node_state(catalog, node, NodeState::kDraining, {UINT64_MAX});
  });
}

void require_finished_moves(Cluster& cluster) {
  // A spare with a slow disk never catches up under load.
  for (LogClients& clients : cluster.catalog_clients) clients.writer.set_load_enabled(false);
  cluster.wait_until("moves: a replica does not arrive, or remains on its source", [&] {
    return cluster.world.catalog->tombstones.empty() &&
           std::ranges::all_of(cluster.world.logs, [&](const SimulatedLog& log) {
             return (log.is_deleted || !log.entry.move) &&
                    std::ranges::all_of(cluster.hosts, [&](const NodeHost& host) {
                      return log.has_replica(host.get_node()) == (host.get_status(log).log_id != LogId{});
                    });
           });
  });
}

void run_move_phases(World& world) {
  prepare_world(world);
  world.network.enable_backoff();
  Cluster cluster(world);
  for (uint64_t count = world.random.draw_integer(2, 4); count > 0; --count) add_log(cluster);
  FaultInjector injector(cluster);
  const SimulatedLog* temporary_log = nullptr;
  for (uint64_t count = world.random.draw_integer(4, 12); count > 0; --count) {
    world.scheduler.run_for(world.random.draw_duration(20ms, 1500ms));
    toggle_random_drain(cluster);
    // One log without clients at a time is created, may move, and is deleted.
    if (count % 2 == 0) continue;
    if (const SimulatedLog* log = std::exchange(temporary_log, nullptr)) {
      require(change_catalog(world,
                             [&](Catalog& catalog) {
                               return delete_log(catalog, log->entry.log_name, log->entry.log_id);
                             })
                  .has_value(),
              "log_name={} cannot be deleted", log->entry.log_name);
    } else {
      temporary_log = &create_catalog_log(world, draw_replicas(world), 2 * kMiB);
    }
  }
  injector.heal();
  require_progress(cluster);
  require_finished_moves(cluster);
  require_convergence(cluster);
}

}  // namespace

SimulationResult run_move_simulation(uint64_t seed, TraceSink trace_sink) {
  return run_world(seed, std::move(trace_sink), draw_move_scenario(seed), run_move_phases);
}

std::vector<std::string> list_missing_move_events(const Counters& counters) {
  if (counters.contains("catalog_log.replica_deleted")) return {};
  return {"catalog_log.replica_deleted"};
}

SimulationResult run_many_log_simulation(uint64_t seed, TraceSink trace_sink) {
  return run_world(seed, std::move(trace_sink), draw_many_log_scenario(seed), run_many_log_phases);
}

std::vector<std::string> list_missing_many_log_events(const Counters& counters) {
  std::vector<std::string> names{
      "catalog_log.epoch_changed", "catalog_log.idle",         "catalog_log.idle_tick",
      "fault.empty_disk",          "fault.old_disk",           "fault.sigterm",
      "fault.total_power_loss",    "volume.failure",           "volume.read",
      "volume.torn_flush",         "catalog_log.progress_tick"};
  std::erase_if(names, [&](const std::string& name) { return counters.contains(name); });
  return names;
}

}  // namespace rwal::simulation
