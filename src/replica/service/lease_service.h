#pragma once

#include <functional>
#include <map>
#include <set>

#include "replica/service/lease_clock.h"
#include "replica/service/sequencer.h"

namespace rwal {

/// Tracks on the primary whether the holder of a writer name is alive. Leases are in memory only, and decide
/// only when a takeover may start: the committed open record does the fencing.
class LeaseService {
 public:
  /// Returns when the standby's last heartbeat arrived, not counting pauses of this node.
  using HeartbeatTimeSource = std::function<std::optional<TimePoint>()>;

  LeaseService(const ReplicaOptions& options, const TimePoint& now, Network& network, const LocalLog& log,
               Sequencer& sequencer, HeartbeatTimeSource find_heartbeat_time);

  /// The caller sends a returned state, or a returned error as `LeaseRefused`.
  Result<std::optional<LeaseState>> handle_request(ConnectionId connection, const LeaseRequest& request);
  void handle_disconnect(ConnectionId connection);
  /// Call before this node closes `connection`, whose holder may be running. Its lease then ends only by
  /// timeout.
  void detach_holder(ConnectionId connection);
  void handle_tick();

  /// Fails with kWriterFenced if `open` is a takeover, and its `expected_holder` has lost the name or has a
  /// valid lease.
  Result<void> check_takeover(const OpenWriter& open);
  /// Returns true if `connection` renews a lease that has not ended.
  bool is_lease_valid(ConnectionId connection);

  // For `StandingLeases`. Both require that `connection` has sent a request.

  /// If `connection` is the holder's, `link` renews the lease from now on. It may be null.
  LeaseState set_link(ConnectionId connection, std::shared_ptr<const LeaseLink> link);
  /// Returns true if a link renews the lease that `connection` renews or watches.
  bool is_lease_standing(ConnectionId connection);

 private:
  /// Exists while a connection renews or watches it. Its times are those of `clock_`.
  struct Lease {
    Duration timeout{};  ///< The holder's, or the first client's until that is known.
    Duration renewal_time{};
    uint64_t holder_id = 0;
    ConnectionId holder_connection = 0;
    /// Set when `holder_connection` closes: the last interruption, which may have made the holder reconnect.
    std::optional<Duration> release_time;
    std::set<ConnectionId> connections;
    std::shared_ptr<const LeaseLink> link;
  };
  using Leases = std::map<std::string, Lease>;

  /// Returns the time of `clock_`.
  Duration update_clock();
  /// Updates the lease to the name's current holder, and returns its state.
  LeaseState update_lease(Leases::iterator entry);

  const ReplicaOptions& options_;
  const TimePoint& now_;
  Network& network_;
  const LocalLog& log_;
  Sequencer& sequencer_;
  const HeartbeatTimeSource find_heartbeat_time_;

  LeaseClock clock_;
  Leases leases_;
  std::map<ConnectionId, Leases::iterator> leases_by_connection_;
  /// The timeouts of the holders that took over under an earlier primary and have not renewed here, by
  /// writer_id.
  std::map<uint64_t, Duration> inherited_timeouts_;
  Epoch epoch_;
  TimePoint request_time_;   ///< Of the last request of any client.
  Duration restart_time_{};  ///< The end of the last epoch change, at which every lease restarts.
};

}  // namespace rwal
