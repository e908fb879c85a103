#pragma once

#include <array>
#include <optional>
#include <set>

#include "base/error.h"
#include "placement/catalog.h"
#include "placement/cluster_load.h"

namespace rwal {

inline constexpr size_t kReplicaCount = 3;

struct PlacementLimits {
  uint64_t max_replicas_per_node = UINT64_MAX;
  /// A new log gets a replica there only if no other node would give it as many racks, and then no role.
  std::set<std::string> unreachable_nodes;

  friend bool operator==(const PlacementLimits&, const PlacementLimits&) = default;
};

/// Selects the nodes of replicas, and counts each selection toward the next. Deterministic.
///
/// The active nodes form *groups* of about six, which span the racks. A log stays within one group, so a node
/// exchanges batches with few others, and each write to a socket carries more logs (journal/catalog.md).
///
/// A *heavy* log has at least a hundredth of a node's mean bytes per second. Heavy logs are balanced by
/// those, and the others by their number. Neither kind of move can therefore undo the other.
class ReplicaPlacer {
 public:
  ReplicaPlacer(const Catalog& catalog, PlacementLimits limits, const ClusterLoad& load = {});

  /// Returns `CatalogLog::replicas` for a new log. Fails with kNoSpace if the nodes are at their limit, and
  /// with kInvalidArgument if they have one rack, or none is in `primary_rack`.
  Result<std::vector<std::string>> place_log(const LogSettings& settings);

  /// Returns the best reachable node to take the replica of `log` on `source`, or with an empty `source` to
  /// get a further one. The log keeps at least its number of racks, and the node has space for it.
  [[nodiscard]] std::optional<std::string> select_target(const CatalogLog& log,
                                                         const std::string& source) const;
  void count_move(const CatalogLog& log, const ReplicaMove& move);
  [[nodiscard]] uint64_t get_held_bytes(const CatalogLog& log) const;
  /// Returns zero unless `log` is heavy.
  [[nodiscard]] double get_heavy_rate(const CatalogLog& log) const;
  /// Returns true if `target` can take that replica with ample space, and the log keeps its racks.
  [[nodiscard]] bool can_move(const CatalogLog& log, const std::string& source,
                              const std::string& target) const;
  [[nodiscard]] size_t get_rack_count() const { return rack_count_; }
  /// Returns true if `log` lacks its `primary_rack`, or could have more racks.
  [[nodiscard]] bool is_misplaced(const CatalogLog& log) const;
  /// Returns true if no node in the rack of `node` has more replicas, and some node has clearly fewer.
  [[nodiscard]] bool is_overloaded(const std::string& node) const;
  /// Each such move improves the racks of its log, or lowers the variance of the nodes' replica counts with a
  /// log that is not heavy. So a sequence of them ends.
  [[nodiscard]] bool is_improvement(const CatalogLog& log, const std::string& source,
                                    const std::string& target) const;

 private:
  struct NodeLoad {
    std::string name;
    std::string rack;
    size_t group_index = 0;
    bool is_active = true;
    bool is_reachable = true;
    uint64_t replica_count = 0;
    uint64_t held_bytes = 0;
    uint64_t store_budget = UINT64_MAX;
    double heavy_rate = 0;                              ///< In bytes per second.
    std::array<uint64_t, kReplicaCount> role_counts{};  ///< As primary, standby and spare.
    std::map<const NodeLoad*, uint64_t> shared_log_counts;
  };
  /// What a node has after it has taken a log.
  enum class Space : uint8_t { kInsufficient, kSufficient, kAmple };
  using NodeList = std::vector<NodeLoad*>;

  void assign_groups();
  void count_heavy_logs(const Catalog& catalog, const ClusterLoad& load);
  void count_held_bytes(const Catalog& catalog, const ClusterLoad& load);
  [[nodiscard]] Space rate_space(const NodeLoad& node, const CatalogLog& log) const;
  /// Returns the best node to join `selected`, or null. A nonempty `rack` restricts the choice.
  [[nodiscard]] NodeLoad* select_node(const NodeList& selected, const std::string& rack);
  static NodeList assign_roles(NodeList nodes, const std::string& primary_rack);
  static void count_log(const NodeList& nodes);
  /// Higher is better. `target` replaces `source`, and either may be empty.
  [[nodiscard]] std::pair<size_t, bool> rate_racks(const CatalogLog& log, const std::string& source = "",
                                                   const std::string& target = "") const;
  [[nodiscard]] bool accepts_replica(const NodeLoad& node) const {
    return node.is_active && node.replica_count < limits_.max_replicas_per_node;
  }
  /// Such a node gets a further log only if no other can take it.
  [[nodiscard]] bool is_filled_by_heavy_logs(const NodeLoad& node) const {
    return node.heavy_rate > mean_rate_;
  }
  [[nodiscard]] NodeList find_nodes(const std::vector<std::string>& names);

  PlacementLimits limits_;
  std::map<std::string, NodeLoad> nodes_;
  std::map<LogId, double> heavy_rates_;
  std::map<LogId, uint64_t> held_bytes_;
  double mean_rate_ = 0;  ///< Of the active nodes, with all logs.
  size_t active_node_count_ = 0;
  size_t rack_count_ = 0;  ///< Of the active nodes.
};

}  // namespace rwal
