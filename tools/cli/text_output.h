#pragma once

#include <string>
#include <vector>

#include "cli/cluster_status.h"
#include "format/control_record.h"

// The human-readable output of the commands.

namespace rwal {

/// Returns the RFC 3339 form with milliseconds.
std::string format_utc_time(Duration unix_time);

/// Returns "-" for a zero `duration`.
inline std::string format_optional_milliseconds(Duration duration) {
  return duration == Duration{} ? "-" : fmt::format("{:.1f}ms", 1000 * to_seconds(duration));
}

/// All `rows` have the same number of cells.
std::string format_table(const std::vector<std::vector<std::string>>& rows);
std::string format_status_table(const ClusterStatus& cluster);
std::string format_history_table(const std::vector<EpochHistoryEntry>& history);
std::string format_consumers_table(const std::vector<Consumer>& consumers,
                                   std::map<std::string, ConsumerOwner> owners = {});

}  // namespace rwal
