#pragma once

#include "simulation/simulation.h"

namespace rwal::simulation {

/// Like `run_simulation`, with two engines of several instances among the clients.
SimulationResult run_engine_simulation(uint64_t seed, TraceSink trace_sink = {});

/// Returns the events of engines that a set of seeds must reach but that `counters` lacks.
std::vector<std::string> list_missing_engine_events(const Counters& counters);

}  // namespace rwal::simulation
