#include "replica/service/format_upgrade.h"

#include <fmt/ranges.h>

namespace rwal {

FormatSupport list_format_support(const std::string& own_node, const PeerTable& peers,
                                  const LogState& state) {
  FormatSupport support{{own_node, kMaxFormatVersion}};
  // The peer table learns of an added node only at its next tick.
  for (const auto& [node, record] : state.nodes) {
    if (!record.is_removed) support.try_emplace(node);
  }
  for (const auto& [node, peer] : peers.get_peers()) {
    if (const PeerHello* hello = peers.find_hello(peer.heartbeat_connection)) {
      support[node] = hello->max_format_version;
    } else if (!state.is_node_removed(node)) {
      support.try_emplace(node);
    }
  }
  return support;
}

Result<FormatUpgraded> plan_format_upgrade(uint32_t current_version, const FormatSupport& support) {
  uint32_t lowest_version = UINT32_MAX;
  uint32_t highest_version = current_version;
  std::vector<std::string> unreachable_nodes;
  for (const auto& [node, version] : support) {
    if (!version) unreachable_nodes.push_back(node);
    lowest_version = std::min(lowest_version, version.value_or(lowest_version));
    highest_version = std::max(highest_version, version.value_or(highest_version));
  }
  if (lowest_version > current_version && !unreachable_nodes.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "format_version={} needs every node, but node={} is unreachable; start or remove it",
                      lowest_version, fmt::join(unreachable_nodes, ","));
  }
  FormatUpgraded upgrade{current_version, std::max(current_version, lowest_version)};
  for (const auto& [node, version] : support) {
    if (version && *version < highest_version) upgrade.outdated_nodes.push_back(node);
  }
  return upgrade;
}

void add_format_problems(uint32_t current_version, const FormatSupport& support,
                         std::vector<Problem>& problems) {
  for (const auto& [node, version] : support) {
    if (!version || *version >= current_version) continue;
    problems.push_back({fmt::format("node={} has max_format_version={}, but the log has format_version={}",
                                    node, *version, current_version),
                        "install the release of the other nodes on it", "unsupported_format"});
  }
}

}  // namespace rwal
