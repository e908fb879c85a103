#include "replica/failover/cluster_problems.h"

#include <algorithm>

#include "replica/failover/slowness.h"

namespace rwal {
namespace {

/// Returns why `node` could not be a member of the next epoch.
std::optional<Problem> check_survivor(const ClusterView& view, const NodeView& node) {
  const auto describe = [&](std::string_view cause, const char* action) {
    return Problem{fmt::format("{} {}", node.member.node, cause), action};
  };
  const Heartbeat& state = node.state;
  if (!view.can_serve(node))
    return describe(describe_retirement(node), "start it again, or add another node");
  if (!state.blocking_problem.empty())
    return describe("reports " + state.blocking_problem, "follow the action for that problem");
  if (!state.disk.is_responsive) return describe("does not complete flushes promptly", "check its disk");
  if (!state.disk.has_space) return describe("lacks space", "free space in its file system or in the log");
  if (!state.is_synchronized)
    return describe("is not synchronized", "wait while its lag falls; otherwise check its disk and network");
  return std::nullopt;
}

/// Returns why `survivor` could not start an epoch without the other member.
std::optional<Problem> check_takeover(const ClusterView& view, const NodeView& survivor) {
  if (auto problem = check_survivor(view, survivor)) return problem;
  std::optional<Problem> problem =
      Problem{fmt::format("no spare is reachable outside rack={}", survivor.rack),
              "start or add a node in a third rack"};
  for (const NodeView* spare : view.get_nodes()) {
    if (view.is_continuous(*spare) || spare->rack == survivor.rack) continue;
    problem = check_survivor(view, *spare);
    if (problem) continue;
    if (are_connected(survivor, *spare)) break;
    problem =
        Problem{fmt::format("{} is not connected to the spare {}", survivor.member.node, spare->member.node),
                "follow the action for that problem"};
  }
  return problem;
}

Problem describe_disconnection(const NodeView& first, const NodeView& second) {
  const std::string names = fmt::format("{} and {}", first.member.node, second.member.node);
  if (!first.state.network.links.contains(second.member.node) &&
      !second.state.network.links.contains(first.member.node)) {
    return {names + " do not know each other's address",
            "record the newer node with `rwal node add`, and list all nodes in every cluster.toml",
            "nodes_disconnected"};
  }
  return {names + " do not reach each other",
          "check the network between them, their addresses and their certificates", "nodes_disconnected"};
}

std::string describe_link(const NodeView& primary, const NodeView& node) {
  const double loss = std::max(primary.get_link(node.member.node).loss.fraction,
                               node.get_link(primary.member.node).loss.fraction);
  return fmt::format("delay={:.1f}ms and loss={:.1f}%", 1000 * to_seconds(get_link_delay(primary, node)),
                     100 * loss);
}

std::optional<Problem> find_slow_link(const NodeView& primary, const NodeView& first,
                                      const NodeView& second) {
  const bool is_slower = has_slower_link({&primary, &first}, {&primary, &second});
  // The idle link to a relayed spare does not show whether the primary lacks bandwidth.
  const bool may_primary_be_slow = first.state.role == Role::kStandby && are_connected(first, second) &&
                                   has_slower_link({&primary, &first}, {&first, &second});
  if (!primary.get_link(first.member.node).was_synchronized || !(is_slower || may_primary_be_slow))
    return std::nullopt;
  std::string suspects = (is_slower ? first : primary).member.node;
  if (is_slower && may_primary_be_slow) suspects += " and of " + primary.member.node;
  return Problem{
      fmt::format("the link to {} is slow, with {}; the link to {} has {}", first.member.node,
                  describe_link(primary, first), second.member.node, describe_link(primary, second)),
      fmt::format("check the network of {} for delay, packet loss and a lack of bandwidth", suspects),
      "slow_link"};
}

}  // namespace

std::optional<Problem> find_failover_problem(const ClusterView& view) {
  const Member& member = view.get_self().state.active->get_standby();
  const NodeView* standby = view.find_node(member.node);
  std::optional<Problem> problem =
      standby == nullptr || standby->member != member
          ? Problem{fmt::format("the standby {} is unreachable", member.node), "start or reconnect it"}
          : check_takeover(view, *standby);
  if (!problem) problem = check_takeover(view, view.get_self());
  if (!problem) return std::nullopt;
  return Problem{"the log cannot fail over: " + problem->description, problem->action, "cannot_fail_over"};
}

void append_link_problems(const ClusterView& view, std::vector<Problem>& problems) {
  std::vector<const NodeView*> peers = view.get_nodes();
  std::erase_if(peers,
                [&](const NodeView* node) { return node == &view.get_self() || !view.can_serve(*node); });
  for (const NodeView* first : peers) {
    std::optional<Problem> slow_link;
    for (const NodeView* second : peers) {
      if (first->member.node < second->member.node && !are_connected(*first, *second))
        problems.push_back(describe_disconnection(*first, *second));
      if (!slow_link && (second->rack != view.get_self().rack || first->state.role == Role::kStandby))
        slow_link = find_slow_link(view.get_self(), *first, *second);
    }
    if (slow_link) problems.push_back(std::move(*slow_link));
  }
}

void append_stall_problems(const ClusterView& view, std::vector<Problem>& problems) {
  for (const NodeView* node : view.get_nodes()) {
    if (node->state.network.recurring_pause > Duration{} && view.is_continuous(*node)) {
      problems.push_back(
          {fmt::format("the process of {} pauses repeatedly, and commits wait for it", node->member.node),
           "check its machine for a lack of CPU time or memory, and for a CPU quota", "node_pauses"});
    }
    const DiskHealth& disk = node->state.disk;
    if (disk.recurring_stall <= 2 * disk.flush_latency ||
        std::ranges::none_of(view.get_nodes(),
                             [&](const NodeView* other) { return is_node_slower(*node, *other); }))
      continue;
    problems.push_back({fmt::format("the disk of {} stalls repeatedly, for {:.0f}ms", node->member.node,
                                    1000 * to_seconds(disk.recurring_stall)),
                        "check that disk, and the other programs that use it", "disk_stalls_repeatedly"});
  }
}

void append_duplicate_problems(const ReplicaOptions& options, const PeerTable& peers,
                               std::vector<Problem>& problems) {
  for (const auto& [node, peer] : peers.get_peers()) {
    // After a power loss, the previous process counts as running for one failure_timeout.
    if (!peer.duplicate ||
        peer.duplicate->last_time - peer.duplicate->first_time < 2 * options.failure_timeout)
      continue;
    problems.push_back({fmt::format("two processes run as node={}: the one at address={} is in use, and the "
                                    "one at address={} is rejected",
                                    node, peer.address, peer.duplicate->address),
                        "stop one of them, or give it a name of its own", "duplicate_node"});
  }
}

void append_setting_problems(const ReplicaOptions& options, const PeerTable& peers,
                             std::vector<Problem>& problems) {
  for (const auto& [node, peer] : peers.get_peers()) {
    const PeerHello* hello = peers.find_hello(peer.heartbeat_connection);
    if (hello == nullptr) continue;
    for (const auto& [key, value] : options.shared_settings) {
      // Another release may lack the key.
      const auto setting = hello->shared_settings.find(key);
      if (setting == hello->shared_settings.end() || setting->second == value) continue;
      problems.push_back({fmt::format("the settings differ: {} has {}={:?}, but {} has {}={:?}", node, key,
                                      setting->second, options.node, key, value),
                          "give all nodes the same cluster.toml, and restart each node whose value changes",
                          "settings_differ"});
    }
  }
}

}  // namespace rwal
