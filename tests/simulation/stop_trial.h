#pragma once

#include <span>

#include "simulation/cluster.h"

namespace rwal::simulation {

/// A fault that exceeds the design's assumptions, for one of the rules that stop a node.
struct StopTrial {
  const char* event_name;
  /// Returns the nodes of which at least one must stop. Returns none if the cluster has no such node.
  std::vector<NodeHost*> (*inject)(Cluster& cluster);
  const char* expected_reason;  ///< A part of the problem in the stopped node's status.
};

std::span<const StopTrial> list_stop_trials();

/// Checks that a node stops and keeps its data, and that nothing more is committed. `cluster` must be
/// healthy.
void run_stop_trial(Cluster& cluster, const StopTrial& trial);

}  // namespace rwal::simulation
