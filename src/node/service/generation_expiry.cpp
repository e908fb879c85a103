#include "node/service/generation_expiry.h"

#include <algorithm>
#include <vector>

namespace rwal {
namespace {

/// Until the table is full, a generation is kept for at least this long after its last reference.
constexpr Duration kMinGenerationIdleTime = std::chrono::minutes(10);

}  // namespace

GenerationExpiry::GenerationExpiry(const TimePoint& now, const WriterTable& table, uint64_t max_count)
    : now_(now), max_count_(max_count) {
  std::vector<std::pair<uint64_t, uint64_t>> ids_by_last_use;
  std::unordered_map<uint64_t, uint64_t> last_used_ids;  // By writer_id.
  for (const auto& [id, generation] : table.generations) {
    ids_by_last_use.emplace_back(generation.last_use, id);
    uint64_t& last_used_id = last_used_ids[generation.writer_id];
    if (generation.last_sequence > 0) last_used_id = std::max(last_used_id, id);
  }
  std::ranges::sort(ids_by_last_use);
  for (const auto& [last_use, id] : ids_by_last_use) {
    TrackedGeneration& entry = entries_[id];
    entry.is_finished = id < last_used_ids.at(table.generations.at(id).writer_id);
    enqueue_generation(id, entry);
  }
}

void GenerationExpiry::remove_generation(uint64_t generation) {
  add_reference(generation);
  entries_.erase(generation);
}

void GenerationExpiry::add_reference(uint64_t generation) {
  const auto entry = entries_.find(generation);
  if (entry != entries_.end() && entry->second.reference_count++ == 0)
    get_queue(entry->second).erase(entry->second.position);
}

void GenerationExpiry::remove_reference(uint64_t generation) {
  const auto entry = entries_.find(generation);
  if (entry != entries_.end() && --entry->second.reference_count == 0)
    enqueue_generation(generation, entry->second);
}

void GenerationExpiry::mark_finished(uint64_t generation) {
  if (!entries_.contains(generation)) return;
  add_reference(generation);
  entries_.at(generation).is_finished = true;
  remove_reference(generation);
}

Result<uint64_t> GenerationExpiry::select_generation() const {
  // The free quarter lets writers reopen after a failover, when the new primary has no references yet.
  if (entries_.size() < max_count_ - max_count_ / 4) return 0;
  // Neither frequent timeouts nor frequent disconnects can displace all generations of the other kind.
  const IdleQueue& queue = finished_.size() >= unfinished_.size() ? finished_ : unfinished_;
  const bool is_full = entries_.size() >= max_count_;
  if ((is_full && queue.size() > max_count_ / 8) ||
      (!queue.empty() && now_ - queue.front().start_time >= kMinGenerationIdleTime))
    return queue.front().generation;
  if (!is_full) return 0;
  return make_error(ErrorCode::kOverloaded, "connected writers use most of max_generation_count={}",
                    max_count_);
}

void GenerationExpiry::enqueue_generation(uint64_t generation, TrackedGeneration& entry) {
  IdleQueue& queue = get_queue(entry);
  entry.position = queue.insert(queue.end(), {generation, now_});
}

}  // namespace rwal
