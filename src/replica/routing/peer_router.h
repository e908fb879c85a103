#pragma once

#include "replica/maintenance/repairer.h"
#include "replica/replication/epoch_change.h"

namespace rwal {

/// Passes each message of another node to the component that handles it.
class PeerRouter {
 public:
  PeerRouter(const TimePoint& now, ReplicaObserver& observer, PeerTable& peers, Replicator& replicator,
             EpochChange& epoch_change, Repairer& repairer)
      : now_(now),
        observer_(observer),
        peers_(peers),
        replicator_(replicator),
        epoch_change_(epoch_change),
        repairer_(repairer) {}

  /// For a connection that `sender` has opened. After an error, it must be closed.
  Result<void> route_message(ConnectionId connection, const PeerHello& sender, Message&& message);
  /// For a connection that this node has opened.
  void route_reply(ConnectionId connection, Message&& message);

 private:
  const TimePoint& now_;
  ReplicaObserver& observer_;
  PeerTable& peers_;
  Replicator& replicator_;
  EpochChange& epoch_change_;
  Repairer& repairer_;
  TimePoint rejection_log_time_;
};

}  // namespace rwal
