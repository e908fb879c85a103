#pragma once

#include "recovery/archive_index.h"
#include "recovery/operations/log_restore.h"
#include "recovery/operations/running_cluster.h"

namespace rwal {

struct ClusterRestoreRequest {
  RestoreRequest restore;  ///< For each log.
  /// Only the logs of these clusters are restored, because several may share an archive.
  std::set<std::string> cluster_names;
  /// Receives the lines for one log, in the order of the logs' names.
  std::function<Result<void>(std::string_view)> report_log;
};

struct ClusterRestoreCounts {
  size_t restored_count = 0;
  size_t present_count = 0;  ///< The cluster has these already.
  size_t skipped_count = 0;
  size_t failed_count = 0;
};

/// Restores each catalog log of `source` that is not deleted and that `cluster` lacks, several at a time. One
/// log's failure does not affect the others. `archive` is the same object as `source` unless the logs are
/// copies.
Result<ClusterRestoreCounts> restore_catalog_logs(const ClusterConfig& config, RunningCluster& cluster,
                                                  ArchiveIndex& source, ArchiveIndex& archive,
                                                  const ClusterRestoreRequest& request);

}  // namespace rwal
