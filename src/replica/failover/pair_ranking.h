#pragma once

#include <functional>

#include "replica/failover/cluster_view.h"

namespace rwal {

/// Selects among the pairs of connected nodes in different racks.
struct PairQuery {
  /// Null for any node. The standby then is a spare.
  const NodeView* primary = nullptr;
  /// Applies to both nodes, except to `primary` and to an active primary that keeps its role.
  MemberRequirement requirement = MemberRequirement::kRunning;
  std::function<bool(NodePair)> accepts_pair{};  ///< May be empty.
};

/// Returns the pair that is expected to confirm commits soonest and fastest.
std::optional<NodePair> select_pair(const ClusterView& view, const ReplicaOptions& options,
                                    const PairQuery& query);

}  // namespace rwal
