#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/node_status.h"
#include "rwal/client.h"

namespace rwal {

struct NodeReport {
  NodeAddress identity;
  Result<NodeStatus> status;
};

/// The answers of all nodes, combined.
struct ClusterStatus {
  std::vector<NodeReport> nodes;  ///< Empty if no node answered.
  /// The status of the primary or, without one, of the most advanced node that answered.
  NodeStatus log;
  Epoch epoch;          ///< The latest active epoch that a node knows.
  std::string primary;  ///< Empty unless the primary of `epoch` answered in that role.
  std::vector<std::string> standbys;
  std::vector<Problem> problems;
  std::optional<Error> connect_error;  ///< Set if no node answered.

  /// Returns true if most nodes have recently measured no silence of over 30 ms. The others follow their
  /// suspicion, so the failure of a node delays no commit by over 250 ms.
  [[nodiscard]] bool is_failover_fast() const {
    const auto fast_count = std::ranges::count_if(nodes, [](const NodeReport& node) {
      const Duration timeout = node.status ? node.status->suspicion_timeout : Duration{};
      return timeout > Duration{} && timeout <= std::chrono::milliseconds(90);
    });
    return 2 * fast_count > std::ssize(nodes);
  }
};

class AdminClient;

/// Also queries the nodes that only another synchronized node knows, such as one that joined through it.
std::vector<NodeReport> query_nodes(AdminClient& admin, Duration timeout);

/// Discovers the nodes and queries them in parallel. Each step takes at most `timeout`.
/// Fails only if `options` is invalid.
Result<ClusterStatus> query_cluster_status(const ClientOptions& options, Duration timeout);

}  // namespace rwal
