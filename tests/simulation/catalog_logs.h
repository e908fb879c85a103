#pragma once

#include "placement/catalog_changes.h"
#include "simulation/world.h"

namespace rwal::simulation {

/// Creates a log on `replicas`, as `rwal log create` does. Each node learns of it after a random delay.
SimulatedLog& create_catalog_log(World& world, std::vector<std::string> replicas, uint64_t log_budget);

/// Applies `change` atomically. An error leaves the catalog as it is.
Result<void> change_catalog(World& world, const CatalogChange& change);

/// Returns up to three random nodes, of which the first two are in different racks.
std::vector<std::string> draw_replicas(World& world);

}  // namespace rwal::simulation
