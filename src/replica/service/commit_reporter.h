#pragma once

#include "replica/failover/disk_monitor.h"
#include "replica/service/primary_role.h"
#include "replica/service/progress_monitor.h"

namespace rwal {

/// Reports whether commits are confirmed, and what delays them.
class CommitReporter {
 public:
  CommitReporter(const ReplicaOptions& options, const Membership& membership, const LocalLog& log,
                 const DiskMonitor& disk, const PeerTable& peers, const Replicator& replicator,
                 const PrimaryRole& primary, ProgressMonitor& progress)
      : options_(options),
        membership_(membership),
        log_(log),
        disk_(disk),
        peers_(peers),
        replicator_(replicator),
        primary_(primary),
        progress_(progress) {}

  void handle_tick();
  void add_status(NodeStatus& status) const;
  /// Requires that the node is the primary.
  void add_primary_status(NodeStatus& status) const;

 private:
  [[nodiscard]] bool are_commits_stalled() const;
  /// On the primary. Returns the members whose disk is stalled.
  [[nodiscard]] std::vector<std::string> list_stalled_members() const;
  [[nodiscard]] Problem describe_commit_stall() const;

  const ReplicaOptions& options_;
  const Membership& membership_;
  const LocalLog& log_;
  const DiskMonitor& disk_;
  const PeerTable& peers_;
  const Replicator& replicator_;
  const PrimaryRole& primary_;
  ProgressMonitor& progress_;
};

}  // namespace rwal
