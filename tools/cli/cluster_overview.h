#pragma once

#include <set>

#include "cli/latency_diagnosis.h"

namespace rwal {

struct NodeOverview {
  std::string node;
  std::string rack;
  std::string address;
  std::string state;           ///< "active", "draining" or "unreachable".
  uint64_t replica_count = 0;  ///< As the catalog intends.
  uint64_t primary_count = 0;
  uint64_t standby_count = 0;
  double commits_per_second = 0;  ///< Of the logs whose primary it is.
  double bytes_per_second = 0;    ///< Of all its replicas.
  Duration p99_latency{};         ///< The highest of the logs whose primary it is.
  uint64_t used_bytes = 0;
  uint64_t node_budget = 0;
  Duration flush_latency{};
};

/// All occurrences of one kind of problem.
struct ProblemGroup {
  Problem example;
  std::set<std::string> nodes;
  std::vector<std::string> log_names;  ///< The first is that of `example`.
};

/// What `rwal cluster status` shows. Its size does not depend on the number of logs, apart from the names.
struct ClusterOverview {
  uint64_t catalog_generation = 0;
  uint64_t log_count = 0;
  uint64_t not_writable_count = 0;
  uint64_t cannot_fail_over_count = 0;
  std::vector<NodeOverview> nodes;
  /// By rack: the logs that would accept no commits without it.
  std::map<std::string, uint64_t> dependent_log_counts;
  std::vector<LogLocation> moving_logs;
  std::vector<ProblemGroup> problems;
  std::vector<LatencyCause> latency_causes;
};

ClusterOverview create_overview(const ClusterSurvey& survey);
std::string format_overview_json(const ClusterOverview& overview);
std::string format_overview_text(const ClusterOverview& overview);

}  // namespace rwal
