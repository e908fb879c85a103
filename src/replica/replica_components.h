#pragma once

#include "replica/failover/disk_queue.h"
#include "replica/routing/message_router.h"
#include "replica/service/handshake_priority.h"
#include "replica/tick_schedule.h"

namespace rwal {

/// What the end of a group of events may omit.
struct GroupState {
  bool has_other_event = true;  ///< The group is not one of `Replica::begin_commit_events`.
  // At the end of the last group with another event.
  bool had_readers = false;
  bool had_other_work = false;  ///< Queries, or timed background work.
  /// After the last whole group, nothing waited for a flush or an acknowledgment but commits and streams.
  bool is_steady = false;
  /// False while the current group has had only commit path events, which are frequent.
  bool is_control_path_due = true;

  // No event of the commit path adds a reader, a query or background work.
  [[nodiscard]] bool may_have_readers() const { return has_other_event || had_readers; }
  [[nodiscard]] bool may_have_other_work() const { return has_other_event || had_other_work; }
};

/// Creates and connects the parts of a node. Each receives only parts that are declared before it.
struct ReplicaComponents : ReplicaEnvironment {
  ReplicaComponents(ReplicaOptions node_options, ReplicaEnvironment environment)
      : ReplicaEnvironment(environment), options(complete_options(std::move(node_options), environment)) {
    problems.add_source(std::bind_front(&PrimaryRole::add_problems, &primary));
  }

  static ReplicaOptions complete_options(ReplicaOptions options, const ReplicaEnvironment& environment) {
    options.has_archive = environment.archive != nullptr;
    options.sends_reports = options.shares_connections && environment.node_health != nullptr;
    return options;
  }

  ReplicaOptions options;  ///< Only `Replica` changes it: its placement, and `sends_reports`.
  // Each event of the commit path uses the end of `options` and the members through `schedule`.
  TimePoint now;
  NodeHealth* const shared_health = node_health;
  GroupState group;
  TickSchedule schedule{options, now};
  ProblemRegistry problems;
  Membership membership{options.get_self()};
  StorageScheduler scheduler{options, now, membership, storage};
  const std::unique_ptr<NodeHealth> own_health =
      node_health == nullptr ? std::make_unique<NodeHealth>(options, now) : nullptr;
  NodeHealth& health = node_health != nullptr ? *node_health : *own_health;
  DiskMonitor& disk = health.disk;
  DiskQueue disk_queue{now, disk, options.shares_connections ? FlushGroup::kVolume : FlushGroup::kInitialLog,
                       scheduler};
  LocalLog log{options, observer, disk_queue};
  Retention retention{options, membership, log};
  BatchLoader loader{scheduler, archive};
  PeerTable peers{options,
                  now,
                  membership,
                  network,
                  observer,
                  log.get_state(),
                  std::bind_front(&LocalLog::is_removal_pending, &log),
                  &health};
  LinkMonitor links{options, now, network, peers, health};
  ClientTable clients{options, now, problems};
  HandshakePriority handshake_priority{network, peers, clients};
  AccessControl access{log.get_state(), peers, clients, problems};
  FailoverPolicy policy{options, now, membership, observer};
  BatchClock clock{options, now, membership, log, peers, problems};
  PrimaryRole primary{options, now, clock, network, observer, retention, log, loader, peers};
  Replicator replicator{options,   now, clock,  membership, network, observer,
                        retention, log, loader, peers,      primary};
  RecordMonitor record_monitor{options,         now,   metadata,  observer, problems,
                               log.get_state(), peers, replicator};
  EpochChange epoch_change{options,   now, membership, network,    metadata,      observer,
                           retention, log, peers,      replicator, record_monitor};
  ReaderService readers{options, now, membership, network, log, loader, clients};
  Archiver archiver{options, now, archive, observer, scheduler, log, peers, problems};
  Repairer repairer{options, now, network, scheduler, observer, log, loader, peers};
  StatePublisher publisher{options,    clock,        membership, network, retention, log,   disk,
                           replicator, epoch_change, archiver,   policy,  peers,     links, problems};

  ProgressMonitor progress{options, now, retention, log};
  ClusterReporter cluster_reporter{options, membership, log, peers, replicator, epoch_change, publisher};
  CommitReporter commit_reporter{options, membership, log, disk, peers, replicator, primary, progress};
  StorageReporter storage_reporter{options, log, retention, disk, repairer, progress};
  StatusReporter reporter{options, cluster_reporter, commit_reporter, storage_reporter,
                          primary, readers,          access,          problems};

  QueryService queries{now, log.get_state(), clients, readers, reporter};
  SwitchoverService switchover{options, peers, policy, publisher};
  RequestRouter request_router{options, network, access, replicator, primary, queries, switchover};
  ClientRouter client_router{options, now, network, replicator, primary, readers, publisher, request_router};
  PeerRouter peer_router{now, observer, peers, replicator, epoch_change, repairer};
  MessageRouter router{options, network, peers, clients, access, peer_router, client_router};
};

}  // namespace rwal
