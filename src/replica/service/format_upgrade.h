#pragma once

#include "replica/failover/peer_table.h"

namespace rwal {

/// The newest `format_version` of each node's release. It is absent if the node is unreachable.
using FormatSupport = std::map<std::string, std::optional<uint32_t>>;

/// Includes `own_node`. A removed node counts only while it is still connected.
FormatSupport list_format_support(const std::string& own_node, const PeerTable& peers, const LogState& state);

/// Selects the highest version that all nodes support, but never one below `current_version`. Fails with
/// kUnavailable if the result depends on an unreachable node.
Result<FormatUpgraded> plan_format_upgrade(uint32_t current_version, const FormatSupport& support);

/// Appends a problem for each node whose release cannot store the log.
void add_format_problems(uint32_t current_version, const FormatSupport& support,
                         std::vector<Problem>& problems);

}  // namespace rwal
