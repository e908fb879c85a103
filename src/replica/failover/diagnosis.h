#pragma once

#include "replica/failover/feed_policy.h"
#include "replica/failover/symptom.h"

namespace rwal {

/// Finds the symptoms in one view of the cluster, and the remedy of each. It has no state of its own.
class Diagnosis {
 public:
  Diagnosis(const ClusterView& view, const ReplicaOptions& options) : view_(view), options_(options) {}

  /// Every node finds the same symptoms of `members`, and the primary acts.
  void check_members(NodePair members, const FeedPolicy& feeds);
  void add_missing_acknowledgment(NodePair members);
  /// Keeps the symptoms found so far, but this node will not act on them.
  void mark_as_observed() {
    for (Symptom& symptom : symptoms_) symptom.is_actionable = false;
  }
  /// On the primary: a standby that has left the epoch, and nodes that are fenced above it.
  void check_followers();
  /// On the primary. Adds the next epoch change on the way to `target`, whose standby may be null.
  void add_switchover(NodePair members, NodePair target, std::string cause);
  /// On another node, while `primary` leads: its request to take over, and faults that it cannot hand over.
  void check_primary(const NodeView& primary);
  /// On a node without a leader, `run_time` after its start.
  void check_succession(Duration run_time);

  /// In descending order of severity.
  [[nodiscard]] std::vector<Symptom> take_symptoms();

 private:
  void check_node_delay(NodePair members);
  void check_link(NodePair members, const FeedPolicy& feeds);
  void add_member_symptom(SymptomKind kind, const std::string& node, std::string_view description,
                          std::optional<NodePair> remedy, Duration extra_delay = {});
  [[nodiscard]] std::optional<NodePair> select_faster_link(NodePair members, const FeedPolicy& feeds) const;
  /// Returns the best pair of the other member and a spare.
  [[nodiscard]] std::optional<NodePair> select_replacement(NodePair members, const NodeView& member,
                                                           MemberRequirement requirement) const;
  [[nodiscard]] std::optional<NodePair> select_pair(const PairQuery& query) const {
    return rwal::select_pair(view_, options_, query);
  }

  const ClusterView& view_;
  const ReplicaOptions& options_;
  const NodeView& self_ = view_.get_self();
  std::vector<Symptom> symptoms_;
};

}  // namespace rwal
