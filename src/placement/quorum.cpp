#include "placement/quorum.h"

namespace rwal {

bool is_quorum(const std::map<std::string, CatalogNode>& nodes,
               const std::function<bool(const std::string&)>& is_included) {
  constexpr double kRoundingError = 1e-9;
  struct RackCounts {
    double included_count = 0;
    double node_count = 0;
  };
  std::map<std::string_view, RackCounts> racks;
  bool has_first_node = true;
  for (const auto& [name, node] : nodes) {
    if (node.state != NodeState::kActive) continue;
    const bool has_node = is_included(name);
    if (racks.empty()) has_first_node = has_node;
    RackCounts& rack = racks[node.rack];
    rack.included_count += has_node ? 1 : 0;
    ++rack.node_count;
  }
  double surplus = 0;
  for (const auto& [name, rack] : racks) surplus += rack.included_count / rack.node_count - 0.5;
  return surplus > (has_first_node ? -kRoundingError : kRoundingError);
}

}  // namespace rwal
