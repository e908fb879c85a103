#include <algorithm>
#include <thread>

#include "cli/cluster_survey.h"
#include "cli/command.h"
#include "placement/catalog_changes.h"
#include "storage/volume/space_manager.h"

namespace rwal {
namespace {

constexpr Duration kDrainSurveyTimeout = std::chrono::milliseconds(500);

/// Plans the drain as the controller would. The node that executes the request knows no log's bytes.
Result<void> check_drain_space(const ClusterSurvey& survey, const std::string& drained_node) {
  Catalog catalog;
  ClusterLoad load;
  for (const SurveyedNode& node : survey.nodes) {
    const std::string& name = node.identity.node;
    catalog.nodes[name] = {node.rack, node.identity.address,
                           node.is_draining ? NodeState::kDraining : NodeState::kActive};
    if (node.summary) load.store_budgets[name] = get_store_budget(node.summary->node_budget);
  }
  for (const SurveyedLog& surveyed : survey.logs) {
    const LogLocation& location = surveyed.location;
    if (!location.shares_connections) continue;
    CatalogLog& log = catalog.logs[location.log_name] = {
        location.log_name, location.log_id, {location.log_budget, location.primary_rack}};
    for (const NodeAddress& replica : location.replicas) log.replicas.push_back(replica.node);
    if (!location.move_target.empty()) log.move = {location.move_source, location.move_target};
    load.held_bytes[log.log_id] = surveyed.summary.held_bytes;
  }
  return catalog.nodes.contains(drained_node)
             ? set_node_state(catalog, drained_node, NodeState::kDraining, {}, load)
             : Result<void>();
}

/// Counts the replicas that the catalog places on `node`, and those that it has not deleted yet.
size_t count_remaining_replicas(const ClusterSurvey& survey, const std::string& node) {
  return std::ranges::count_if(survey.logs, [&](const SurveyedLog& log) {
    return log.location.shares_connections &&
           (log.replicas.contains(node) ||
            std::ranges::count(log.location.replicas, node, &NodeAddress::node) > 0 ||
            (log.summary.active && log.summary.active->find_member(node) != nullptr));
  });
}

/// A superseded replica does not run, so no move can copy it.
void warn_about_superseded_replicas(const ClusterSurvey& survey, const std::string& node) {
  for (const SurveyedLog& log : survey.logs) {
    if (std::ranges::count(log.location.superseded_nodes, node) == 0) continue;
    fmt::print(
        stderr,
        "warning: node={} keeps a superseded replica of log_name={}, which `rwal reinstate` may need\n", node,
        log.location.log_name);
  }
}

class NodeStateCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n4");
    connection_.declare_cluster_options(options);
    options.add_option("--node", node_, "Name of the node").set_value_name("NODE").set_required();
  }

 protected:
  ConnectionOptions connection_{std::chrono::seconds(10)};
  std::string node_;
};

class DrainNodeCommand : public NodeStateCommand {
 public:
  void declare_options(OptionList& options) override {
    NodeStateCommand::declare_options(options);
    options.add_flag("--wait", waits_, "Return only when the node has no replica left");
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(Cluster cluster, connect_operator_cluster(connection_));
    AdminCluster admin(std::move(cluster));
    RWAL_ASSIGN_OR_RETURN(const ClusterSurvey survey, survey_cluster(admin, {}, kDrainSurveyTimeout));
    RWAL_RETURN_IF_ERROR(check_drain_space(survey, node_));
    RWAL_RETURN_IF_ERROR(
        admin.call_any_node(SetNodeState{node_, /*is_draining=*/true}, connection_.get_timeout()));
    RWAL_RETURN_IF_ERROR(write_output(fmt::format("draining node {}, which has replica_count={}\n", node_,
                                                  count_remaining_replicas(survey, node_))));
    warn_about_superseded_replicas(survey, node_);
    if (!waits_) return ExitStatus::kSuccess;
    RWAL_RETURN_IF_ERROR(wait_until_drained(admin));
    fmt::print("node {} has no replica of a created log\n", node_);
    return ExitStatus::kSuccess;
  }

 private:
  /// Returns some of the logs in the answer to `request` that the catalog still places on the draining node.
  /// Unlike a survey, this wakes no replica.
  std::vector<std::string> list_remaining_logs(AdminCluster& admin, const RequestBody& request) const {
    constexpr size_t kMaxLogNameCount = 16;
    const auto locations = extract_response<LogLocations>(admin.call_any_node(request, kDrainSurveyTimeout));
    if (!locations || std::ranges::count(locations->draining_nodes, node_) == 0) return {};
    std::vector<std::string> log_names;
    for (const LogLocation& log : locations->logs) {
      if (log_names.size() < kMaxLogNameCount && log.shares_connections &&
          std::ranges::count(log.replicas, node_, &NodeAddress::node) > 0)
        log_names.push_back(log.log_name);
    }
    return log_names;
  }

  Result<void> wait_until_drained(AdminCluster& admin) const {
    for (std::vector<std::string> log_names;; std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
      // A list of all logs takes a node's handler a millisecond for each thousand.
      if (!log_names.empty()) log_names = list_remaining_logs(admin, LocateLogs{log_names});
      if (log_names.empty()) log_names = list_remaining_logs(admin, ListLogs{});
      if (!log_names.empty()) continue;
      const Result<ClusterSurvey> survey = survey_cluster(admin, {}, kDrainSurveyTimeout);
      if (!survey && survey.error().code == ErrorCode::kUnavailable) continue;
      RWAL_RETURN_IF_ERROR(survey);
      if (count_remaining_replicas(*survey, node_) == 0) return {};
      const auto is_drained = [&](const SurveyedNode& node) {
        return node.identity.node == node_ && node.is_draining;
      };
      if (std::ranges::none_of(survey->nodes, is_drained))
        return make_error(ErrorCode::kUnavailable, "node={} is no longer draining", node_);
    }
  }

  bool waits_ = false;
};

class ResumeNodeCommand : public NodeStateCommand {
 public:
  Result<ExitStatus> run() override {
    return request_catalog_change(connection_, SetNodeState{node_, /*is_draining=*/false},
                                  fmt::format("node {} takes replicas again", node_));
  }
};

const CommandRegistration kNodeDrainCommand("node drain", "Move every replica of a created log off a node",
                                            make_command<DrainNodeCommand>);
const CommandRegistration kNodeResumeCommand("node resume", "Let a drained node take replicas again",
                                             make_command<ResumeNodeCommand>);

}  // namespace
}  // namespace rwal
