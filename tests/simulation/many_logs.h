#pragma once

#include "simulation/cluster.h"
#include "simulation/simulation.h"

namespace rwal::simulation {

/// Like `run_simulation`, with several catalog logs beside the initial log. They share the nodes, with their
/// volumes, sockets and health, and each has its own clients and checkers. At the end, the logs become idle.
SimulationResult run_many_log_simulation(uint64_t seed, TraceSink trace_sink = {});

/// Returns the events that a set of seeds must reach but that `counters` lacks.
std::vector<std::string> list_missing_many_log_events(const Counters& counters);

/// Like `run_many_log_simulation` on 4 to 6 nodes, whose controller moves replicas during the faults: an
/// operator drains and resumes nodes, and a short outage exceeds `replacement_delay`.
SimulationResult run_move_simulation(uint64_t seed, TraceSink trace_sink = {});
std::vector<std::string> list_missing_move_events(const Counters& counters);

}  // namespace rwal::simulation
