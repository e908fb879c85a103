#pragma once

#include "replica/service/instance_table.h"

namespace rwal {

/// Decides which `LeaseRequest`s are *standing*: each renewal of their `LeaseLink` repeats them. A request
/// stands only while the answer to a repetition would tell its sender nothing.
class StandingLeases {
 public:
  StandingLeases(const ReplicaOptions& options, Network& network, const LocalLog& log, LeaseService& leases,
                 InstanceTable& instances)
      : links_(options.lease_links), network_(network), log_(log), leases_(leases), instances_(instances) {}

  /// For a request that `InstanceTable` has recorded and admitted. Returns true if it stands.
  bool start_standing(ConnectionId connection, const LeaseRequest& request);
  /// For a connection that has closed, or has sent another request.
  void remove_connection(ConnectionId connection) { connections_.erase(connection); }
  /// Ends the requests for `name` that can no longer stand, and tells their senders.
  void check_requests(const std::string& name);
  void handle_tick();

  /// Returns true if all instances have a standing request, and `handle_tick` would end none.
  [[nodiscard]] bool is_idle() const;

 private:
  bool can_stand(ConnectionId connection, const LeaseRequest& request, const LeaseLink& link);

  const LeaseLinks* links_;  ///< Null for the initial log.
  Network& network_;
  const LocalLog& log_;
  LeaseService& leases_;
  InstanceTable& instances_;

  std::set<ConnectionId> connections_;
  // As of the last tick.
  BatchIndex checked_batch_index_;
  uint64_t checked_end_count_ = 0;
};

}  // namespace rwal
