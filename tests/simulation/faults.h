#pragma once

#include <span>

#include "simulation/cluster.h"

namespace rwal::simulation {

struct FaultTarget {
  Cluster& cluster;
  World& world;
  NodeHost& host;
  Duration duration;
};

struct Fault {
  const char* event_name;
  void (*inject)(const FaultTarget& target);
  bool loses_copy = false;
};

std::span<const Fault> list_faults();
/// Restarts all nodes, the target with the log that it had before its last truncation.
const Fault& get_reverted_truncation_fault();

}  // namespace rwal::simulation
