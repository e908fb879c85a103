#pragma once

#include <string>
#include <vector>

#include "simulation/scenario.h"

namespace rwal::simulation {

struct World;

/// Connects the checkers and initializes the archive. Call it before the `Cluster` is created.
void prepare_world(World& world);

struct World;

/// Passes each change of etcd's record to the log checker, and counts `epoch.changed`.
void observe_swaps(World& world);

struct SimulationResult {
  std::string violation;  ///< Empty if every check passed.
  Counters counters;
};

/// Runs a cluster under load and faults, heals the faults, and requires progress and convergence. The run
/// depends only on `seed`. If the process aborts or crashes during it, `seed` is written to standard error.
SimulationResult run_simulation(uint64_t seed, TraceSink trace_sink = {});

/// Calls `run` with the world of `seed`, and reports a violation or a crash as `run_simulation` does.
SimulationResult run_world(uint64_t seed, TraceSink trace_sink, const std::optional<Scenario>& scenario,
                           const std::function<void(World&)>& run);

/// Returns the faults, recoveries and stop rules that a set of seeds must reach but that `counters` lacks.
std::vector<std::string> list_missing_events(const Counters& counters);

}  // namespace rwal::simulation
