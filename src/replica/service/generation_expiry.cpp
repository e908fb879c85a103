#include "replica/service/generation_expiry.h"

#include <algorithm>
#include <vector>

namespace rwal {
namespace {

/// Until the table is nearly full, a generation is kept for at least this long after its last reference.
constexpr Duration kMinGenerationIdleTime = std::chrono::minutes(10);
/// The time that a writer always has to reconnect, because the primary cannot tell whether it has crashed.
constexpr Duration kMinAwaitedIdleTime = std::chrono::seconds(10);

}  // namespace

GenerationExpiry::GenerationExpiry(const TimePoint& now, const WriterTable& table, uint64_t max_count)
    : now_(now), max_count_(max_count), first_expiry_time_(now + kMinAwaitedIdleTime) {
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
    if (id < last_used_ids.at(table.generations.at(id).writer_id)) entry.kind = Kind::kFinished;
    enqueue_generation(id, entry);
  }
  if (entries_.size() > max_count_ / 8) exempt_open_count_ = max_count_ / 32;
}

void GenerationExpiry::add_generation(uint64_t generation, bool may_use_reserve) {
  if (!may_use_reserve && is_nearly_full() && exempt_open_count_ > 0) --exempt_open_count_;
  entries_[generation].reference_count = 1;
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

void GenerationExpiry::set_kind(uint64_t generation, Kind kind) {
  if (!entries_.contains(generation)) return;
  add_reference(generation);
  entries_.at(generation).kind = kind;
  remove_reference(generation);
}

Result<uint64_t> GenerationExpiry::select_generation(bool may_use_reserve) const {
  // The free quarter lets writers reopen after a failover, when the new primary has no references yet.
  if (entries_.size() < max_count_ - max_count_ / 4) return 0;
  const uint64_t reserve_count = max_count_ / 8;
  // The exempt opens must not keep finished generations from making room for reopenings.
  const uint64_t min_queue_size = entries_.size() < max_count_ ? reserve_count : reserve_count / 2;
  const IdleQueue& awaited = queues_.at(static_cast<size_t>(Kind::kAwaited));
  // Generations of one kind cannot displace all those of another.
  const IdleQueue* longest = nullptr;
  for (const IdleQueue& queue : queues_) {
    Duration min_idle_time = kMinGenerationIdleTime;
    if (is_nearly_full()) min_idle_time = &queue == &awaited ? kMinAwaitedIdleTime : Duration{};
    if (queue.size() > (longest == nullptr ? min_queue_size : longest->size()) &&
        now_ - queue.front().start_time >= min_idle_time)
      longest = &queue;
  }
  if (longest != nullptr) return longest->front().generation;
  const bool is_exempt = exempt_open_count_ > 0 && now_ < first_expiry_time_;
  const bool is_reserved =
      is_nearly_full() && !may_use_reserve && !is_exempt && awaited.size() > reserve_count;
  if (entries_.size() < max_count_ && !is_reserved) return 0;
  return make_error(
      ErrorCode::kOverloaded,
      "writers that are connected, or were within the last {}s, use most of max_generation_count={}",
      to_seconds(kMinAwaitedIdleTime), max_count_);
}

void GenerationExpiry::enqueue_generation(uint64_t generation, TrackedGeneration& entry) {
  IdleQueue& queue = get_queue(entry);
  entry.position = queue.insert(queue.end(), {generation, now_});
}

}  // namespace rwal
