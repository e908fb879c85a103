#pragma once

#include <string>
#include <vector>

#include "replica/failover/slowness.h"

namespace rwal {

/// A candidate or a standby that is only slow succeeds in its second attempt, which has twice the timeout.
inline constexpr uint64_t kAttemptsPerTurn = 2;

/// How good a node must be to become a member.
enum class MemberRequirement : uint8_t {
  kRunning,     ///< There is no primary: any node is better than none.
  kNotStalled,  ///< A member's disk is stalled: any disk that completes flushes is better.
  /// A node that is fenced above the active epoch accepts no stream of it, so it catches up only in an epoch
  /// change.
  kCaughtUpOrFenced,
  kCaughtUp,    ///< The primary can still bring a spare up to date first.
  kResponsive,  ///< It has space and a recent flush. The primary cannot bring it up to date, but its
                ///< successor can.
  kHealthy,     ///< The pair works, however slowly: only a responsive and synchronized node will do.
};

/// This node and its connected peers at one moment, as the failover policy sees them.
class ClusterView {
 public:
  ClusterView(NodeView self, const PeerTable& peers, const LogState& state);
  ClusterView(const ClusterView&) = delete;
  ClusterView& operator=(const ClusterView&) = delete;

  [[nodiscard]] const NodeView& get_self() const { return self_; }
  /// This node, and then the others by name.
  [[nodiscard]] const std::vector<const NodeView*>& get_nodes() const { return nodes_; }
  [[nodiscard]] const NodeView* find_node(const std::string& node) const;
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  /// Null without a `HealthMonitor`.
  [[nodiscard]] NodeHealth* find_node_health() const { return node_health_; }

  /// Returns false for a node that is stopped, removed or shutting down.
  [[nodiscard]] bool can_serve(const NodeView& node) const;
  [[nodiscard]] bool meets_requirement(const NodeView& node, MemberRequirement requirement) const;
  /// Returns the active pair, if both of its processes run and are in this view.
  [[nodiscard]] std::optional<NodePair> find_members() const;
  /// Returns the two nodes, if they could become the members now.
  [[nodiscard]] std::optional<NodePair> find_healthy_pair(const std::string& primary,
                                                          const std::string& standby) const;
  /// Like the free function, but this node's view alone decides about its own connections.
  [[nodiscard]] bool are_connected(const NodeView& first, const NodeView& second) const;
  /// Returns the nodes whose log would be selected, in the order in which they should try.
  [[nodiscard]] std::vector<const NodeView*> rank_candidates(const ReplicaOptions& options) const;
  /// Returns true if a peer leads or follows an epoch change that can still succeed.
  [[nodiscard]] bool has_foreign_epoch_change() const;
  /// On a node without a leader: returns true if the primary should get time to replace this node.
  [[nodiscard]] bool may_primary_work() const;
  /// Returns true if the next batch of `node` is trimmed.
  [[nodiscard]] bool needs_reseed(const NodeView& node) const {
    return node.state.log.end.batch_index < state_.trimmed.batch_index;
  }
  [[nodiscard]] bool is_continuous(const NodeView& node) const {
    return active_ && active_->is_continuous(node.member);
  }
  [[nodiscard]] bool is_active_primary(const NodeView& node) const {
    return active_ && active_->primary == node.member;
  }

 private:
  const NodeView self_;
  const std::optional<ActiveEpoch>& active_ = self_.state.active;
  const LogState& state_;
  NodeHealth* const node_health_;
  std::vector<const NodeView*> nodes_;
  bool is_complete_ = true;
};

/// Returns true if the heartbeats between the two nodes arrive in both directions.
bool are_connected(const NodeView& first, const NodeView& second);
/// Returns false if `node` reports a problem that would make its epoch change fail now.
bool can_change_epoch(const NodeView& node);
/// Returns how many epoch changes of `candidate` have timed out since the last activation.
uint64_t count_timeouts(const NodeView& candidate);
/// Returns why `ClusterView::can_serve` is false for `node`.
std::string_view describe_retirement(const NodeView& node);

}  // namespace rwal
