#include "replica/log/memory_budget.h"

#include <algorithm>
#include <map>

namespace rwal {
namespace {

/// Each visit of all logs frees this fraction of a limit, which amortizes its cost.
constexpr uint64_t kStepsPerLimit = 8;

/// Bounds the time of one visit if there are few logs.
constexpr size_t kMinVisitsPerStep = 64;

/// The backlogs of one client in one log.
struct LogBacklogs {
  uint64_t byte_count = 0;
  std::vector<IntakeBacklog> writers;  ///< The largest is the last.
};

struct ClientBacklogs {
  uint64_t byte_count = 0;
  std::map<size_t, LogBacklogs> logs;  ///< By the index of their intake.
};

auto find_largest_entry(auto& entries) {
  return std::ranges::max_element(entries, {}, [](const auto& entry) { return entry.second.byte_count; });
}

}  // namespace

void MemoryBudget::enforce_limits() {
  // Each cache is visited once for an eighth of the limit, so each visit evicts several batches together.
  const uint64_t step_bytes =
      max_cache_bytes_ / kStepsPerLimit / std::max<size_t>(caches_.size(), kMinVisitsPerStep) + 1;
  const uint64_t step_count = (cache_end_ - swept_cache_end_) / step_bytes;
  swept_cache_end_ += step_count * step_bytes;
  for (uint64_t count = std::min<uint64_t>(step_count, caches_.size()); count > 0; --count)
    caches_[next_cache_index_++ % caches_.size()]->evict_expired_batches();
  if (intake_pool_.used_bytes > intake_pool_.max_bytes) refuse_largest_backlogs();
}

void MemoryBudget::refuse_largest_backlogs() {
  std::map<std::vector<std::string>, ClientBacklogs> clients;
  for (size_t index = 0; index < intakes_.size(); ++index) {
    std::vector<IntakeBacklog> backlogs = intakes_[index]->list_backlogs();
    std::ranges::sort(backlogs, {},
                      [](const IntakeBacklog& entry) { return std::pair(entry.byte_count, entry.writer); });
    for (IntakeBacklog& backlog : backlogs) {
      ClientBacklogs& client = clients[backlog.process_path];
      client.byte_count += backlog.byte_count;
      client.logs[index].byte_count += backlog.byte_count;
      client.logs[index].writers.push_back(std::move(backlog));
    }
  }
  const uint64_t target_bytes = intake_pool_.max_bytes - intake_pool_.max_bytes / kStepsPerLimit;
  while (intake_pool_.used_bytes > target_bytes) {
    ClientBacklogs& client = find_largest_entry(clients)->second;
    auto& [index, log] = *find_largest_entry(client.logs);
    intakes_[index]->refuse_backlog(log.writers.back());
    client.byte_count -= log.writers.back().byte_count;
    log.byte_count -= log.writers.back().byte_count;
    log.writers.pop_back();
  }
}

}  // namespace rwal
