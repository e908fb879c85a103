#pragma once

#include <string>
#include <vector>

#include "replica/log/local_log.h"

namespace rwal {

/// The log bytes that wait for one step of archiving, and the node that performs it.
struct ArchiveBacklog {
  std::string node;
  uint64_t byte_count = 0;
};

/// On the primary. Only a trial distinguishes a node's slow link from a slow store, so this demotes one node
/// at a time while its backlog does not shrink. Each further trial takes twice as long.
class SlowArchiverDetector {
 public:
  SlowArchiverDetector(const ReplicaOptions& options, const TimePoint& now, ReplicaObserver& observer,
                       const LocalLog& log)
      : options_(options), now_(now), observer_(observer), log_(log) {}

  /// Each call lists the same steps, or none during an outage of the store.
  void update_backlogs(const std::vector<ArchiveBacklog>& backlogs);
  [[nodiscard]] bool is_demoted(const std::string& node) const { return node == demoted_node_; }

 private:
  const ReplicaOptions& options_;
  const TimePoint& now_;
  ReplicaObserver& observer_;
  const LocalLog& log_;
  std::vector<ArchiveBacklog> initial_backlogs_;  ///< Of the current trial.
  TimePoint trial_start_time_;
  unsigned trial_count_ = 0;  ///< Since all backlogs were small.
  std::string demoted_node_;
  TimePoint demotion_end_time_;
  BatchIndex end_index_;  ///< Of the log at the last update.
};

}  // namespace rwal
