#include "recovery/operations/restored_removals.h"

#include <algorithm>

#include "archive/format/archive_marker.h"
#include "recovery/archived_state.h"

namespace rwal {

Result<void> restore_node_removals(const ClusterConfig& config, const NodeConfig& node, ArchiveReader& reader,
                                   LogState& state) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker,
                        read_archive_marker(reader.get_store(), reader.get_log_id()));
  // A certificate names its log.
  if (!node.tls || (!marker.log_name.empty() && marker.log_name != config.log_name)) {
    for (const NodeConfig& configured : config.nodes) state.nodes.erase(configured.name);
    return {};
  }
  RWAL_ASSIGN_OR_RETURN(const LogState last_state, load_last_readable_state(reader, state));
  state.nodes = last_state.nodes;
  const auto can_be_standby = [&](const NodeConfig& other) {
    return other.rack != node.rack && !state.is_node_removed(other.name);
  };
  if (state.nodes.empty() ||
      (!state.is_node_removed(node.name) && std::ranges::any_of(config.nodes, can_be_standby)))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the log has removed_nodes={}, whose certificates stay without rights; --node and a node "
                    "in another rack need other names",
                    fmt::join(state.list_removed_nodes(), ","));
}

}  // namespace rwal
