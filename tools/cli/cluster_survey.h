#pragma once

#include "cli/cluster_options.h"
#include "cli/command.h"
#include "client/runtime/admin_cluster.h"

namespace rwal {

struct SurveyedNode {
  NodeAddress identity;
  std::string rack;
  bool is_draining = false;
  Result<NodeSummary> summary;
};

struct SurveyedLog {
  LogLocation location;
  std::map<std::string, ReplicaSummary> replicas;  ///< By node, for those that have answered.
  /// Of the primary or, without one, of the most advanced replica.
  ReplicaSummary summary;
  std::string primary;  ///< Empty unless the primary of the last epoch has answered in that role.
};

/// The catalog, and the answers of all nodes.
struct ClusterSurvey {
  uint64_t catalog_generation = 0;
  std::vector<SurveyedNode> nodes;
  std::vector<SurveyedLog> logs;  ///< Ordered by name.
};

/// Uses the connections that nodes reserve for operators.
Result<Cluster> connect_operator_cluster(const ConnectionOptions& connection);

/// Sends `request` to any node, and prints `confirmation` if it succeeds.
Result<ExitStatus> request_catalog_change(const ConnectionOptions& connection, const RequestBody& request,
                                          std::string_view confirmation);

/// Asks the nodes concurrently. One that is silent for `timeout` counts as unreachable.
Result<ClusterSurvey> survey_cluster(AdminCluster& admin, const GetNodeSummary& request, Duration timeout);

}  // namespace rwal
