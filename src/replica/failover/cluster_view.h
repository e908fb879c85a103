#pragma once

#include <string>
#include <vector>

#include "replica/failover/peer_table.h"

namespace rwal {

/// How good a node must be to become a standby.
enum class StandbyRequirement : uint8_t {
  kRunning,     ///< There is no primary: any node is better than none.
  kNotStalled,  ///< A member's disk is stalled: any disk that completes flushes is better.
  kCaughtUp,    ///< The pair is broken, and the primary can still bring a spare up to date first.
  kResponsive,  ///< The primary cannot bring a spare up to date, but its successor can.
  kHealthy,     ///< The pair works, however slowly: only a synchronized node with a responsive disk will do.
};

/// This node and its connected peers at one moment, as the failover policy sees them.
class ClusterView {
 public:
  ClusterView(NodeView self, const PeerTable& peers, const LogState& state);
  ClusterView(const ClusterView&) = delete;
  ClusterView& operator=(const ClusterView&) = delete;

  [[nodiscard]] const NodeView& get_self() const { return self_; }
  /// Includes this node.
  [[nodiscard]] const std::vector<const NodeView*>& get_nodes() const { return nodes_; }
  [[nodiscard]] const NodeView* find_node(const std::string& node) const;
  [[nodiscard]] bool is_complete() const { return is_complete_; }

  /// Returns false for a node that is stopped, removed or shutting down.
  [[nodiscard]] bool can_serve(const NodeView& node) const;
  [[nodiscard]] bool meets_requirement(const NodeView& node, StandbyRequirement requirement) const;
  /// Returns the nodes outside the rack of `primary` that could be its standby, best first.
  [[nodiscard]] std::vector<const NodeView*> rank_partners(const NodeView& primary,
                                                           StandbyRequirement requirement,
                                                           const std::string& excluded_node = {}) const;
  /// Returns the best healthy partner for `primary` that is not a member, or null.
  [[nodiscard]] const NodeView* find_spare(const NodeView& primary) const;
  /// Returns the best partner for this node, which is not the primary, or null. After timeouts it returns
  /// another.
  [[nodiscard]] const NodeView* select_takeover_partner() const;
  /// Returns the nodes whose log would be selected, in the order in which they should try.
  [[nodiscard]] std::vector<const NodeView*> rank_candidates() const;
  /// Returns true if a peer leads or follows an epoch change that can still succeed.
  [[nodiscard]] bool has_foreign_epoch_change() const;
  /// Returns true if the next batch of `node` is trimmed.
  [[nodiscard]] bool needs_reseed(const NodeView& node) const;
  [[nodiscard]] bool is_continuous(const NodeView& node) const;

 private:
  const NodeView self_;
  const LogState& state_;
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
