#include "client/core/generation_cache.h"

namespace rwal {

void GenerationCache::add_generation(uint64_t writer_id, uint64_t generation, const ClosedGeneration& state) {
  const std::scoped_lock lock(mutex_);
  if (generations_.try_emplace({generation, writer_id}, state).second) entry_count_ += 1 + state.runs.size();
  while (entry_count_ > max_entry_count_)
    entry_count_ -= 1 + generations_.extract(generations_.begin()).mapped().runs.size();
}

std::optional<Outcome> GenerationCache::find_outcome(const CommitId& commit_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = generations_.find({commit_id.generation, commit_id.writer_id});
  if (entry == generations_.end()) return std::nullopt;
  const ClosedGeneration& state = entry->second;
  if (commit_id.sequence > state.last_sequence) {
    return Outcome{.kind = OutcomeKind::kRefused,
                   .reason = format_error(ErrorCode::kGenerationClosed, "generation={} ended at sequence={}",
                                          commit_id.generation, state.last_sequence)};
  }
  for (const SequenceRun& run : state.runs) {
    if (const uint64_t offset = commit_id.sequence - run.first_sequence; offset < run.commit_count)
      return Outcome{.kind = OutcomeKind::kConfirmed, .lsn = run.first_lsn + offset};
  }
  return std::nullopt;
}

}  // namespace rwal
