#include "cli/cluster_survey.h"

#include <algorithm>

#include "platform/worker_pool.h"

namespace rwal {
namespace {

auto rank_summary(const ReplicaSummary& summary) {
  return std::tuple(summary.active ? summary.active->epoch : Epoch{}, summary.role == Role::kPrimary,
                    summary.commit_lsn);
}

std::vector<SurveyedNode> survey_nodes(AdminCluster& admin, LogLocations& locations,
                                       const GetNodeSummary& request, Duration timeout) {
  std::vector<std::future<Result<ResponseBody>>> calls;
  WorkerPool pool("rwal-call", locations.nodes.size());
  calls.reserve(locations.nodes.size());
  for (const NodeAddress& node : locations.nodes)
    calls.push_back(pool.submit_call([&] { return admin.call_node(node.address, request, timeout); }));
  std::vector<SurveyedNode> nodes;
  for (const NodeAddress& node : locations.nodes) {
    Result<NodeSummary> summary = extract_response<NodeSummary>(calls[nodes.size()].get());
    std::string rack = summary ? summary->rack : locations.racks[node.node];
    nodes.push_back({node, std::move(rack), std::ranges::count(locations.draining_nodes, node.node) > 0,
                     std::move(summary)});
  }
  // n2 precedes n10.
  std::ranges::sort(nodes, {}, [](const SurveyedNode& node) {
    return std::pair(node.identity.node.size(), node.identity.node);
  });
  return nodes;
}

}  // namespace

Result<Cluster> connect_operator_cluster(const ConnectionOptions& connection) {
  RWAL_ASSIGN_OR_RETURN(ClientOptions options, connection.get_client_options());
  options.is_operator = true;
  return Cluster::connect(options, std::max(connection.get_timeout(), kDefaultTimeout));
}

Result<ExitStatus> request_catalog_change(const ConnectionOptions& connection, const RequestBody& request,
                                          std::string_view confirmation) {
  RWAL_ASSIGN_OR_RETURN(Cluster cluster, connect_operator_cluster(connection));
  RWAL_RETURN_IF_ERROR(AdminCluster(std::move(cluster)).call_any_node(request, connection.get_timeout()));
  fmt::print("{}\n", confirmation);
  return ExitStatus::kSuccess;
}

Result<ClusterSurvey> survey_cluster(AdminCluster& admin, const GetNodeSummary& request, Duration timeout) {
  RWAL_ASSIGN_OR_RETURN(auto locations, extract_response<LogLocations>(admin.call_any_node(
                                            ListLogs{}, std::max(timeout, kDefaultTimeout))));
  ClusterSurvey survey{locations.catalog_generation, survey_nodes(admin, locations, request, timeout)};
  std::map<LogId, SurveyedLog> logs;
  for (const LogLocation& location : locations.logs) logs[location.log_id].location = location;
  for (const SurveyedNode& node : survey.nodes) {
    if (!node.summary) continue;
    for (const ReplicaSummary& replica : node.summary->replicas) {
      const auto entry = logs.find(replica.log_id);
      if (entry == logs.end()) continue;
      SurveyedLog& log = entry->second;
      log.replicas[node.identity.node] = replica;
      if (rank_summary(replica) < rank_summary(log.summary)) continue;
      log.summary = replica;
      log.primary = replica.role == Role::kPrimary ? node.identity.node : "";
    }
  }
  for (auto& [log_id, log] : logs) survey.logs.push_back(std::move(log));
  std::ranges::sort(survey.logs, {},
                    [](const SurveyedLog& log) -> const std::string& { return log.location.log_name; });
  return survey;
}

}  // namespace rwal
