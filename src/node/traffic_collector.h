#pragma once

#include "node/node_service.h"
#include "protocol/traffic_report.h"

namespace rwal {

/// Returns the report of this node. It wakes no replica.
TrafficReport create_traffic_report(const NodeContext& context);

/// Asks all nodes for their `TrafficReport` once a second, for the controller.
class TrafficCollector final : public ConnectionOwner {
 public:
  using Reports = std::map<std::string, TrafficReport>;

  explicit TrafficCollector(const NodeContext& context) : context_(context) {}

  /// Call it periodically. Returns the reports of a round, by node, once that has ended.
  std::optional<Reports> collect_reports();
  void close_connections();
  void handle_message(ConnectionId connection, Message message) override;
  void handle_disconnect(ConnectionId connection) override;

 private:
  void start_round();

  const NodeContext& context_;
  OwnerNetwork network_{context_.connections, *this};
  std::map<std::string, ConnectionId> connections_;
  std::map<ConnectionId, std::string> pending_nodes_;
  std::optional<Reports> reports_;  ///< Of the current round.
  TimePoint round_time_;            ///< The start of the next one.
};

}  // namespace rwal
