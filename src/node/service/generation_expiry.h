#pragma once

#include <list>
#include <unordered_map>

#include "node/log/writer_table.h"

namespace rwal {

/// Selects the generations that the primary forgets to keep the writer table within its limit. The table's
/// own expiry knows nothing of connections, so it would also remove generations whose outcomes a writer
/// awaits. Each method ignores a generation that is not tracked, such as zero.
class GenerationExpiry {
 public:
  /// Tracks the generations of `table`, whose writers have lost their connection to the previous primary.
  GenerationExpiry(const TimePoint& now, const WriterTable& table, uint64_t max_count);

  /// The new generation has one reference.
  void add_generation(uint64_t generation) { entries_[generation].reference_count = 1; }
  void remove_generation(uint64_t generation);
  /// A generation with a reference is never selected.
  void add_reference(uint64_t generation);
  void remove_reference(uint64_t generation);
  /// The writer has reported every outcome, so only `ResolveCommit` can still need the generation.
  void mark_finished(uint64_t generation);

  /// Returns a generation to forget before the next open, or zero if there is no need. Fails with kOverloaded
  /// if the table is full of generations that are in use.
  [[nodiscard]] Result<uint64_t> select_generation() const;

 private:
  struct IdleGeneration {
    uint64_t generation = 0;
    TimePoint start_time;
  };
  using IdleQueue = std::list<IdleGeneration>;
  struct TrackedGeneration {
    uint64_t reference_count = 0;
    bool is_finished = false;
    IdleQueue::iterator position;  ///< Valid while `reference_count` is zero.
  };

  IdleQueue& get_queue(const TrackedGeneration& entry) { return entry.is_finished ? finished_ : unfinished_; }
  void enqueue_generation(uint64_t generation, TrackedGeneration& entry);

  const TimePoint& now_;
  const uint64_t max_count_;
  std::unordered_map<uint64_t, TrackedGeneration> entries_;
  /// The generations without a reference, oldest first.
  IdleQueue finished_;
  IdleQueue unfinished_;
};

}  // namespace rwal
