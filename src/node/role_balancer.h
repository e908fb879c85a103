#pragma once

#include <set>

#include "node/node_service.h"

namespace rwal {

/// Returns the roles of this node's primaries to the pair that the catalog prefers, a few logs at a time.
///
/// Failovers and moves leave the roles wherever they were available. A restarted or new node would otherwise
/// stay a spare of all its logs. A few displaced logs stay as they are, such as after `rwal switchover`,
/// unless they have a `primary_rack`, or the catalog has just changed their pair.
class RoleBalancer {
 public:
  explicit RoleBalancer(const NodeContext& context) : context_(context) {}

  /// Returns true if `log` has a new preferred pair, and has or had a replica on this node.
  bool handle_changed_log(const CatalogLog& before, const CatalogLog& log);
  /// The replica may have become the primary of another pair.
  void request_check(ReplicaId id) { candidate_ids_.insert(id); }
  /// Starts a few epoch changes. Returns the delay until the next call.
  Duration restore_roles();

 private:
  /// A delay that doubles with each restart, and returns to its minimum after a long time without one.
  struct Delay {
    TimePoint end_time;
    Duration duration{};

    void restart_delay(TimePoint now, Duration min_duration);
  };

  struct NodeSession {
    uint64_t session_id = 0;
    Delay delay;  ///< Until the node gets roles.
  };

  /// A change of a log's preferred pair in the catalog.
  struct Reassignment {
    TimePoint time;
    Epoch epoch;              ///< The active one at `time`.
    std::string move_target;  ///< Empty unless the change has ended a move.
  };

  void update_sessions();
  /// Returns false while `node` may fail again.
  [[nodiscard]] bool may_take_role(const HostedReplica& hosted, const std::string& node) const;
  /// Returns null unless the replica is the primary of another pair than the preferred one.
  [[nodiscard]] const CatalogLog* find_displaced_log(const HostedReplica& hosted) const;
  /// Delays the return of roles to the node that `log` has just left, unless the catalog has caused that.
  void record_displacement(const HostedReplica& hosted, const CatalogLog& log);

  const NodeContext& context_;
  std::set<ReplicaId> candidate_ids_;  ///< No other replica is the primary of a displaced log.
  std::map<std::string, NodeSession> sessions_;
  std::map<std::string, Delay> role_loss_delays_;  ///< By node. Until it gets roles again.
  std::map<LogId, Epoch> displaced_epochs_;        ///< At the last call.
  std::map<LogId, Delay> retry_delays_;
  std::map<LogId, Reassignment> reassignments_;
  bool is_restoring_ = false;
};

}  // namespace rwal
