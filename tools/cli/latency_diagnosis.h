#pragma once

#include "cli/cluster_survey.h"

namespace rwal {

/// The logs whose commits are slow for the same reason.
struct LatencyCause {
  /// "disk", "link", "cpu", "overload", "log_traffic" or "unknown".
  std::string cause;
  std::string node;
  std::string description;
  std::string action;
  Duration p99_latency{};  ///< The highest.
  std::vector<std::string> log_names;
};

/// Explains the logs whose p99 is over 10 ms, or over both 5 ms and twice the median. The cause with the most
/// logs is first.
std::vector<LatencyCause> diagnose_latency(const ClusterSurvey& survey);

}  // namespace rwal
