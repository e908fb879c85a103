#pragma once

#include "recovery/operations/log_host.h"
#include "recovery/operations/log_setup.h"
#include "recovery/operations/running_cluster.h"

namespace rwal {

/// For a catalog log that is stopped, or that the catalog lacks and gets with `new_settings`. The new log
/// starts at the commit point. An empty `node` selects the first reachable replica. `cluster` must outlive
/// the result.
Result<std::unique_ptr<LogHost>> open_catalog_log_host(RunningCluster& cluster, const std::string& log_name,
                                                       const std::string& node,
                                                       const std::optional<LogSettings>& new_settings);

/// Returns the settings with which `cluster` restores the archived log `log_id`. Appends a line to `warnings`
/// for each one that differs from the log's last ones.
Result<LogSettings> load_restored_settings(const RunningCluster& cluster, uint64_t default_log_budget,
                                           ObjectStore& store, LogId log_id, std::string& warnings);

/// Returns one line for each replica of a stopped log, from which an operator selects the node to recover.
std::string describe_stopped_replicas(RunningCluster& cluster, const std::string& log_name);

/// Returns the lines that follow a successful recovery or restore.
std::string describe_started_log(const RunningCluster& cluster, const std::string& log_name,
                                 const ContinuedLog& log);

}  // namespace rwal
