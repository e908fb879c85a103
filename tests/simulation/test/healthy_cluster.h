#pragma once

#include <cstdlib>

#include "simulation/cluster.h"
#include "simulation/simulation.h"
#include "simulation/steady_writer.h"

namespace rwal::simulation {

/// A cluster with one node per rack under a steady load, which can fail over. RWAL_TRACE prints its events.
struct HealthyCluster {
  HealthyCluster(uint64_t seed, Duration commit_interval, size_t node_count = 3, uint64_t record_bytes = 500,
                 uint64_t log_budget = 8 * kMiB)
      : HealthyCluster(seed, create_scenario(node_count, log_budget), commit_interval, record_bytes) {}

  HealthyCluster(uint64_t seed, const Scenario& scenario, Duration commit_interval,
                 uint64_t record_bytes = 500)
      : world(seed, create_trace_sink(), scenario), writer(world, commit_interval, record_bytes) {
    observe_swaps(world);
    cluster.wait_until("health: the log cannot fail over", [&] { return get_status().can_fail_over; });
    world.scheduler.run_for(2s);
  }

  static TraceSink create_trace_sink() {
    if (secure_getenv("RWAL_TRACE") == nullptr) return {};
    return [](std::string_view line) { fmt::print("{}\n", line); };
  }

  static Scenario create_scenario(size_t node_count, uint64_t log_budget) {
    Scenario scenario{.node_options = {.log_id = LogId{1},
                                       .log_budget = log_budget,
                                       .max_commit_bytes = 8 * kKiB,
                                       .max_cache_bytes = 256 * kKiB},
                      .segment_bytes = log_budget / 16,
                      .network_latency = 100us,
                      .flush_latency = 300us,
                      .etcd_latency = 1ms};
    add_nodes(scenario, node_count, /*rack_count=*/node_count);
    return scenario;
  }

  /// Returns the host that has `role` in the highest epoch, or any host if none has it.
  NodeHost& get_host(Role role) {
    return *std::ranges::max_element(cluster.hosts, {}, [&](const NodeHost& host) {
      const NodeStatus status = host.get_status();
      return std::pair(status.role == role, status.fence_epoch);
    });
  }
  NodeStatus get_status() { return get_host(Role::kPrimary).get_status(); }

  bool has_problem(std::string_view kind) {
    return std::ranges::any_of(cluster.hosts, [&](const NodeHost& host) {
      return std::ranges::count(host.get_status().problems, kind, &Problem::kind) > 0;
    });
  }

  /// Returns true if a commit that is submitted from now on is confirmed within `timeout`.
  bool wait_for_confirmation(Duration timeout) {
    const TimePoint start_time = world.get_time();
    world.scheduler.run_for(timeout);
    return writer.get_progress_time() > start_time;
  }

  World world;
  Cluster cluster{world};
  SteadyWriter writer;
};

}  // namespace rwal::simulation
