#pragma once

#include <map>
#include <set>

#include "node/service/sequencer.h"

namespace rwal {

/// Tracks on the primary whether the holder of a writer name is alive. Leases are in memory only, and decide
/// only when a takeover may start: the committed open record does the fencing.
class LeaseService {
 public:
  LeaseService(const NodeOptions& options, const TimePoint& now, Network& network, const LocalLog& log,
               Sequencer& sequencer)
      : options_(options), now_(now), network_(network), log_(log), sequencer_(sequencer) {}

  /// The caller sends a returned error as `LeaseRefused`.
  Result<void> handle_request(ConnectionId connection, const LeaseRequest& request);
  void handle_disconnect(ConnectionId connection);
  void handle_tick() { update_restart_time(); }

  /// Fails with kWriterFenced if `open` is a takeover, and its `expected_holder` has lost the name or has a
  /// valid lease.
  Result<void> check_takeover(const OpenWriter& open);
  /// Returns true if `connection` renews a lease that has not ended.
  bool is_lease_valid(ConnectionId connection);

 private:
  /// Exists while a connection renews or watches it.
  struct Lease {
    Duration timeout{};  ///< The holder's, or the first client's until the holder renews.
    TimePoint renewal_time;
    uint64_t holder_id = 0;
    ConnectionId holder_connection = 0;
    bool is_released = false;  ///< `holder_connection` has closed.
    std::set<ConnectionId> connections;
  };
  using Leases = std::map<std::string, Lease>;

  void update_restart_time();
  /// Updates the lease to the name's current holder, and returns its state.
  LeaseState update_lease(Leases::iterator entry);

  const NodeOptions& options_;
  const TimePoint& now_;
  Network& network_;
  const LocalLog& log_;
  Sequencer& sequencer_;

  Leases leases_;
  std::map<ConnectionId, Leases::iterator> leases_by_connection_;
  Epoch epoch_;
  TimePoint update_time_;
  /// The end of the last epoch change or pause of this node. No lease ends shortly after that, because
  /// its holder may have been unable to renew it, or may be reconnecting.
  TimePoint restart_time_;
};

}  // namespace rwal
