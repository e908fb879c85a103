#pragma once

#include <array>
#include <optional>
#include <set>

#include "base/error.h"
#include "placement/catalog.h"

namespace rwal {

inline constexpr size_t kReplicaCount = 3;

struct PlacementLimits {
  uint64_t max_replicas_per_node = UINT64_MAX;
  /// These nodes get a replica only if no other node would give the log as many racks, and then no role.
  std::set<std::string> unreachable_nodes;
};

/// Selects the nodes of replicas, and counts each selection toward the next. Deterministic.
///
/// The active nodes form *groups* of about six, which span the racks. A log stays within one group, so a node
/// exchanges batches with few others, and each write to a socket carries more logs (journal/catalog.md).
class ReplicaPlacer {
 public:
  ReplicaPlacer(const Catalog& catalog, PlacementLimits limits);

  /// Returns `CatalogLog::replicas` for a new log. Fails with kNoSpace if the nodes are at their limit, and
  /// with kInvalidArgument if they have one rack, or none is in `primary_rack`.
  Result<std::vector<std::string>> place_log(const LogSettings& settings);

 private:
  struct NodeLoad {
    std::string name;
    std::string rack;
    size_t group_index = 0;
    bool is_reachable = true;
    uint64_t replica_count = 0;
    std::array<uint64_t, kReplicaCount> role_counts{};  ///< As primary, standby and spare.
    std::map<const NodeLoad*, uint64_t> shared_log_counts;
  };
  using NodeList = std::vector<NodeLoad*>;

  void assign_groups();
  /// Returns the best node to join `selected`, or null. A nonempty `rack` restricts the choice.
  [[nodiscard]] NodeLoad* select_node(const NodeList& selected, const std::string& rack);
  static NodeList assign_roles(NodeList nodes, const std::string& primary_rack);
  static void count_log(const NodeList& nodes);
  [[nodiscard]] NodeList find_nodes(const std::vector<std::string>& names);

  PlacementLimits limits_;
  std::map<std::string, NodeLoad> nodes_;  ///< The active ones.
  size_t rack_count_ = 0;
};

}  // namespace rwal
