#include "replica/log/local_log.h"

#include <algorithm>
#include <ranges>

#include "replica/log/epoch_history.h"

namespace rwal {
namespace {

/// Recovery replays the log after the snapshot, so this bounds the restart time.
constexpr size_t kSegmentsPerSnapshot = 4;
/// The memory that a cached batch uses beyond its bytes.
constexpr uint64_t kCacheOverheadBytes = 256;

}  // namespace

LocalLog::~LocalLog() {
  if (budget_ != nullptr) budget_->remove_cache(*this);
}

Result<void> LocalLog::restore_snapshot(const Snapshot& snapshot) {
  RWAL_ASSIGN_OR_RETURN(state_, decode_log_state(snapshot.state));
  snapshot_applied_index_ = state_.end.batch_index;
  snapshot_trimmed_index_ = state_.trimmed.batch_index;
  reset_cache(state_.end);
  return {};
}

void LocalLog::replay_batch(const Batch& batch) {
  cache_batch(batch);
  durable_end_ = end_;
  apply_through(batch.get_header().commit_batch_index);
}

void LocalLog::finish_recovery(const StorageState& storage, std::optional<TailDamage> tail_damage) {
  budget_ = options_.memory_budget;
  if (budget_ != nullptr) budget_->add_cache(*this);
  storage_ = storage;
  is_snapshot_damaged_ = storage.needs_snapshot;
  tail_damage_ = tail_damage;
  was_tail_damaged_ = tail_damage.has_value();
  durable_end_ = storage.durable_end;
  update_segment_ends();
  if (end_ != durable_end_) reset_cache(durable_end_);
  recovered_end_index_ = end_.batch_index;
  recovered_removals_ = compute_tail_state().list_removed_nodes();
  save_snapshot_if_due();
}

void LocalLog::append_batch(Batch batch) {
  cache_batch(batch);
  disk_.submit_command(AppendBatch{std::move(batch)});
}

void LocalLog::commit_through(BatchIndex batch_index) {
  apply_through(batch_index);
  save_snapshot_if_due();
}

Result<void> LocalLog::truncate_to_match(std::span<const EpochBoundary> history) {
  // A log that ends before `history` begins is about to be reseeded.
  const bool is_comparable = state_.end.batch_index >= history.front().start_batch_index;
  if (is_comparable && !is_in_history(state_.end, history)) {
    return make_error(ErrorCode::kLogMismatch,
                      "the log of epoch={} lacks committed batch_index={} of epoch={}", history.back().epoch,
                      state_.end.batch_index, state_.end.epoch);
  }
  const BatchIndex old_end_index = end_.batch_index;
  while (end_.batch_index > state_.end.batch_index && !is_in_history(end_, history)) {
    cache_bytes_ -= cache_.back().batch.size() + kCacheOverheadBytes;
    cache_.pop_back();
    end_ = cache_.empty() ? cache_start_ : cache_.back().batch.get_end();
  }
  if (end_.batch_index == old_end_index) return {};
  observer_.log(Severity::kInfo, "truncating uncommitted batch_index={} to {}", end_.batch_index + 1,
                old_end_index);
  ++truncation_count_;
  if (end_.batch_index < recovered_end_index_) {
    recovered_end_index_ = end_.batch_index;
    recovered_removals_ = compute_tail_state().list_removed_nodes();
  }
  durable_end_ = select_earlier(durable_end_, end_);
  update_segment_ends();
  disk_.submit_command(TruncateLog{end_});
  commands_until_truncated_ = disk_.get_pending_count();
  return {};
}

void LocalLog::install_state(LogState state) {
  if (state.end.batch_index <= state_.end.batch_index) return;
  state_ = std::move(state);
  advance_revision();
  if (end_.batch_index < state_.trimmed.batch_index) {
    observer_.log(Severity::kWarning, "reseeding: the log ends at lsn={}, before first_lsn={}", end_.lsn,
                  state_.trimmed.lsn + 1);
    ++reseed_count_;
    reset_cache(state_.trimmed);
  }
  save_snapshot_if_due();
}

void LocalLog::handle_storage_progress(uint64_t command_count, StorageState storage) {
  disk_.record_completions(command_count);
  is_snapshot_damaged_ |= storage.needs_snapshot && !storage_.needs_snapshot;
  storage_ = std::move(storage);
  commands_until_truncated_ = subtract_saturating(commands_until_truncated_, command_count);
  const std::optional<ReplayGap>& gap = storage_.replay_gap;
  if (commands_until_truncated_ == 0)
    durable_end_ = gap ? select_later(durable_end_, gap->acknowledged_end) : storage_.durable_end;
  update_segment_ends();
  evict_excess_batches();
  if (storage_.needs_compaction || gap || is_snapshot_damaged_) save_snapshot_if_due();
}

void LocalLog::handle_durable_progress(uint64_t command_count, const DurableProgress& progress) {
  disk_.record_completions(command_count);
  storage_.durable_end = progress.durable_end;
  storage_.flush_count = progress.flush_count;
  // The commands are appends, so they do not include a pending truncation.
  commands_until_truncated_ = subtract_saturating(commands_until_truncated_, command_count);
  if (commands_until_truncated_ == 0) durable_end_ = progress.durable_end;
  evict_excess_batches();
}

void LocalLog::preload_append(Preloader& preloader) const {
  preloader.defer_step([this](Preloader& /*next*/) {
    if (cache_.empty()) return;
    Preloader::load_objects(cache_.back());
    // The entry of the next batch, unless it starts another block.
    const char* next_entry = reinterpret_cast<const char*>(&cache_.back() + 1);
    __builtin_prefetch(next_entry + Preloader::kLineBytes, /*rw=*/1);
    __builtin_prefetch(next_entry + sizeof(CachedBatch) - 1, /*rw=*/1);
  });
}

void LocalLog::preload_commit(Preloader& preloader, BatchIndex batch_index) const {
  if (std::min(batch_index, end_.batch_index) <= state_.end.batch_index) return;
  Preloader::load_members(state_.writers.use_count, state_.writers.generations);
  Preloader::load_objects(state_.time_runs);
  preload_batches(preloader, state_.end.batch_index);
  preloader.defer_step([this, batch_index](Preloader& next) {
    if (!state_.time_runs.runs.empty()) Preloader::load_objects(state_.time_runs.runs.back());
    const BatchIndex last_index = std::min(batch_index, end_.batch_index);
    const uint64_t generation = get_cache_entry(last_index).generation;
    state_.writers.preload_generation(next, generation);
    const BatchIndex first_index = state_.end.batch_index + 1;
    for (BatchIndex index = first_index; index < std::min(last_index, first_index + kMaxPreloadedBatchCount);
         index = index + 1) {
      if (const uint64_t other = get_cache_entry(index).generation; other != generation)
        return state_.writers.preload_generation(next, other);
    }
  });
}

void LocalLog::preload_batches(Preloader& preloader, BatchIndex index) const {
  if (index < cache_start_.batch_index || index >= end_.batch_index) return;
  const uint64_t count = std::min(end_.batch_index - index, kMaxPreloadedBatchCount);
  for (uint64_t offset = 1; offset <= count; ++offset)
    Preloader::load_objects(get_cached_batch(index + offset));
  preloader.defer_step([this, index, count](Preloader& /*next*/) {
    for (uint64_t offset = 1; offset <= count; ++offset) get_cached_batch(index + offset).preload_bytes();
  });
}

bool LocalLog::is_committed(const LogPosition& position) const {
  return position.batch_index <= state_.end.batch_index && is_in_history(position, state_.history);
}

LogReport LocalLog::get_report() const {
  return {.end = end_,
          .commit_batch_index =
              std::max(state_.end.batch_index, tail_damage_.value_or(TailDamage{}).commit_batch_index),
          .is_tail_damaged = tail_damage_.has_value()};
}

LogState LocalLog::compute_tail_state() const {
  LogState state = state_;
  while (state.end.batch_index < end_.batch_index) {
    state.apply_batch(get_cached_batch(state.end.batch_index + 1), options_.max_generation_count);
  }
  return state;
}

bool LocalLog::is_removal_pending(const std::string& node) const {
  return state_.end.batch_index < recovered_end_index_ && std::ranges::count(recovered_removals_, node) > 0;
}

std::vector<std::string> LocalLog::list_excluded_nodes() const {
  std::vector<std::string> removed_nodes = state_.list_removed_nodes();
  if (state_.end.batch_index >= recovered_end_index_) return removed_nodes;
  std::vector<std::string> nodes;
  std::ranges::set_union(removed_nodes, recovered_removals_, std::back_inserter(nodes));
  return nodes;
}

std::vector<EpochBoundary> LocalLog::list_epoch_boundaries() const {
  std::vector<EpochBoundary> boundaries;
  boundaries.reserve(state_.history.size() + 1);
  for (const EpochHistoryEntry& entry : state_.history)
    boundaries.push_back({entry.epoch, entry.start_batch_index});
  for (BatchIndex index = state_.end.batch_index + 1; index <= end_.batch_index; index = index + 1) {
    const Epoch epoch = get_cached_batch(index).get_header().epoch;
    if (boundaries.empty() || boundaries.back().epoch != epoch) boundaries.push_back({epoch, index});
  }
  return boundaries;
}

const Batch* LocalLog::find_cached_batch(ReadStart start) const {
  if (is_within(start, cache_start_) || !is_within(start, end_)) return nullptr;
  if (const auto* index = std::get_if<BatchIndex>(&start)) return &get_cached_batch(*index);
  // Most readers are near the end, where the cache's memory has been used recently.
  const auto is_before_start = [&](const CachedBatch& entry) {
    return !is_within(start, entry.batch.get_end());
  };
  ptrdiff_t distance = 2;
  while (distance < std::ssize(cache_) && !is_before_start(cache_.end()[-distance])) distance *= 4;
  return &std::partition_point(cache_.end() - std::min(distance, std::ssize(cache_)), cache_.end(),
                               is_before_start)
              ->batch;
}

void LocalLog::cache_batch(const Batch& batch) {
  RWAL_ASSERT(batch.is_successor_of(end_), "batch_index={} does not continue the log at batch_index={}",
              batch.get_index(), end_.batch_index);
  const uint64_t byte_count = batch.size() + kCacheOverheadBytes;
  Entries entries = batch.get_entries();
  cache_.emplace_back(batch, budget_ != nullptr ? budget_->allocate_cache_position(byte_count) : 0,
                      entries.empty() ? 0 : consume_entry(entries).header.generation);
  cache_bytes_ += byte_count;
  end_ = batch.get_end();
}

void LocalLog::apply_through(BatchIndex batch_index) {
  while (state_.end.batch_index < std::min(batch_index, end_.batch_index)) {
    if (state_.apply_batch(get_cached_batch(state_.end.batch_index + 1), options_.max_generation_count))
      advance_revision();
  }
  evict_excess_batches();
}

void LocalLog::evict_excess_batches() {
  // The recovery of many logs must not fill a cache for each.
  const uint64_t max_bytes = budget_ == nullptr && options_.shares_connections ? 0 : options_.max_cache_bytes;
  while (cache_bytes_ > max_bytes && can_evict_batch()) evict_batch();
}

void LocalLog::evict_expired_batches() {
  const auto is_expired = [&](const CachedBatch& entry) {
    return budget_->is_cache_position_expired(entry.position);
  };
  // These batches have left the CPU cache, so the misses of several overlap.
  while (!cache_.empty() && can_evict_batch() && is_expired(cache_.front())) {
    const auto batches = std::ranges::subrange(
        cache_.begin(),
        cache_.begin() + static_cast<ptrdiff_t>(std::min(cache_.size(), 2 * kMaxPreloadedBatchCount)));
    for (const CachedBatch& entry : batches) Preloader::load_objects(entry);
    size_t count = 0;
    for (const CachedBatch& entry : batches) {
      if (!is_expired(entry)) break;
      entry.batch.get_bytes().prefetch_owner();
      ++count;
    }
    for (; count > 0 && can_evict_batch(); --count) evict_batch();
  }
}

bool LocalLog::can_evict_batch() const {
  return cache_start_.batch_index < std::min(state_.end.batch_index, durable_end_.batch_index);
}

void LocalLog::evict_batch() {
  cache_start_ = cache_.front().batch.get_end();
  cache_bytes_ -= cache_.front().batch.size() + kCacheOverheadBytes;
  cache_.pop_front();
}

void LocalLog::reset_cache(const LogPosition& end) {
  cache_.clear();
  cache_bytes_ = 0;
  cache_start_ = end_ = end;
}

void LocalLog::update_segment_ends() {
  advance_revision();
  // Until a truncation completes, the store lists ends of discarded batches. A trim must never select one.
  std::vector<LogPosition>& ends = storage_.segment_ends;
  while (!ends.empty() && ends.back().batch_index > durable_end_.batch_index) ends.pop_back();
  const size_t segment_count = storage_.needs_compaction ? 2 : kSegmentsPerSnapshot;
  snapshot_due_index_ =
      ends.size() < segment_count ? BatchIndex{} : ends[ends.size() - segment_count].batch_index;
}

void LocalLog::save_snapshot_if_due() {
  const bool is_outdated =
      snapshot_applied_index_ < snapshot_due_index_ && state_.end.batch_index >= snapshot_due_index_;
  if (!is_outdated && snapshot_revision_ == revision_) return;
  const std::optional<ReplayGap>& gap = storage_.replay_gap;
  if (!gap) snapshot_revision_ = revision_;
  const bool closes_gap =
      gap && gap->end_index != closed_gap_index_ && gap->end_index <= state_.end.batch_index;
  if (!is_outdated && !closes_gap && !is_snapshot_damaged_ &&
      snapshot_trimmed_index_ == state_.trimmed.batch_index)
    return;
  is_snapshot_damaged_ = false;
  if (closes_gap) closed_gap_index_ = gap->end_index;
  snapshot_applied_index_ = state_.end.batch_index;
  snapshot_trimmed_index_ = state_.trimmed.batch_index;
  disk_.submit_command(SaveSnapshot{create_snapshot(state_)});
}

}  // namespace rwal
