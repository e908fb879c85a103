#pragma once

#include "simulation/cluster.h"
#include "simulation/simulation.h"

namespace rwal::simulation {

/// Like `run_simulation`, with several catalog logs beside the initial log. They share the nodes, with their
/// volumes, sockets and health, and each has its own clients and checkers. At the end, the logs become idle.
SimulationResult run_many_log_simulation(uint64_t seed, TraceSink trace_sink = {});

/// Returns the events that a set of seeds must reach but that `counters` lacks.
std::vector<std::string> list_missing_many_log_events(const Counters& counters);

}  // namespace rwal::simulation
