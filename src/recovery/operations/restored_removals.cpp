#include "recovery/operations/restored_removals.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "archive/format/archive_marker.h"
#include "archive/upload/unreadable_object_store.h"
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
  Result<LogState> last_state = load_archived_state(reader);
  if (is_damage(last_state)) {
    fmt::print(stderr, "warning: node removals in a lost or damaged object are not restored: {}\n",
               last_state.error().message);
    last_state = state;
    RWAL_RETURN_IF_ERROR(replay_intact_node_records(reader, *last_state));
  }
  RWAL_RETURN_IF_ERROR(last_state);
  state.nodes = last_state->nodes;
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

Result<RecoveredRemovals> find_lost_removals(const ClusterConfig& config, const NodeConfig& node,
                                             const EpochRecord& record, ObjectStore* archive,
                                             const StoredLog& log, const LogState& kept) {
  RecoveredRemovals removals;
  std::set<std::string> names(record.removed_nodes.begin(), record.removed_nodes.end());
  std::erase_if(names, [&](const std::string& name) { return kept.is_node_removed(name); });
  const auto add_later_removals = [&](const LogState& later) {
    if (later.end.get_rank() <= kept.end.get_rank()) return;
    // `kept` can name a removal that is after its end, which the rewrite of an untrimmed log drops.
    std::ranges::copy(later.list_removed_nodes(), std::inserter(names, names.end()));
  };
  add_later_removals(log.state);
  if (archive != nullptr) {
    ArchiveReader reader(*archive, log.identity.log_id);
    if (const Result<LogState> archived = load_archived_state(reader)) {
      add_later_removals(*archived);
    } else if (archived.error().code != ErrorCode::kNotFound) {
      removals.report += fmt::format("warning: cannot read all node removals in the archive: {}\n",
                                     archived.error().message);
      if (is_damage(archived) || is_object_unreadable(archived)) {
        UnreadableObjectStore intact_objects(*archive, log.identity.log_id);
        LogState later = kept;
        // The warning also covers a failure of this replay.
        std::ignore = replay_intact_node_records(ArchiveReader(intact_objects, log.identity.log_id), later);
        add_later_removals(later);
      }
    }
  }
  if (names.erase(node.name) > 0 && !kept.is_node_removed(node.name))
    removals.report += fmt::format("warning: node={} was removed later, and is admitted again\n", node.name);
  if (!node.tls) {
    for (const NodeConfig& configured : config.nodes) names.erase(configured.name);
  }
  std::set<std::string> all_names = names;
  std::ranges::copy(kept.list_removed_nodes(), std::inserter(all_names, all_names.end()));
  if (!all_names.empty()) {
    removals.report +=
        fmt::format("removed_nodes={} stay removed until `rwal node add`\n", fmt::join(all_names, ","));
  }
  if (kept.is_node_removed(node.name))
    removals.report += fmt::format("warning: node={} leaves once two other nodes have its log\n", node.name);
  if (names.empty()) return removals;
  if (std::ranges::none_of(config.nodes, [&](const NodeConfig& other) {
        return other.rack != node.rack && !names.contains(other.name) && !kept.is_node_removed(other.name);
      })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "nothing was changed; the log has removed_nodes={}, whose certificates stay without "
                      "rights; a node in another rack needs another name",
                      fmt::join(names, ","));
  }
  for (const std::string& name : names) removals.records.push_back({.node = name, .is_removed = true});
  return removals;
}

}  // namespace rwal
