#include "replica/failover/cluster_view.h"

#include <algorithm>
#include <tuple>

#include "replica/failover/slowness.h"
#include "replica/log/selection.h"

namespace rwal {
namespace {

/// A new standby copies this much within a fraction of `failure_timeout`.
constexpr uint64_t kMaxCaughtUpLagBytes = 16 * kMiB;
/// A candidate or a standby that is only slow succeeds in its second attempt, which has twice the timeout.
constexpr uint64_t kAttemptsPerTurn = 2;

/// Sorts by descending `get_key`, then by name.
template <typename GetKey>
void sort_best_first(std::vector<const NodeView*>& nodes, GetKey get_key) {
  std::sort(nodes.begin(), nodes.end(), [&](const NodeView* left, const NodeView* right) {
    return std::pair(get_key(*right), left->member.node) < std::pair(get_key(*left), right->member.node);
  });
}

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
    : self_(std::move(self)), state_(state), nodes_{&self_} {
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

bool ClusterView::meets_requirement(const NodeView& node, StandbyRequirement requirement) const {
  if (!can_serve(node)) return false;
  if (requirement == StandbyRequirement::kResponsive) return node.state.disk.is_responsive;
  if (requirement == StandbyRequirement::kHealthy)
    return node.state.is_synchronized && node.state.disk.is_responsive;
  if (requirement == StandbyRequirement::kRunning) return true;
  if (node.state.disk.is_stalled) return false;
  return requirement == StandbyRequirement::kNotStalled || node.state.is_synchronized ||
         node.state.log.end.offset + kMaxCaughtUpLagBytes >= state_.end.offset;
}

std::vector<const NodeView*> ClusterView::rank_partners(const NodeView& primary,
                                                        StandbyRequirement requirement,
                                                        const std::string& excluded_node) const {
  std::vector<const NodeView*> partners = nodes_;
  std::erase_if(partners, [&](const NodeView* node) {
    return node->rack == primary.rack || node->member.node == excluded_node ||
           !meets_requirement(*node, requirement);
  });
  sort_best_first(partners, [&](const NodeView& node) {
    bool has_fast_disk = true;
    bool has_fast_link = true;
    for (const NodeView* other : nodes_) {
      if (other == &primary || !meets_requirement(*other, StandbyRequirement::kHealthy)) continue;
      has_fast_disk &= !has_slower_disk(node, *other);
      has_fast_link &= !has_slower_link(primary, node, *other);
    }
    return std::tuple(!node.state.disk.is_stalled, node.state.disk.has_space,
                      meets_requirement(node, StandbyRequirement::kCaughtUp),
                      meets_requirement(node, StandbyRequirement::kHealthy), has_fast_disk, has_fast_link,
                      can_change_epoch(node), is_continuous(node), node.state.log.end.offset);
  });
  return partners;
}

const NodeView* ClusterView::find_spare(const NodeView& primary) const {
  for (const NodeView* partner : rank_partners(primary, StandbyRequirement::kHealthy)) {
    if (!is_continuous(*partner) && partner->state.disk.has_space) return partner;
  }
  return nullptr;
}

const NodeView* ClusterView::select_takeover_partner() const {
  const auto partners = rank_partners(self_, StandbyRequirement::kRunning);
  if (partners.empty()) return nullptr;
  return *std::ranges::min_element(partners, {}, [&](const NodeView* node) {
    const auto entry = self_.state.timeout_counts.find(node->member.node);
    const uint64_t count = entry == self_.state.timeout_counts.end() ? 0 : entry->second;
    return std::pair(node->state.disk.is_stalled, (count + count_timeouts(*node)) / kAttemptsPerTurn);
  });
}

std::vector<const NodeView*> ClusterView::rank_candidates() const {
  const std::optional<ActiveEpoch>& active = self_.state.active;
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
           (active && active->find_member(node->member.node) == nullptr) ||
           !is_log_selectable(active, node->state.log.end, expected_replies);
  });
  sort_best_first(candidates, [&](const NodeView& node) {
    return std::tuple(can_serve(node), !node.state.disk.is_stalled,
                      -static_cast<int64_t>(count_timeouts(node) / kAttemptsPerTurn), is_continuous(node),
                      active && active->primary.node == node.member.node);
  });
  return candidates;
}

bool ClusterView::has_foreign_epoch_change() const {
  const Epoch active_epoch = self_.state.active ? self_.state.active->epoch : Epoch{};
  return std::any_of(nodes_.begin() + 1, nodes_.end(), [&](const NodeView* node) {
    return node->state.fence_epoch > active_epoch && node->state.fence_epoch >= self_.state.fence_epoch &&
           (node->state.role == Role::kCandidate || node->state.has_leader);
  });
}

bool ClusterView::needs_reseed(const NodeView& node) const {
  return node.state.log.end.batch_index < state_.trimmed.batch_index;
}

bool ClusterView::is_continuous(const NodeView& node) const {
  return self_.state.active && self_.state.active->is_continuous(node.member);
}

}  // namespace rwal
