#include "recovery/operations/replica_prober.h"

#include <algorithm>

#include "recovery/operations/node_probe.h"

namespace rwal {
namespace {

/// Exceeds the time for which the node waits for etcd.
constexpr Duration kReplicaProbeTimeout = std::chrono::seconds(8);

}  // namespace

std::vector<NodeProbe> ReplicaProber::probe_replicas(LogId log_id, const std::vector<NodeAddress>& targets) {
  return run_probes(targets, std::bind_front(&ReplicaProber::probe_replica, this, log_id));
}

NodeProbe ReplicaProber::probe_replica(LogId log_id, const NodeAddress& node) {
  std::unique_lock lock(mutex_);
  Target& target = targets_[{node.node, node.address}];
  lock.unlock();
  const std::shared_ptr<const Answer> answer =
      target.query.run_query([&] { return query_node(node, target); });
  if (!answer->replicas) return {node, make_error(answer->replicas.error()), answer->refuses_connections};
  const bool is_running = std::ranges::binary_search(answer->replicas->log_ids, log_id);
  return {
      node,
      NodeStatus{.node = node.node, .log_id = log_id, .role = is_running ? Role::kStarting : Role::kStopped}};
}

ReplicaProber::Answer ReplicaProber::query_node(const NodeAddress& node, Target& target) {
  if (target.final_answer) return *target.final_answer;
  if (refuses_connections(node.address))
    return {make_error(ErrorCode::kUnavailable, "address={} refuses connections", node.address), true};
  Answer answer{extract_response<RunningReplicas>(
      cluster_.call_node(node.address, ListRunningReplicas{log_name_}, kReplicaProbeTimeout))};
  if (!answer.replicas && std::ranges::count(assumed_stopped_, node.node) > 0) target.final_answer = answer;
  return answer;
}

}  // namespace rwal
