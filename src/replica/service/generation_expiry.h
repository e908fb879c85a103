#pragma once

#include <array>
#include <list>
#include <unordered_map>

#include "replica/log/writer_table.h"

namespace rwal {

/// Selects the generations that the primary forgets to keep the writer table within its limit. The table's
/// own expiry knows nothing of connections, so it would also remove generations whose outcomes a writer
/// awaits. Each method ignores a generation that is not tracked, such as zero.
class GenerationExpiry {
 public:
  enum class Kind : uint8_t {
    kAwaited,   ///< The writer may reconnect for outcomes that it has not received.
    kFinished,  ///< The writer has reported every outcome, so only `ResolveCommit` can need the generation.
    kEvicted,   ///< The writer exceeded its client's share. Its connection still receives the outcomes.
  };

  /// Tracks the generations of `table`, whose writers have lost their connection to the previous primary.
  GenerationExpiry(const TimePoint& now, const WriterTable& table, uint64_t max_count);

  /// The new generation has one reference. `may_use_reserve` is as for `select_generation`.
  void add_generation(uint64_t generation, bool may_use_reserve);
  void remove_generation(uint64_t generation);
  /// A generation with a reference is never selected.
  void add_reference(uint64_t generation);
  void remove_reference(uint64_t generation);
  void set_kind(uint64_t generation, Kind kind);
  void mark_finished(uint64_t generation) { set_kind(generation, Kind::kFinished); }

  /// Returns a generation to forget before the next open, or zero if there is no need. Fails with kOverloaded
  /// if the table is full of generations that writers use or may await. Without `may_use_reserve`, awaited
  /// ones cause that failure an eighth of the table earlier.
  [[nodiscard]] Result<uint64_t> select_generation(bool may_use_reserve) const;

 private:
  struct IdleGeneration {
    uint64_t generation = 0;
    TimePoint start_time;
  };
  using IdleQueue = std::list<IdleGeneration>;
  struct TrackedGeneration {
    uint64_t reference_count = 0;
    Kind kind = Kind::kAwaited;
    IdleQueue::iterator position;  ///< Valid while `reference_count` is zero.
  };

  [[nodiscard]] bool is_nearly_full() const { return entries_.size() >= max_count_ - max_count_ / 8; }
  IdleQueue& get_queue(const TrackedGeneration& entry) { return queues_.at(static_cast<size_t>(entry.kind)); }
  void enqueue_generation(uint64_t generation, TrackedGeneration& entry);

  const TimePoint& now_;
  const uint64_t max_count_;
  /// Until then no inherited generation can expire, however long ago its writer has crashed.
  const TimePoint first_expiry_time_;
  /// The number of further opens that may use the reserve before `first_expiry_time_`, although they are not
  /// entitled to it.
  uint64_t exempt_open_count_ = 0;
  std::unordered_map<uint64_t, TrackedGeneration> entries_;
  /// The generations without a reference, oldest first, by `Kind`.
  std::array<IdleQueue, 3> queues_;
};

}  // namespace rwal
