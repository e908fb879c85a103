#pragma once

#include <future>

#include "net/transport.h"
#include "replica/replica.h"

namespace rwal {

/// Confines a `Replica` to the handler's loop of `transport`. Other threads reach it only through posted
/// events.
class NodeDriver {
 public:
  NodeDriver(ReplicaOptions options, ReplicaEnvironment environment, Transport& transport)
      : node_(std::move(options), environment), transport_(transport) {}

  /// For use before the node starts, while there are no events.
  RecoveryHandler& get_recovery_handler() { return node_.get_recovery_handler(); }

  /// Calls `event` in the next round. Thread-safe.
  void post_event(std::function<void(Replica&)> event) {
    transport_.post_task([this, event = std::move(event)]() mutable {
      posted_events_.push_back(std::move(event));
      transport_.request_wakeup({});
    });
  }

  /// Blocks until the loop has answered. Thread-safe.
  NodeStatus get_status() {
    const auto status = std::make_shared<std::promise<NodeStatus>>();
    std::future<NodeStatus> future = status->get_future();
    post_event([status](Replica& node) { status->set_value(node.get_status()); });
    return future.get();
  }

  /// Only for the handler. Delivers the posted events and calls `deliver(Replica&)`, as one group of events.
  const Replica& run_round(const auto& deliver) {
    node_.begin_events(TimePoint::clock::now());
    for (const auto& event : posted_events_) event(node_);
    posted_events_.clear();
    deliver(node_);
    node_.finish_events();
    return node_;
  }

 private:
  Replica node_;
  Transport& transport_;
  std::vector<std::function<void(Replica&)>> posted_events_;
};

}  // namespace rwal
