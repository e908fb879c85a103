#pragma once

#include <future>

#include "net/transport.h"
#include "node/node.h"

namespace rwal {

/// Confines a `Node` to the handler's loop of `transport`. Other threads reach it only through posted events.
class NodeDriver {
 public:
  NodeDriver(ReplicaOptions options, NodeEnvironment environment, ClusterOptions cluster_options,
             Transport& transport)
      : node_(std::move(options), std::move(environment), std::move(cluster_options)),
        transport_(transport) {}

  /// Of the initial log. For use before the node starts, while there are no events.
  RecoveryHandler& get_recovery_handler() { return node_.get_recovery_handler(); }

  /// Calls `event` in the next round. Thread-safe. One event can carry the results of many replicas.
  void post_event(std::function<void(Node&)> event) {
    transport_.post_task([this, event = std::move(event)]() mutable {
      posted_events_.push_back(std::move(event));
      transport_.request_wakeup({});
    });
  }

  /// Drops `event` if the replica is gone by then.
  void post_event(ReplicaId id, std::invocable<Replica&> auto event) {
    post_event([id, event = std::move(event)](Node& node) mutable {
      if (Replica* replica = node.wake_replica(id)) event(*replica);
    });
  }

  /// Returns the status of the initial log. Blocks until the loop has answered. Thread-safe.
  NodeStatus get_status() {
    const auto status = std::make_shared<std::promise<NodeStatus>>();
    std::future<NodeStatus> future = status->get_future();
    post_event(kInitialReplicaId, [status](Replica& replica) { status->set_value(replica.get_status()); });
    return future.get();
  }

  /// Like `get_status`, for all replicas.
  NodeSummary get_summary() {
    const auto promise = std::make_shared<std::promise<NodeSummary>>();
    std::future<NodeSummary> future = promise->get_future();
    post_event([promise](Node& node) {
      node.request_summary([promise](NodeSummary summary) { promise->set_value(std::move(summary)); });
    });
    return future.get();
  }

  /// Only for the handler. Delivers the posted events and calls `deliver(Node&)`, as one round.
  const Node& run_round(const auto& deliver) {
    node_.begin_events(TimePoint::clock::now());
    for (const auto& event : posted_events_) event(node_);
    posted_events_.clear();
    deliver(node_);
    node_.finish_events();
    return node_;
  }

 private:
  Node node_;
  Transport& transport_;
  std::vector<std::function<void(Node&)>> posted_events_;
};

}  // namespace rwal
