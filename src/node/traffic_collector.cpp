#include "node/traffic_collector.h"

namespace rwal {
namespace {

constexpr Duration kTrafficReportInterval = std::chrono::seconds(1);

}  // namespace

TrafficReport create_traffic_report(const NodeContext& context) {
  TrafficReport report{context.now.time_since_epoch()};
  for (const auto& [id, hosted] : context.replicas.get_replicas()) {
    const TrafficTotals totals = hosted->get_traffic().get_totals();
    if (totals.batch_count > 0 && hosted->get_replica().get_role() == Role::kPrimary)
      report.primaries[hosted->get_log_id()] = totals;
  }
  return report;
}

std::optional<TrafficCollector::Reports> TrafficCollector::collect_reports() {
  const bool is_due = context_.now >= round_time_;
  if (reports_ && (is_due || pending_nodes_.empty())) return std::exchange(reports_, std::nullopt);
  if (is_due) start_round();
  return std::nullopt;
}

void TrafficCollector::start_round() {
  round_time_ = context_.now + kTrafficReportInterval;
  for (const auto& [connection, node] : std::exchange(pending_nodes_, {})) {
    network_.close(connection);
    connections_.erase(node);
  }
  reports_ = {{context_.options.node, create_traffic_report(context_)}};
  for (const auto& [node, entry] : context_.catalog->nodes) {
    const PeerNode* peer = context_.replicas.get_health().find_peer(node);
    if (peer == nullptr || !peer->is_connected()) continue;
    const auto [connection, is_new] = connections_.try_emplace(node);
    if (is_new) {
      connection->second = network_.open_channel(entry.address, ConnectionPurpose::kControl);
      network_.send(connection->second, ClientHello{.is_cluster_scope = true});
    }
    network_.send(connection->second, Request{.body = GetNodeSummary{.is_traffic_report = true}});
    pending_nodes_[connection->second] = node;
  }
}

void TrafficCollector::close_connections() {
  for (const auto& [node, connection] : std::exchange(connections_, {})) network_.close(connection);
  pending_nodes_.clear();
  reports_.reset();
}

void TrafficCollector::handle_message(ConnectionId connection, Message message) {
  const auto pending = pending_nodes_.extract(connection);
  auto* response = std::get_if<Response>(&message);
  auto* summary = response != nullptr ? std::get_if<NodeSummary>(&response->body) : nullptr;
  if (pending && reports_ && summary != nullptr && summary->node == pending.mapped())
    (*reports_)[summary->node] = std::move(summary->traffic);
}

void TrafficCollector::handle_disconnect(ConnectionId connection) {
  pending_nodes_.erase(connection);
  std::erase_if(connections_, [&](const auto& entry) { return entry.second == connection; });
}

}  // namespace rwal
