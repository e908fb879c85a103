#pragma once

#include "recovery/operations/running_cluster.h"

namespace rwal {

struct ReinstatementRequest {
  std::string log_id_text;  ///< Selects the archived log, if etcd has no record of it.
  std::vector<std::string> assumed_stopped;
};

struct ReinstatedLog {
  LogId log_id;
  bool was_superseded = false;
  bool has_record = false;
};

/// Ends the successor of a superseded log, and cancels the marks that prevent that log from starting.
Result<ReinstatedLog> reinstate_log(const ClusterConfig& config, const ReinstatementRequest& request);

/// Likewise for a stopped catalog log, or one that it has superseded. That log then starts. `archive` may be
/// null.
Result<ReinstatedLog> reinstate_catalog_log(RunningCluster& cluster, const std::string& log_name,
                                            ObjectStore* archive, const ReinstatementRequest& request);

}  // namespace rwal
