#pragma once

#include "replica/service/state_publisher.h"

namespace rwal {

/// Reports the node's role, and the problems between it and its peers.
class ClusterReporter {
 public:
  ClusterReporter(const ReplicaOptions& options, const Membership& membership, const LocalLog& log,
                  const PeerTable& peers, const Replicator& replicator, const EpochChange& epoch_change,
                  const StatePublisher& publisher)
      : options_(options),
        membership_(membership),
        log_(log),
        peers_(peers),
        replicator_(replicator),
        epoch_change_(epoch_change),
        publisher_(publisher) {}

  void add_status(NodeStatus& status) const;
  /// Requires that the node is the primary.
  void add_failover_status(NodeStatus& status) const;
  /// After `add_status`, on any other node. Adds its lag, or why it follows no primary.
  void add_follower_status(NodeStatus& status) const;
  void add_peer_problems(std::vector<Problem>& problems) const;

 private:
  void add_missing_primary_problem(NodeStatus& status) const;

  const ReplicaOptions& options_;
  const Membership& membership_;
  const LocalLog& log_;
  const PeerTable& peers_;
  const Replicator& replicator_;
  const EpochChange& epoch_change_;
  const StatePublisher& publisher_;
};

}  // namespace rwal
