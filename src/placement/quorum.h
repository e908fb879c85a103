#pragma once

#include <functional>

#include "placement/catalog.h"

namespace rwal {

/// Returns true if the nodes that `is_included` accepts are a *quorum* of the active nodes: more than half,
/// where each rack has the same weight, or exactly half with the first node. Any two quorums have a node in
/// common, and the loss of one rack of three leaves a quorum, whatever their sizes.
bool is_quorum(const std::map<std::string, CatalogNode>& nodes,
               const std::function<bool(const std::string&)>& is_included);

}  // namespace rwal
