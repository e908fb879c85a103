#include "replica/log/writer_table.h"

#include <algorithm>
#include <utility>

namespace rwal {
namespace {

/// Expiry removes a quarter of the entries at a time, so that its cost per entry is constant.
uint64_t find_lower_quartile(std::vector<uint64_t> values) {
  const auto quartile = values.begin() + std::ssize(values) / 4;
  std::nth_element(values.begin(), quartile, values.end());
  return *quartile;
}

void expire_generations(WriterTable& table) {
  std::vector<uint64_t> last_uses;
  last_uses.reserve(table.generations.size());
  for (const auto& [id, generation] : table.generations) last_uses.push_back(generation.last_use);
  const uint64_t cutoff = find_lower_quartile(std::move(last_uses));
  table.generations.erase_if([&](const auto& entry) {
    const bool is_expired = entry.second.last_use <= cutoff;
    if (is_expired) table.run_count -= entry.second.runs.size();
    return is_expired;
  });
}

/// Generations with at most this many runs hold at most half of the table's runs. They are exempt from
/// expiry, so that the bursts of other writers cannot make their outcomes undecidable.
constexpr size_t kMaxExemptRunCount = kMaxMeanRunsPerGeneration / 2;

void expire_runs(WriterTable& table) {
  std::vector<uint64_t> lsns;
  for (const auto& [id, generation] : table.generations) {
    if (generation.runs.size() <= kMaxExemptRunCount) continue;
    for (const SequenceRun& run : generation.runs) lsns.push_back(run.first_lsn.value);
  }
  // A table from a node with a higher limit on generations can exceed this node's limit on runs.
  if (lsns.empty()) return;
  const Lsn cutoff{find_lower_quartile(std::move(lsns))};
  for (auto& [id, generation] : table.generations) {
    if (generation.runs.size() <= kMaxExemptRunCount) continue;
    table.run_count -=
        std::erase_if(generation.runs, [&](const auto& run) { return run.first_lsn <= cutoff; });
  }
}

/// Returns the first of `runs` that has a sequence above `sequence`.
auto find_run_after(const std::vector<SequenceRun>& runs, uint64_t sequence) {
  return std::partition_point(runs.begin(), runs.end(), [&](const SequenceRun& run) {
    return run.first_sequence + run.commit_count - 1 <= sequence;
  });
}

}  // namespace

void append_run(std::vector<SequenceRun>& runs, const SequenceRun& run) {
  if (!runs.empty() && runs.back().first_lsn + runs.back().commit_count == run.first_lsn &&
      runs.back().first_sequence + runs.back().commit_count == run.first_sequence) {
    runs.back().commit_count += run.commit_count;
  } else {
    runs.push_back(run);
  }
}

std::optional<Lsn> Generation::find_lsn(uint64_t sequence) const {
  const auto run = find_run_after(runs, sequence - 1);
  if (run == runs.end() || run->first_sequence > sequence) return std::nullopt;
  return run->first_lsn + (sequence - run->first_sequence);
}

void WriterTable::apply_open(const WriterOpenRecord& record, uint64_t max_generation_count) {
  apply_close({.generation = record.previous_generation});
  if (!record.name.empty() && !check_name_holder(record.name, record.writer_id)) {
    const auto previous = names.find(record.name);
    const std::optional<WriterOwner> owner = previous == names.end() ? std::nullopt : previous->second.owner;
    remove_name(record.name);
    names[record.name] = {record.writer_id, record.open_token, std::nullopt, owner, owner.has_value()};
  }
  generations[record.generation] = {.writer_id = record.writer_id, .last_use = ++use_count};
  next_generation = record.generation + 1;
  if (generations.size() > max_generation_count) expire_generations(*this);
}

void WriterTable::remove_name(const std::string& name) {
  const auto holder = names.extract(name);
  if (!holder) return;
  for (auto& [id, generation] : generations)
    generation.is_closed |= generation.writer_id == holder.mapped().writer_id;
}

void WriterTable::expire_writers() {
  WriterTable table{.next_generation = next_generation};
  for (const auto& [name, holder] : names) {
    if (holder.owner) table.names[name].owner = holder.owner;
  }
  *this = std::move(table);
}

void WriterTable::apply_close(const WriterCloseRecord& record) {
  Generation* generation = generations.find_value(record.generation);
  if (generation == nullptr) return;
  generation->is_closed = true;
  if (record.is_forgotten) {
    run_count -= generation->runs.size();
    generations.erase(record.generation);
  }
}

void WriterTable::apply_fork() {
  for (auto& [id, generation] : generations) generation.was_open_at_fork |= !generation.is_closed;
}

void WriterTable::apply_commits(const EntryHeader& entry, Lsn first_lsn, uint64_t max_generation_count) {
  Generation* found = generations.find_value(entry.generation);
  if (found == nullptr) return;
  Generation& generation = *found;
  generation.last_sequence = entry.first_sequence + entry.commit_count - 1;
  generation.last_use = ++use_count;
  run_count -= generation.runs.size();
  generation.runs.erase(generation.runs.begin(), find_run_after(generation.runs, entry.released_sequence));
  append_run(generation.runs, {entry.first_sequence, entry.commit_count, first_lsn});
  run_count += generation.runs.size();
  if (run_count > kMaxMeanRunsPerGeneration * max_generation_count) expire_runs(*this);
}

void WriterTable::preload_generation(Preloader& preloader, uint64_t generation) const {
  generations.preload_entry(generation);
  preloader.defer_step([this, generation](Preloader& /*next*/) {
    if (const Generation* found = find_generation(generation)) found->preload_runs();
  });
}

Result<void> WriterTable::check_name_holder(const std::string& name, uint64_t writer_id) const {
  const auto holder = names.find(name);
  if (holder != names.end() && writer_id != 0 && holder->second.writer_id == writer_id) return {};
  return make_error(ErrorCode::kWriterFenced, "another writer has opened the name writer={}", name);
}

}  // namespace rwal
