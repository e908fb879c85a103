#include "placement/role_planner.h"

#include <array>

namespace rwal {
namespace {

/// As primary, standby and spare. Only the primary serves writers, and a spare gets many batches at once.
constexpr std::array kRoleWeights{1.0, 0.7, 0.35};

void add_log_work(const std::vector<std::string>& replicas, double log_work,
                  std::map<std::string, double>& work) {
  for (size_t role = 0; role < replicas.size(); ++role)
    work[replicas[role]] += log_work * kRoleWeights.at(std::min(role, kRoleWeights.size() - 1));
}

/// Returns the replicas of `log` with the member `node` as the spare, if that pair is possible.
std::optional<std::vector<std::string>> demote_member(const Catalog& catalog, const CatalogLog& log,
                                                      const std::string& node) {
  std::vector<std::string> replicas = log.replicas;
  std::erase(replicas, node);
  replicas.push_back(node);
  const auto primary = catalog.nodes.find(replicas[0]);
  const auto standby = catalog.nodes.find(replicas[1]);
  if (primary == catalog.nodes.end() || standby == catalog.nodes.end() ||
      primary->second.rack == standby->second.rack || standby->second.state != NodeState::kActive ||
      (!log.settings.primary_rack.empty() && primary->second.rack != log.settings.primary_rack))
    return std::nullopt;
  return replicas;
}

}  // namespace

std::map<std::string, double> estimate_node_work(const Catalog& catalog, const ClusterLoad& load) {
  std::map<std::string, double> work;
  for (const auto& [log_name, log] : catalog.logs)
    add_log_work(log.replicas, load.get_log_load(log.log_id).estimate_work(), work);
  return work;
}

void plan_roles(Catalog& catalog, const ClusterLoad& load, const std::set<std::string>& unreachable_nodes) {
  if (load.congested_nodes.empty()) return;
  std::map<std::string, double> work = estimate_node_work(catalog, load);
  std::multimap<double, CatalogLog*, std::greater<>> logs;
  std::map<std::string, double> max_log_work;
  for (auto& [log_name, log] : catalog.logs) {
    const LogLoad log_load = load.get_log_load(log.log_id);
    for (const std::string& node : log.replicas)
      max_log_work[node] = std::max(max_log_work[node], log_load.estimate_work());
    if (!log.move && log.replicas.size() == kRoleWeights.size() && log_load.batches_per_second > 0 &&
        !log_load.has_changed_roles_recently && !load.congested_nodes.contains(log.replicas.back()) &&
        std::ranges::none_of(log.replicas,
                             [&](const std::string& node) { return unreachable_nodes.contains(node); }))
      logs.emplace(log_load.estimate_work(), &log);
  }
  std::map<std::string, size_t> change_counts;
  for (const auto& [log_work, log] : logs) {
    // If both members are congested, the primary stays, so that no client has to reconnect.
    const std::string node = log->replicas[load.congested_nodes.contains(log->replicas[1]) ? 1 : 0];
    if (!load.congested_nodes.contains(node) || change_counts[node] == kMaxRoleChangesPerNode ||
        log_work >= max_log_work[node])
      continue;
    const std::optional<std::vector<std::string>> replicas = demote_member(catalog, *log, node);
    if (!replicas) continue;
    std::map<std::string, double> changes;
    add_log_work(log->replicas, -log_work, changes);
    add_log_work(*replicas, log_work, changes);
    if (std::ranges::any_of(changes, [&](const auto& entry) {
          return entry.second > 0 && work[entry.first] + entry.second >= work[node] + changes.at(node);
        }))
      continue;
    for (const auto& [name, change] : changes) work[name] += change;
    log->replicas = *replicas;
    ++change_counts[node];
  }
}

}  // namespace rwal
