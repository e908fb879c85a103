#include "replica/failover/cluster_view.h"

#include <algorithm>
#include <tuple>

#include "replica/log/selection.h"

namespace rwal {
namespace {

/// A new standby copies this much within a fraction of `failure_timeout`.
constexpr uint64_t kMaxCaughtUpLagBytes = 16 * kMiB;

}  // namespace

bool are_connected(const NodeView& first, const NodeView& second) {
  return first.receives_from(second.member.node) && second.receives_from(first.member.node);
}

bool can_change_epoch(const NodeView& node) {
  return node.state.blocking_problem.empty() || node.state.blocking_problem == kEtcdEndpointProblem;
}

uint64_t count_timeouts(const NodeView& candidate) {
  uint64_t total_count = 0;
  for (const auto& [standby, count] : candidate.state.timeout_counts) total_count += count;
  return total_count;
}

std::string_view describe_retirement(const NodeView& node) {
  if (node.state.is_shutting_down) return "is shutting down";
  return node.state.role == Role::kStopped ? "has stopped" : "was removed";
}

ClusterView::ClusterView(NodeView self, const PeerTable& peers, const LogState& state)
    : self_(std::move(self)), state_(state), node_health_(peers.find_node_health()), nodes_{&self_} {
  for (const auto& [node, peer] : peers.get_peers()) {
    if (peer.is_connected) nodes_.push_back(&peer);
    is_complete_ &= peer.is_connected;
  }
}

const NodeView* ClusterView::find_node(const std::string& node) const {
  const auto found = std::find_if(nodes_.begin(), nodes_.end(),
                                  [&](const NodeView* view) { return view->member.node == node; });
  return found == nodes_.end() ? nullptr : *found;
}

bool ClusterView::can_serve(const NodeView& node) const {
  return node.state.role != Role::kStopped && node.state.role != Role::kStarting &&
         !node.state.is_shutting_down && !state_.is_node_removed(node.member.node);
}

bool ClusterView::meets_requirement(const NodeView& node, MemberRequirement requirement) const {
  using enum MemberRequirement;
  const Heartbeat& state = node.state;
  if (!can_serve(node) || (requirement != kRunning && state.disk.is_stalled)) return false;
  if (requirement == kRunning || requirement == kNotStalled) return true;
  if (requirement == kResponsive || requirement == kHealthy)
    return state.disk.is_responsive && state.disk.has_space &&
           (requirement == kResponsive || state.is_synchronized);
  return state.is_synchronized || state.log.end.offset + kMaxCaughtUpLagBytes >= state_.end.offset ||
         (requirement == kCaughtUpOrFenced && state.fence_epoch > self_.state.fence_epoch);
}

std::optional<NodePair> ClusterView::find_members() const {
  if (!active_ || active_->standbys.empty()) return std::nullopt;
  const NodePair pair{find_node(active_->primary.node), find_node(active_->get_standby().node)};
  const auto is_running = [&](const NodeView* node) { return node != nullptr && is_continuous(*node); };
  return is_running(pair.primary) && is_running(pair.standby) ? std::optional(pair) : std::nullopt;
}

std::optional<NodePair> ClusterView::find_healthy_pair(const std::string& primary,
                                                       const std::string& standby) const {
  const NodePair pair{find_node(primary), find_node(standby)};
  for (const NodeView* node : {pair.primary, pair.standby}) {
    if (node == nullptr || !meets_requirement(*node, MemberRequirement::kHealthy)) return std::nullopt;
  }
  const bool can_start = pair.primary->rack != pair.standby->rack &&
                         are_connected(*pair.primary, *pair.standby) && can_change_epoch(*pair.primary);
  return can_start ? std::optional(pair) : std::nullopt;
}

bool ClusterView::are_connected(const NodeView& first, const NodeView& second) const {
  return &first == &self_ || &second == &self_ || rwal::are_connected(first, second);
}

std::vector<const NodeView*> ClusterView::rank_candidates(const ReplicaOptions& options) const {
  std::vector<Fenced> expected_replies;
  for (const NodeView* node : nodes_) {
    if (node->state.role != Role::kStopped)
      expected_replies.push_back({.sender = node->member, .log = node->state.log});
  }
  std::vector<const NodeView*> candidates = nodes_;
  // A spare outranks both members only if both have lost data, and then the operator must decide. A removed
  // member may hold the only complete log, so it leads until it can hand over.
  std::erase_if(candidates, [&](const NodeView* node) {
    return node->state.role == Role::kStopped || node->state.is_shutting_down ||
           (active_ && active_->find_member(node->member.node) == nullptr) ||
           !is_log_selectable(active_, node->state.log.end, expected_replies);
  });
  const auto create_key = [&](const NodeView* node) {
    const std::string& name = node->member.node;
    return std::tuple(!can_serve(*node), node->state.disk.is_stalled,
                      count_timeouts(*node) / kAttemptsPerTurn, !is_continuous(*node),
                      !active_ || active_->primary.node != name, options.get_placement_index(name),
                      std::string_view(name));
  };
  std::ranges::sort(candidates, {}, create_key);
  return candidates;
}

bool ClusterView::has_foreign_epoch_change() const {
  const Epoch active_epoch = active_ ? active_->epoch : Epoch{};
  return std::any_of(nodes_.begin() + 1, nodes_.end(), [&](const NodeView* node) {
    return node->state.fence_epoch > active_epoch && node->state.fence_epoch >= self_.state.fence_epoch &&
           (node->state.role == Role::kCandidate || node->state.has_leader);
  });
}

bool ClusterView::may_primary_work() const {
  const std::string name = active_ ? active_->primary.node : "";
  const PeerNode* process = node_health_ != nullptr ? node_health_->find_peer(name) : nullptr;
  // The reports of the other nodes would arrive only after a round with all their replicas.
  if (process != nullptr && process->has_exited) return false;
  // Its last heartbeat may be older than the news of its epoch, or another node may still reach it.
  return std::ranges::any_of(nodes_, [&](const NodeView* node) {
    return (is_active_primary(*node) && node->state.fence_epoch < active_->epoch) ||
           (node->state.has_leader && node->state.fence_epoch >= self_.state.fence_epoch &&
            std::ranges::count(node->silent_nodes, name) == 0);
  });
}

}  // namespace rwal
