#include "cli/cluster_overview.h"

#include <algorithm>

#include "cli/json_line.h"
#include "cli/text_output.h"
#include "config/units.h"

namespace rwal {
namespace {

using NodeIndex = std::map<std::string, NodeOverview*>;

void add_to_problem_group(const Problem& problem, const std::string& node, const std::string& log_name,
                          std::vector<ProblemGroup>& groups) {
  auto group =
      std::ranges::find(groups, problem.kind, [](const ProblemGroup& other) { return other.example.kind; });
  if (group == groups.end()) group = groups.insert(group, {problem});
  if (!node.empty()) group->nodes.insert(node);
  if (!log_name.empty() && (group->log_names.empty() || group->log_names.back() != log_name))
    group->log_names.push_back(log_name);
}

/// A new epoch needs synchronized replicas in two racks.
bool survives_rack_loss(const SurveyedLog& log, const std::string& lost_rack, const NodeIndex& nodes) {
  std::set<std::string> racks;
  for (const auto& [node, replica] : log.replicas) {
    if (replica.is_synchronized) racks.insert(nodes.at(node)->rack);
  }
  racks.erase(lost_rack);
  return log.summary.is_writable && racks.size() >= 2;
}

void add_surveyed_node(const SurveyedNode& node, ClusterOverview& overview) {
  const char* reachable_state = node.is_draining ? "draining" : "active";
  overview.nodes.push_back(
      {.node = node.identity.node,
       .rack = node.rack,
       .address = node.identity.address,
       .state = node.summary ? reachable_state : "unreachable",
       .used_bytes = node.summary ? node.summary->used_bytes : 0,
       .node_budget = node.summary ? node.summary->node_budget : 0,
       .flush_latency = node.summary ? node.summary->measurements.flush_latency : Duration{}});
  if (!node.rack.empty()) overview.dependent_log_counts[node.rack] = 0;
  if (node.summary) return;
  add_to_problem_group({"unreachable: " + node.summary.error().message,
                        "check the machine, its network and its certificate, or start it with `rwal serve`",
                        "node_unreachable"},
                       node.identity.node, "", overview.problems);
}

void add_log_load(const SurveyedLog& log, const NodeIndex& nodes) {
  for (const NodeAddress& replica : log.location.replicas) {
    if (nodes.contains(replica.node)) ++nodes.at(replica.node)->replica_count;
  }
  for (const auto& [name, replica] : log.replicas) {
    NodeOverview& node = *nodes.at(name);
    node.bytes_per_second += log.summary.bytes_per_second;
    if (replica.role == Role::kStandby) ++node.standby_count;
    if (name != log.primary) continue;
    ++node.primary_count;
    node.commits_per_second += replica.commits_per_second;
    node.p99_latency = std::max(node.p99_latency, replica.p99_latency);
  }
}

void add_log_problems(const SurveyedLog& log, std::vector<ProblemGroup>& groups) {
  const std::string& log_name = log.location.log_name;
  if (!log.location.stopped_nodes.empty()) {
    add_to_problem_group({"`rwal log stop` has stopped replicas",
                          "run `rwal log start`, or recover or restore the log", "log_stopped"},
                         "", log_name, groups);
  } else if (log.primary.empty()) {
    add_to_problem_group(
        {"no primary has answered", "get etcd and two of the log's nodes running", "no_primary"}, "",
        log_name, groups);
  }
  for (const auto& [node, replica] : log.replicas) {
    for (const Problem& problem : replica.problems) add_to_problem_group(problem, node, log_name, groups);
  }
}

std::string format_problem_group(const ProblemGroup& group) {
  std::string subject;
  if (!group.log_names.empty()) subject = "log " + group.log_names.front();
  if (group.log_names.size() > 1) subject += fmt::format(" and {} more", group.log_names.size() - 1);
  if (!group.nodes.empty())
    subject += fmt::format("{}{}", subject.empty() ? "" : " on ", fmt::join(group.nodes, ", "));
  return fmt::format("- {}: {}\n  Action: {}\n", subject, group.example.description, group.example.action);
}

std::string format_latency_causes(const std::vector<LatencyCause>& causes) {
  constexpr size_t kMaxCauseCount = 3;
  std::string text;
  for (const LatencyCause& cause : std::span(causes).first(std::min(causes.size(), kMaxCauseCount))) {
    const std::string description =
        fmt::format("slow commits, with a p99 of up to {}; cause {}: {}",
                    format_optional_milliseconds(cause.p99_latency), cause.cause, cause.description);
    text += format_problem_group({{description, cause.action},
                                  cause.node.empty() ? std::set<std::string>() : std::set{cause.node},
                                  cause.log_names});
  }
  if (causes.size() > kMaxCauseCount)
    text += fmt::format("- {} more causes of slow commits are in the output of --json.\n",
                        causes.size() - kMaxCauseCount);
  return text;
}

std::string format_rack_line(const ClusterOverview& overview) {
  std::vector<std::string> parts;
  for (const auto& [rack, log_count] : overview.dependent_log_counts) {
    if (log_count > 0) parts.push_back(fmt::format("{} without rack {}", log_count, rack));
  }
  if (parts.empty()) return "Every log survives the loss of any one rack.\n";
  return fmt::format("Logs that would stop: {}.\n", fmt::join(parts, ", "));
}

std::string format_move_line(const ClusterOverview& overview) {
  if (overview.moving_logs.empty()) return {};
  std::set<std::string> sources;
  std::set<std::string> targets;
  for (const LogLocation& log : overview.moving_logs) {
    sources.insert(log.move_source.empty() ? "no node" : log.move_source);
    targets.insert(log.move_target);
  }
  return fmt::format("Moves in progress: {}, from {} to {}.\n", overview.moving_logs.size(),
                     fmt::join(sources, ", "), fmt::join(targets, ", "));
}

}  // namespace

ClusterOverview create_overview(const ClusterSurvey& survey) {
  ClusterOverview overview{survey.catalog_generation, survey.logs.size()};
  for (const SurveyedNode& node : survey.nodes) add_surveyed_node(node, overview);
  NodeIndex nodes;
  for (NodeOverview& node : overview.nodes) nodes[node.node] = &node;
  for (const SurveyedLog& log : survey.logs) {
    if (!log.summary.is_writable) ++overview.not_writable_count;
    if (!log.summary.can_fail_over) ++overview.cannot_fail_over_count;
    for (auto& [rack, log_count] : overview.dependent_log_counts) {
      if (!survives_rack_loss(log, rack, nodes)) ++log_count;
    }
    if (!log.location.move_target.empty()) overview.moving_logs.push_back(log.location);
    add_log_load(log, nodes);
    add_log_problems(log, overview.problems);
  }
  overview.latency_causes = diagnose_latency(survey);
  return overview;
}

std::string format_overview_json(const ClusterOverview& overview) {
  auto nodes = nlohmann::ordered_json::array();
  for (const NodeOverview& node : overview.nodes) {
    nodes.push_back({{"node", node.node},
                     {"rack", encode_optional_text(node.rack)},
                     {"address", node.address},
                     {"state", node.state},
                     {"replica_count", node.replica_count},
                     {"primary_count", node.primary_count},
                     {"standby_count", node.standby_count},
                     {"commits_per_second", node.commits_per_second},
                     {"bytes_per_second", node.bytes_per_second},
                     {"p99_ms", encode_optional_milliseconds(node.p99_latency)},
                     {"flush_ms", encode_optional_milliseconds(node.flush_latency)},
                     {"used_bytes", node.used_bytes},
                     {"node_budget", node.node_budget}});
  }
  auto racks = nlohmann::ordered_json::array();
  for (const auto& [rack, log_count] : overview.dependent_log_counts)
    racks.push_back({{"rack", rack}, {"dependent_log_count", log_count}});
  auto moves = nlohmann::ordered_json::array();
  for (const LogLocation& log : overview.moving_logs)
    moves.push_back({{"log", log.log_name},
                     {"source", encode_optional_text(log.move_source)},
                     {"target", log.move_target}});
  auto problems = nlohmann::ordered_json::array();
  for (const ProblemGroup& group : overview.problems) {
    problems.push_back({{"kind", group.example.kind},
                        {"description", group.example.description},
                        {"action", group.example.action},
                        {"nodes", group.nodes},
                        {"logs", group.log_names}});
  }
  auto causes = nlohmann::ordered_json::array();
  for (const LatencyCause& cause : overview.latency_causes) {
    causes.push_back({{"cause", cause.cause},
                      {"node", encode_optional_text(cause.node)},
                      {"description", cause.description},
                      {"action", cause.action},
                      {"p99_ms", encode_optional_milliseconds(cause.p99_latency)},
                      {"logs", cause.log_names}});
  }
  return format_line({{"catalog_generation", overview.catalog_generation},
                      {"log_count", overview.log_count},
                      {"not_writable_count", overview.not_writable_count},
                      {"cannot_fail_over_count", overview.cannot_fail_over_count},
                      {"nodes", nodes},
                      {"racks", racks},
                      {"moves", moves},
                      {"problems", problems},
                      {"slow_commits", causes}});
}

std::string format_overview_text(const ClusterOverview& overview) {
  std::vector<std::vector<std::string>> rows{{"NODE", "RACK", "STATE", "REPLICAS", "PRIMARIES", "STANDBYS",
                                              "COMMITS/S", "WRITES/S", "P99", "FLUSH", "USED", "BUDGET"}};
  for (const NodeOverview& node : overview.nodes) {
    rows.push_back({node.node, node.rack, node.state, fmt::to_string(node.replica_count),
                    fmt::to_string(node.primary_count), fmt::to_string(node.standby_count),
                    fmt::format("{:.0f}", node.commits_per_second),
                    format_rounded_size(static_cast<uint64_t>(node.bytes_per_second)),
                    format_optional_milliseconds(node.p99_latency),
                    format_optional_milliseconds(node.flush_latency), format_rounded_size(node.used_bytes),
                    node.node_budget == 0 ? "-" : format_rounded_size(node.node_budget)});
  }
  std::string text =
      fmt::format("Logs: {}. Not writable: {}. Cannot fail over: {}.\n{}\n{}\n", overview.log_count,
                  overview.not_writable_count, overview.cannot_fail_over_count, format_rack_line(overview),
                  format_table(rows));
  text += format_move_line(overview);
  text += overview.problems.empty() && overview.latency_causes.empty() ? "No problems.\n" : "Problems:\n";
  text += format_latency_causes(overview.latency_causes);
  for (const ProblemGroup& group : overview.problems) text += format_problem_group(group);
  return text;
}

}  // namespace rwal
