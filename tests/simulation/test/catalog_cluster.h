#pragma once

#include "simulation/catalog_logs.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {

/// Nodes in three racks that run the controller, without faults. RWAL_TRACE prints their events.
struct CatalogCluster {
  CatalogCluster(size_t node_count, Duration replacement_delay)
      : CatalogCluster(create_scenario(node_count, replacement_delay)) {}
  explicit CatalogCluster(const Scenario& scenario)
      : world(1, HealthyCluster::create_trace_sink(), scenario) {
    prepare_world(world);
    cluster.emplace(world);
    cluster->consumer.set_enabled(false);
    cluster->operator_client.set_enabled(false);
    cluster->time_client.set_enabled(false);
  }

  static Scenario create_scenario(size_t node_count, Duration replacement_delay) {
    Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/0, /*log_budget=*/8 * kMiB);
    add_nodes(scenario, node_count, /*rack_count=*/3);
    scenario.volume_options = {.node_budget = 32 * kMiB, .extent_bytes = 32 * kKiB, .journal_bytes = kMiB};
    scenario.replacement_delay = replacement_delay;
    return scenario;
  }

  /// Returns the status of the primary of the highest epoch.
  NodeStatus get_status(const SimulatedLog& log) {
    NodeStatus result;
    for (const NodeHost& host : cluster->hosts) {
      NodeStatus status = host.get_status(log);
      if (status.role == Role::kPrimary && status.fence_epoch > result.fence_epoch)
        result = std::move(status);
    }
    return result;
  }

  SimulatedLog& create_log(std::vector<std::string> replicas) {
    SimulatedLog& log = create_catalog_log(world, std::move(replicas), 2 * kMiB);
    cluster->wait_until("the new log cannot fail over", [&] { return get_status(log).can_fail_over; });
    return log;
  }

  /// Blocks the links between `nodes` and all other nodes.
  void partition_nodes(const std::set<std::string>& nodes, Duration duration) {
    for (const NodeHost& sender : cluster->hosts) {
      for (const NodeHost& receiver : cluster->hosts) {
        if (nodes.contains(sender.get_node()) != nodes.contains(receiver.get_node()))
          world.network.block_link(sender.get_index(), receiver.get_index(), duration);
      }
    }
  }

  World world;
  std::optional<Cluster> cluster;
};

}  // namespace rwal::simulation
