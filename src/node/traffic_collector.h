#pragma once

#include "node/node_caller.h"
#include "protocol/traffic_report.h"

namespace rwal {

/// Returns the report of this node. It wakes no replica.
TrafficReport create_traffic_report(const NodeContext& context, const ClusterOptions& options);

/// Asks all nodes for their `TrafficReport` once a second, for the controller.
class TrafficCollector {
 public:
  using Reports = std::map<std::string, TrafficReport>;

  TrafficCollector(const NodeContext& context, const ClusterOptions& options)
      : context_(context), options_(options) {}

  /// Call it periodically. Returns the reports of a round, by node, once that has ended.
  std::optional<Reports> collect_reports();
  void close_connections();

 private:
  void start_round();
  void handle_response(const std::string& node, ResponseBody body);

  const NodeContext& context_;
  const ClusterOptions& options_;
  NodeCaller caller_{context_, std::bind_front(&TrafficCollector::handle_response, this)};
  std::optional<Reports> reports_;  ///< Of the current round.
  TimePoint round_time_;            ///< The start of the next one.
};

}  // namespace rwal
