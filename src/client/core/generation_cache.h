#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "protocol/client_messages.h"

namespace rwal {

/// The final state of a client's own generations that had an unknown outcome. It decides those outcomes after
/// the log's bounded writer table has forgotten the generation. Thread-safe.
class GenerationCache {
 public:
  /// Each generation and each of its runs is one entry. Beyond `max_entry_count` the oldest generation is
  /// removed.
  explicit GenerationCache(size_t max_entry_count = size_t{1} << 18U) : max_entry_count_(max_entry_count) {}

  /// The record that closed the generation must be committed.
  void add_generation(uint64_t writer_id, uint64_t generation, const ClosedGeneration& state);
  /// Returns a confirmation or a refusal, or nothing if the cache cannot decide.
  [[nodiscard]] std::optional<Outcome> find_outcome(const CommitId& commit_id) const;

 private:
  const size_t max_entry_count_;
  mutable std::mutex mutex_;  ///< Guards the members below it.
  /// By generation and writer_id. Generations increase, so the oldest is first.
  std::map<std::pair<uint64_t, uint64_t>, ClosedGeneration> generations_;
  size_t entry_count_ = 0;
};

}  // namespace rwal
