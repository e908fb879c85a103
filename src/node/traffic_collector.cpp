#include "node/traffic_collector.h"

namespace rwal {
namespace {

constexpr Duration kTrafficReportInterval = std::chrono::seconds(1);

}  // namespace

TrafficReport create_traffic_report(const NodeContext& context, const ClusterOptions& options) {
  TrafficReport report{.time = context.now.time_since_epoch(), .store_budget = options.store_budget};
  for (const auto& [id, hosted] : context.replicas.get_replicas()) {
    if (!hosted->is_started() || hosted->get_replica().get_role() != Role::kPrimary) continue;
    if (const TrafficTotals totals = hosted->get_traffic().get_totals(); totals.batch_count > 0)
      report.primaries[hosted->get_log_id()] = totals;
    report.held_bytes[hosted->get_log_id()] = hosted->get_replica().get_held_bytes();
  }
  return report;
}

std::optional<TrafficCollector::Reports> TrafficCollector::collect_reports() {
  const bool is_due = context_.now >= round_time_;
  if (reports_ && (is_due || !caller_.has_pending_requests())) return std::exchange(reports_, std::nullopt);
  if (is_due) start_round();
  return std::nullopt;
}

void TrafficCollector::start_round() {
  round_time_ = context_.now + kTrafficReportInterval;
  caller_.cancel_requests();
  reports_ = {{context_.options.node, create_traffic_report(context_, options_)}};
  for (const auto& [node, entry] : context_.catalog->nodes)
    caller_.send_request(node, GetNodeSummary{.is_traffic_report = true});
}

void TrafficCollector::close_connections() {
  caller_.close_connections();
  reports_.reset();
}

void TrafficCollector::handle_response(const std::string& node, ResponseBody body) {
  auto* summary = std::get_if<NodeSummary>(&body);
  if (reports_ && summary != nullptr && summary->node == node)
    (*reports_)[node] = std::move(summary->traffic);
}

}  // namespace rwal
