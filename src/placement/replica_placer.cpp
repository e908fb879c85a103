#include "placement/replica_placer.h"

#include <algorithm>

namespace rwal {
namespace {

/// In three racks, each node then has four partners.
constexpr size_t kNodesPerGroup = 6;

size_t count_racks(const auto& nodes) {
  std::set<std::string_view> racks;
  for (const auto* node : nodes) racks.insert(node->rack);
  return racks.size();
}

/// Returns true if the racks of primary, standby and spare are a rotation of their sorted order. Batches
/// between two nodes then flow in one direction, which halves the busy sockets (journal/paced-rounds.md).
bool follows_rack_cycle(const auto& order) {
  size_t ascent_count = 0;
  for (size_t index = 0; index < order.size(); ++index)
    ascent_count += order[index]->rack < order[(index + 1) % order.size()]->rack ? 1 : 0;
  return order.size() == kReplicaCount && ascent_count == kReplicaCount - 1 &&
         count_racks(order) == kReplicaCount;
}

/// A difference of up to a tenth is not worth a copy.
bool has_clearly_more_replicas(const auto& node, const auto& other) {
  return node.replica_count > other.replica_count + 1 + node.replica_count / 10;
}

}  // namespace

ReplicaPlacer::ReplicaPlacer(const Catalog& catalog, PlacementLimits limits, const ClusterLoad& load)
    : limits_(std::move(limits)), held_bytes_(load.held_bytes) {
  for (const auto& [name, node] : catalog.nodes) {
    nodes_[name] = {.name = name,
                    .rack = node.rack,
                    .is_active = node.state == NodeState::kActive,
                    .is_reachable = !limits_.unreachable_nodes.contains(name)};
  }
  assign_groups();
  for (const auto& [log_name, log] : catalog.logs) count_log(find_nodes(log.list_final_replicas()));
  count_heavy_logs(catalog, load);
  count_held_bytes(catalog, load);
}

void ReplicaPlacer::count_held_bytes(const Catalog& catalog, const ClusterLoad& load) {
  for (auto& [name, node] : nodes_) {
    if (const auto budget = load.store_budgets.find(name); budget != load.store_budgets.end())
      node.store_budget = budget->second;
  }
  for (const auto& [log_name, log] : catalog.logs) {
    const uint64_t held_bytes = get_held_bytes(log);
    if (held_bytes == 0) continue;
    // The source of a move frees its space only afterwards.
    for (NodeLoad* node : find_nodes(log.replicas)) node->held_bytes += held_bytes;
  }
}

uint64_t ReplicaPlacer::get_held_bytes(const CatalogLog& log) const {
  const auto entry = held_bytes_.find(log.log_id);
  return entry != held_bytes_.end() ? entry->second : 0;
}

ReplicaPlacer::Space ReplicaPlacer::rate_space(const NodeLoad& node, const CatalogLog& log) const {
  // A volume refuses the commits of a log that holds four times its free space.
  const uint64_t held_bytes = get_held_bytes(log);
  const uint64_t required_bytes = node.held_bytes + held_bytes + held_bytes / 4;
  if (required_bytes > node.store_budget) return Space::kInsufficient;
  return required_bytes > node.store_budget - node.store_budget / 4 ? Space::kSufficient : Space::kAmple;
}

void ReplicaPlacer::count_heavy_logs(const Catalog& catalog, const ClusterLoad& load) {
  constexpr double kMinHeavyRate = 500'000;
  for (const auto& [log_id, log] : load.logs) mean_rate_ += log.bytes_per_second;
  mean_rate_ *=
      static_cast<double>(kReplicaCount) / static_cast<double>(std::max<size_t>(active_node_count_, 1));
  for (const auto& [log_name, log] : catalog.logs) {
    const double rate = load.get_log_load(log.log_id).bytes_per_second;
    if (rate < std::max(mean_rate_ / 100, kMinHeavyRate)) continue;
    heavy_rates_[log.log_id] = rate;
    for (NodeLoad* node : find_nodes(log.list_final_replicas())) node->heavy_rate += rate;
  }
}

void ReplicaPlacer::assign_groups() {
  NodeList nodes;
  for (auto& [name, node] : nodes_) {
    if (node.is_active) nodes.push_back(&node);
  }
  active_node_count_ = nodes.size();
  std::ranges::stable_sort(nodes, {}, &NodeLoad::rack);
  rack_count_ = count_racks(nodes);
  for (size_t group_count = nodes.size() / kNodesPerGroup; group_count > 1; --group_count) {
    std::vector<NodeList> groups(group_count);
    for (size_t index = 0; index < nodes.size(); ++index) groups[index % group_count].push_back(nodes[index]);
    const auto lacks_rack = [&](const NodeList& group) {
      return count_racks(group) < std::min(rack_count_, kReplicaCount);
    };
    if (std::ranges::any_of(groups, lacks_rack)) continue;
    for (size_t index = 0; index < nodes.size(); ++index) nodes[index]->group_index = index % group_count;
    return;
  }
}

Result<std::vector<std::string>> ReplicaPlacer::place_log(const LogSettings& settings) {
  if (rack_count_ < 2) {
    return make_error(ErrorCode::kInvalidArgument, "the active nodes have rack_count={}, expected at least 2",
                      rack_count_);
  }
  const auto is_in_primary_rack = [&](const auto& entry) {
    return entry.second.is_active && entry.second.rack == settings.primary_rack;
  };
  if (!settings.primary_rack.empty() && std::ranges::none_of(nodes_, is_in_primary_rack))
    return make_error(ErrorCode::kInvalidArgument, "no active node is in primary_rack={}",
                      settings.primary_rack);

  NodeList selected;
  while (selected.size() < std::min(kReplicaCount, active_node_count_)) {
    NodeLoad* node = select_node(selected, selected.empty() ? settings.primary_rack : "");
    if (node != nullptr) selected.push_back(node);
    if (node == nullptr || count_racks(selected) < std::min(selected.size(), rack_count_)) {
      return make_error(ErrorCode::kNoSpace,
                        "the nodes of a rack have replica_count={}, which is the limit of their node_budget; "
                        "raise node_budget or add nodes",
                        limits_.max_replicas_per_node);
    }
  }
  selected = assign_roles(std::move(selected), settings.primary_rack);
  count_log(selected);
  std::vector<std::string> names;
  for (const NodeLoad* node : selected) names.push_back(node->name);
  return names;
}

ReplicaPlacer::NodeLoad* ReplicaPlacer::select_node(const NodeList& selected, const std::string& rack) {
  const auto rank_node = [&](const NodeLoad& node) {
    uint64_t shared_log_count = 0;
    for (const NodeLoad* other : selected) {
      if (const auto entry = node.shared_log_counts.find(other); entry != node.shared_log_counts.end())
        shared_log_count += entry->second;
    }
    // The last criterion spreads a node's logs over its partners, which then share its load after a failure.
    return std::tuple(std::ranges::count(selected, node.rack, &NodeLoad::rack), !node.is_reachable,
                      std::ranges::count(selected, node.group_index, &NodeLoad::group_index) == 0,
                      node.replica_count, shared_log_count);
  };
  NodeLoad* best = nullptr;
  for (auto& [name, node] : nodes_) {
    if (!accepts_replica(node) || std::ranges::count(selected, &node) > 0 ||
        (!rack.empty() && node.rack != rack))
      continue;
    if (best == nullptr || rank_node(node) < rank_node(*best)) best = &node;
  }
  return best;
}

ReplicaPlacer::NodeList ReplicaPlacer::assign_roles(NodeList nodes, const std::string& primary_rack) {
  const auto rank_order = [&](const NodeList& order) {
    uint64_t role_count = 0;
    for (size_t role = 0; role < order.size(); ++role) role_count += order[role]->role_counts.at(role);
    return std::tuple(order[0]->rack == order[1]->rack, !order[0]->is_reachable || !order[1]->is_reachable,
                      order[0]->rack != primary_rack, primary_rack.empty() && !follows_rack_cycle(order),
                      role_count);
  };
  std::ranges::sort(nodes, {}, &NodeLoad::name);
  NodeList best = nodes;
  while (std::ranges::next_permutation(nodes, {}, &NodeLoad::name).found) {
    if (rank_order(nodes) < rank_order(best)) best = nodes;
  }
  return best;
}

std::optional<std::string> ReplicaPlacer::select_target(const CatalogLog& log,
                                                        const std::string& source) const {
  const size_t min_rack_count = rate_racks(log).first;
  const bool is_heavy = get_heavy_rate(log) > 0;
  std::map<std::string_view, std::pair<size_t, bool>> rack_ratings;
  const NodeLoad* best = nullptr;
  std::tuple<std::pair<size_t, bool>, Space, double, int64_t> best_rank;
  const auto count_partners = [&](const NodeLoad& target) {
    return std::ranges::count_if(log.replicas, [&](const std::string& other) {
      return nodes_.contains(other) && target.shared_log_counts.contains(&nodes_.at(other));
    });
  };
  for (const auto& [name, node] : nodes_) {
    if (!accepts_replica(node) || !node.is_reachable || log.has_replica(name)) continue;
    const Space space = rate_space(node, log);
    if (space == Space::kInsufficient) continue;
    const auto [rating, is_new] = rack_ratings.try_emplace(node.rack);
    if (is_new) rating->second = rate_racks(log, source, name);
    const std::tuple rank(rating->second, space,
                          is_heavy || is_filled_by_heavy_logs(node) ? -node.heavy_rate : 0,
                          -static_cast<int64_t>(node.replica_count));
    if (rating->second.first < min_rack_count ||
        (best != nullptr &&
         (rank < best_rank || (rank == best_rank && count_partners(node) <= count_partners(*best)))))
      continue;
    best = &node;
    best_rank = rank;
  }
  return best != nullptr ? std::optional(best->name) : std::nullopt;
}

void ReplicaPlacer::count_move(const CatalogLog& log, const ReplicaMove& move) {
  if (const auto source = nodes_.find(move.source); source != nodes_.end()) {
    --source->second.replica_count;
    source->second.heavy_rate -= get_heavy_rate(log);
  }
  ++nodes_.at(move.target).replica_count;
  nodes_.at(move.target).held_bytes += get_held_bytes(log);
  nodes_.at(move.target).heavy_rate += get_heavy_rate(log);
}

double ReplicaPlacer::get_heavy_rate(const CatalogLog& log) const {
  const auto rate = heavy_rates_.find(log.log_id);
  return rate != heavy_rates_.end() ? rate->second : 0;
}

bool ReplicaPlacer::can_move(const CatalogLog& log, const std::string& source,
                             const std::string& target) const {
  const NodeLoad& node = nodes_.at(target);
  return accepts_replica(node) && node.is_reachable && !log.has_replica(target) &&
         rate_space(node, log) == Space::kAmple && rate_racks(log, source, target) >= rate_racks(log);
}

bool ReplicaPlacer::is_misplaced(const CatalogLog& log) const {
  return rate_racks(log) < std::pair(std::min(rack_count_, log.replicas.size()), true);
}

bool ReplicaPlacer::is_overloaded(const std::string& node) const {
  const auto load = nodes_.find(node);
  if (load == nodes_.end()) return false;
  bool has_lighter_node = false;
  for (const auto& [name, other] : nodes_) {
    if (!other.is_active || !other.is_reachable) continue;
    if (other.rack == load->second.rack && other.replica_count > load->second.replica_count) return false;
    has_lighter_node |= has_clearly_more_replicas(load->second, other);
  }
  return has_lighter_node;
}

bool ReplicaPlacer::is_improvement(const CatalogLog& log, const std::string& source,
                                   const std::string& target) const {
  const auto current = rate_racks(log);
  const auto next = rate_racks(log, source, target);
  return next != current
             ? next > current
             : get_heavy_rate(log) == 0 && !is_filled_by_heavy_logs(nodes_.at(target)) &&
                   rate_space(nodes_.at(target), log) == Space::kAmple && nodes_.contains(source) &&
                   has_clearly_more_replicas(nodes_.at(source), nodes_.at(target));
}

std::pair<size_t, bool> ReplicaPlacer::rate_racks(const CatalogLog& log, const std::string& source,
                                                  const std::string& target) const {
  std::set<std::string_view> racks;
  for (const std::string& name : log.replicas) {
    if (name != source && nodes_.contains(name)) racks.insert(nodes_.at(name).rack);
  }
  if (!target.empty()) racks.insert(nodes_.at(target).rack);
  return {racks.size(), log.settings.primary_rack.empty() || racks.contains(log.settings.primary_rack)};
}

void ReplicaPlacer::count_log(const NodeList& nodes) {
  for (size_t index = 0; index < nodes.size(); ++index) {
    ++nodes[index]->replica_count;
    ++nodes[index]->role_counts.at(std::min(index, kReplicaCount - 1));
    for (const NodeLoad* other : nodes) ++nodes[index]->shared_log_counts[other];
  }
}

ReplicaPlacer::NodeList ReplicaPlacer::find_nodes(const std::vector<std::string>& names) {
  NodeList nodes;
  for (const std::string& name : names) {
    if (const auto node = nodes_.find(name); node != nodes_.end()) nodes.push_back(&node->second);
  }
  return nodes;
}

}  // namespace rwal
