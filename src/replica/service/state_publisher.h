#pragma once

#include "replica/failover/disk_monitor.h"
#include "replica/log/problem_registry.h"
#include "replica/maintenance/archiver.h"
#include "replica/replication/epoch_change.h"
#include "replica/service/topology_broadcaster.h"

namespace rwal {

/// Describes the node to peers in heartbeats, and to clients in topologies.
class StatePublisher {
 public:
  StatePublisher(const ReplicaOptions& options, const BatchClock& clock, const Membership& membership,
                 Network& network, const Retention& retention, const LocalLog& log, const DiskMonitor& disk,
                 const Replicator& replicator, const EpochChange& epoch_change, const Archiver& archiver,
                 const FailoverPolicy& policy, PeerTable& peers, const LinkMonitor& links,
                 const ProblemRegistry& problems)
      : options_(options),
        clock_(clock),
        membership_(membership),
        broadcaster_(network),
        retention_(retention),
        log_(log),
        disk_(disk),
        replicator_(replicator),
        epoch_change_(epoch_change),
        archiver_(archiver),
        policy_(policy),
        peers_(peers),
        links_(links),
        problems_(problems) {}

  void handle_tick();
  void add_watcher(ConnectionId connection, const WatchTopology& watch, TimePoint now) {
    broadcaster_.add_watcher(connection, watch, now);
  }
  void remove_watcher(ConnectionId connection) { broadcaster_.remove_watcher(connection); }
  /// Sends a heartbeat if one is due or the role has changed, and the topology if it has changed.
  void publish_changes();

  [[nodiscard]] ClusterView create_view() const;

 private:
  void publish_heartbeat();
  [[nodiscard]] Heartbeat create_heartbeat() const;
  /// Omits the fields that describe the node, and those that change with time alone.
  [[nodiscard]] Heartbeat create_report() const;
  [[nodiscard]] Topology create_topology() const;

  const ReplicaOptions& options_;
  const BatchClock& clock_;
  const Membership& membership_;
  TopologyBroadcaster broadcaster_;
  const Retention& retention_;
  const LocalLog& log_;
  const DiskMonitor& disk_;
  const Replicator& replicator_;
  const EpochChange& epoch_change_;
  const Archiver& archiver_;
  const FailoverPolicy& policy_;
  PeerTable& peers_;
  const LinkMonitor& links_;
  const ProblemRegistry& problems_;
  std::string blocking_problem_;
  bool is_heartbeat_due_ = false;
  Heartbeat sent_heartbeat_;
};

}  // namespace rwal
