#pragma once

#include "simulation/cluster.h"

namespace rwal::simulation {

/// Requires that the archive returns every trimmed commit, except after an override or an expiry of it.
void check_recycled_history(Cluster& cluster);

}  // namespace rwal::simulation
