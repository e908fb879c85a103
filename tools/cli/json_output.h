#pragma once

#include <string>
#include <vector>

#include "cli/cluster_status.h"
#include "cli/log_id_output.h"
#include "format/control_record.h"

// The machine-readable output of the commands. Each JSON value is one line.

namespace rwal {

/// `log_id_member` is from `LogIdOutput`.
void append_outcome_line(const Outcome& outcome, std::string_view log_id_member, std::string& output);
std::string format_status_json(const ClusterStatus& cluster);
std::string format_consumers_json(const NodeStatus& status, const LogIdOutput& log_id_output);
std::string format_checkpoint_json(const Consumer& consumer, const ReleasedRange& released);

}  // namespace rwal
