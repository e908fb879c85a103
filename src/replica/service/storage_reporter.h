#pragma once

#include "replica/failover/disk_monitor.h"
#include "replica/maintenance/repairer.h"
#include "replica/service/progress_monitor.h"
#include "replica/service/sequencer.h"

namespace rwal {

/// Reports the positions and the space of the local log, and the problems of its disk and its retention.
class StorageReporter {
 public:
  StorageReporter(const ReplicaOptions& options, const LocalLog& log, const Retention& retention,
                  const DiskMonitor& disk, const Repairer& repairer, const ProgressMonitor& progress)
      : options_(options),
        log_(log),
        retention_(retention),
        disk_(disk),
        repairer_(repairer),
        progress_(progress) {}

  void add_status(NodeStatus& status) const;
  /// On the primary, after `add_status`.
  void add_retention_problems(const Sequencer& sequencer, NodeStatus& status) const;
  void add_disk_problems(std::vector<Problem>& problems) const;

 private:
  const ReplicaOptions& options_;
  const LocalLog& log_;
  const Retention& retention_;
  const DiskMonitor& disk_;
  const Repairer& repairer_;
  const ProgressMonitor& progress_;
};

}  // namespace rwal
