#pragma once

#include "client/runtime/admin_cluster.h"
#include "platform/shared_query.h"
#include "recovery/node_survey.h"

namespace rwal {

/// Asks nodes whether they run a catalog log. Concurrent calls share their requests. Thread-safe.
class ReplicaProber {
 public:
  /// With an empty `log_name` it covers all logs, which needs a certificate for the whole cluster. A node of
  /// `assumed_stopped` is not asked again once it has been silent.
  ReplicaProber(AdminCluster cluster, std::string log_name, std::vector<std::string> assumed_stopped)
      : cluster_(std::move(cluster)),
        log_name_(std::move(log_name)),
        assumed_stopped_(std::move(assumed_stopped)) {}

  /// A status has only `node`, `log_id` and `role`, which is kStopped if the node answers that `log_id` is
  /// durably stopped or absent. Each node first reads the catalog.
  std::vector<NodeProbe> probe_replicas(LogId log_id, const std::vector<NodeAddress>& targets);

 private:
  struct Answer {
    Result<RunningReplicas> replicas;
    bool refuses_connections = false;
  };

  struct Target {
    SharedQuery<Answer> query;
    std::optional<Answer> final_answer;  ///< Only for the execution of `query`.
  };

  NodeProbe probe_replica(LogId log_id, const NodeAddress& node);
  Answer query_node(const NodeAddress& node, Target& target);

  AdminCluster cluster_;
  const std::string log_name_;
  const std::vector<std::string> assumed_stopped_;
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Target> targets_;  ///< By node and address.
};

}  // namespace rwal
