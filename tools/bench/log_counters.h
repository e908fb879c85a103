#pragma once

#include <span>

#include "protocol/node_status.h"
#include "rwal/client.h"

namespace rwal {

/// Returns the highest active epoch that each client knows. Sends no request.
std::vector<Epoch> list_epochs(std::span<const Client> logs);
/// Counts the epochs that the logs have activated after `initial_epochs`. For a log that has changed its
/// epoch and has no primary now, the count includes attempts that failed.
uint64_t count_epoch_changes(std::span<const Client> logs, std::span<const Epoch> initial_epochs);

/// Returns the status of each log's primary, or an empty one if it does not answer.
std::vector<NodeStatus> query_primaries(std::span<const Client> logs);
/// Divides the commits of the logs that kept their primary by the flushes of those nodes.
std::optional<double> compute_commits_per_node_flush(std::span<const NodeStatus> initial_statuses,
                                                     std::span<const NodeStatus> final_statuses);

}  // namespace rwal
