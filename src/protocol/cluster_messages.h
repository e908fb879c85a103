#pragma once

#include <string>
#include <vector>

#include "protocol/node_status.h"

// Requests that concern the whole cluster. Any node answers them, on a connection whose `ClientHello` has
// `is_cluster_scope`. cluster_schema.h has their encoding.

namespace rwal {

/// The answer is a `LogLocations` that omits unknown names. It reflects each `CreateLogs` that has succeeded.
struct LocateLogs {
  std::vector<std::string> log_names;
};

/// The answer is a `LogLocations` with all logs that the client's certificate covers.
struct ListLogs {};

/// Places the logs. The answer is a `LogLocations`, once the catalog has them, which can be before they are
/// writable. Repeating the request with the same settings succeeds.
struct CreateLogs {
  std::vector<std::string> log_names;
  uint64_t log_budget = 0;  ///< Zero selects the answering node's `log_budget`.
  std::string primary_rack;
};

struct LogLocation {
  std::string log_name;
  LogId log_id;
  std::vector<NodeAddress> replicas;
  bool shares_connections = false;  ///< See `ReplicaOptions::shares_connections`.
};

struct LogLocations {
  std::vector<LogLocation> logs;
  std::vector<NodeAddress> nodes;  ///< Of the whole cluster.
};

}  // namespace rwal
