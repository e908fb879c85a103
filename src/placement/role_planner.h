#pragma once

#include "placement/catalog.h"
#include "placement/cluster_load.h"

namespace rwal {

inline constexpr size_t kMaxRoleChangesPerNode = 48;

/// Returns the sum of `LogLoad::estimate_work` for each node, weighted by its preferred roles.
std::map<std::string, double> estimate_node_work(const Catalog& catalog, const ClusterLoad& load);

/// Makes each congested node the preferred spare of some of its busiest logs, which copies nothing. No other
/// node gets as much work as the congested one keeps. Its busiest log stays, because that would take the
/// congestion along.
void plan_roles(Catalog& catalog, const ClusterLoad& load, const std::set<std::string>& unreachable_nodes);

}  // namespace rwal
