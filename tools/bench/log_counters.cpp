#include "bench/log_counters.h"

#include <algorithm>

#include "client/runtime/admin_cluster.h"

namespace rwal {
namespace {

constexpr Duration kCounterTimeout = std::chrono::seconds(1);

}  // namespace

std::vector<Epoch> list_epochs(std::span<const Client> logs) {
  std::vector<Epoch> epochs;
  epochs.reserve(logs.size());
  for (const Client& log : logs) epochs.push_back(AdminClient(log).get_topology().epoch);
  return epochs;
}

uint64_t count_epoch_changes(std::span<const Client> logs, std::span<const Epoch> initial_epochs) {
  const std::vector<Epoch> epochs = list_epochs(logs);
  std::vector<size_t> changed_indexes;
  std::vector<Client> changed_logs;
  for (size_t index = 0; index < logs.size(); ++index) {
    if (epochs[index] <= initial_epochs[index]) continue;
    changed_indexes.push_back(index);
    changed_logs.push_back(logs[index]);
  }
  // A failed attempt also uses an epoch number.
  auto responses = call_primaries(changed_logs, GetHistory{}, kCounterTimeout);
  uint64_t change_count = 0;
  for (size_t position = 0; position < responses.size(); ++position) {
    const size_t index = changed_indexes[position];
    const auto history = extract_response<std::vector<EpochHistoryEntry>>(std::move(responses[position]));
    const auto is_in_run = [&](const EpochHistoryEntry& entry) {
      return entry.epoch > initial_epochs[index] && entry.epoch < epochs[index];
    };
    change_count +=
        history ? 1 + std::ranges::count_if(*history, is_in_run) : epochs[index] - initial_epochs[index];
  }
  return change_count;
}

std::vector<NodeStatus> query_primaries(std::span<const Client> logs) {
  std::vector<NodeStatus> statuses;
  for (Result<ResponseBody>& response : call_primaries(logs, GetStatus{}, kCounterTimeout))
    statuses.push_back(extract_response<NodeStatus>(std::move(response)).value_or(NodeStatus{}));
  return statuses;
}

std::optional<double> compute_commits_per_node_flush(std::span<const NodeStatus> initial_statuses,
                                                     std::span<const NodeStatus> final_statuses) {
  uint64_t commit_count = 0;
  std::map<std::string, uint64_t> flush_counts;
  for (size_t index = 0; index < initial_statuses.size(); ++index) {
    const NodeStatus& first = initial_statuses[index];
    const NodeStatus& last = final_statuses[index];
    if (first.node != last.node || last.flush_count < first.flush_count ||
        last.durable_lsn < first.durable_lsn)
      continue;
    commit_count += last.durable_lsn - first.durable_lsn;
    // One flush serves all logs of a node.
    flush_counts[last.node] = std::max(flush_counts[last.node], last.flush_count - first.flush_count);
  }
  uint64_t flush_count = 0;
  for (const auto& [node, count] : flush_counts) flush_count += count;
  if (flush_count == 0) return std::nullopt;
  return static_cast<double>(commit_count) / static_cast<double>(flush_count);
}

}  // namespace rwal
