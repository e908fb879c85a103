#include "placement/traffic_planner.h"

namespace rwal {
namespace {

/// A source exceeds its share by the first factor, and a target stays within the second. The difference
/// absorbs the noise of the rates.
constexpr double kMinSourceFactor = 1.15;
constexpr double kMaxTargetFactor = 1.05;

/// Nodes among which replicas can move.
struct NodePool {
  size_t node_count = 0;
  double total_rate = 0;

  [[nodiscard]] double get_share() const {
    return total_rate / static_cast<double>(std::max<size_t>(node_count, 1));
  }
};

struct NodeTraffic {
  NodePool* pool = nullptr;
  double total_rate = 0;
  double decided_rate = 0;  ///< Of the logs that have been visited.
};

class TrafficPlanner {
 public:
  TrafficPlanner(const Catalog& catalog, const ReplicaPlacer& placer, const ClusterLoad& load)
      : placer_(placer), load_(load) {
    for (const auto& [name, node] : catalog.nodes) {
      if (node.state != NodeState::kActive) continue;
      // A log has a replica in each of up to three racks, so each of those has all the traffic.
      nodes_[name].pool = &pools_[placer.get_rack_count() <= kReplicaCount ? node.rack : ""];
      ++nodes_[name].pool->node_count;
    }
    for (const auto& [log_name, log] : catalog.logs) {
      if (const double rate = placer.get_heavy_rate(log); rate > 0)
        logs_.emplace(rate, CatalogLog{log_name, log.log_id, log.settings, log.list_final_replicas()});
    }
    visit_replicas([](CatalogLog& /*log*/, size_t /*role*/, NodeTraffic& node, double rate) {
      node.total_rate += rate;
      node.pool->total_rate += rate;
    });
    // A log above the share fills a node by itself, and the other nodes share the rest.
    visit_replicas([](CatalogLog& /*log*/, size_t /*role*/, NodeTraffic& node, double rate) {
      if (node.pool->node_count <= 1 || rate <= node.pool->get_share()) return;
      --node.pool->node_count;
      node.pool->total_rate -= rate;
    });
  }

  std::vector<TrafficMove> list_moves() {
    std::vector<TrafficMove> moves;
    visit_replicas([&](CatalogLog& log, size_t role, NodeTraffic& node, double rate) {
      const std::string* target = select_target(log, role, node, rate);
      NodeTraffic& holder = target != nullptr ? nodes_.at(*target) : node;
      node.total_rate -= rate;
      holder.total_rate += rate;
      holder.decided_rate += rate;
      if (target != nullptr)
        moves.push_back({log.log_name, std::exchange(log.replicas[role], *target), *target});
    });
    return moves;
  }

 private:
  void visit_replicas(const auto& visit) {
    for (auto& [rate, log] : logs_) {
      for (size_t role = 0; role < log.replicas.size(); ++role) {
        if (const auto node = nodes_.find(log.replicas[role]); node != nodes_.end())
          visit(log, role, node->second, rate);
      }
    }
  }

  /// Returns null if the replica stays.
  [[nodiscard]] const std::string* select_target(const CatalogLog& log, size_t role,
                                                 const NodeTraffic& source, double rate) const {
    const std::set<std::string>& recent_nodes = load_.logs.at(log.log_id).recently_changed_nodes;
    if (source.decided_rate == 0 ||
        source.decided_rate + rate <= kMinSourceFactor * source.pool->get_share() ||
        recent_nodes.contains(log.replicas[role]) ||
        (role < 2 && load_.balancing != TrafficBalancing::kAllReplicas))
      return nullptr;
    const std::pair<const std::string, NodeTraffic>* best = nullptr;
    for (const auto& entry : nodes_) {
      const auto& [name, node] = entry;
      const bool has_room =
          node.decided_rate == 0 || node.decided_rate + rate <= kMaxTargetFactor * node.pool->get_share();
      if (has_room && (best == nullptr || node.total_rate < best->second.total_rate) &&
          !recent_nodes.contains(name) && placer_.can_move(log, log.replicas[role], name))
        best = &entry;
    }
    // Without the members, the target may be unable to pass on what it has.
    if (best == nullptr || (load_.balancing != TrafficBalancing::kAllReplicas &&
                            best->second.total_rate + rate >= source.total_rate))
      return nullptr;
    return &best->first;
  }

  const ReplicaPlacer& placer_;
  const ClusterLoad& load_;
  std::map<std::string, NodePool> pools_;
  std::map<std::string, NodeTraffic> nodes_;
  std::multimap<double, CatalogLog, std::greater<>> logs_;  ///< By rate, as they will be placed.
};

}  // namespace

std::vector<TrafficMove> plan_traffic_moves(const Catalog& catalog, const ReplicaPlacer& placer,
                                            const ClusterLoad& load) {
  if (load.balancing == TrafficBalancing::kNone) return {};
  return TrafficPlanner(catalog, placer, load).list_moves();
}

}  // namespace rwal
