#include "storage/log/log_store.h"

#include <algorithm>

#include "storage/log/file_access.h"

namespace rwal {
namespace {

/// Keeps the caller of `execute_commands` from repeating the call, which kNoSpace would allow.
Result<void> make_error_fatal(Result<void> result) {
  if (!result) result.error().code = ErrorCode::kIoError;
  return result;
}

/// Raises `state.free_bytes` to `reserve_bytes`, as far as the space beyond the budget allows. `unused_bytes`
/// is the physical free space without `extra`.
void add_extra_space(StorageState& state, uint64_t unused_bytes, SegmentPool::Space extra,
                     uint64_t reserve_bytes) {
  const uint64_t total_bytes =
      subtract_saturating(unused_bytes + extra.ready_bytes + extra.unprepared_bytes, kBlockBytes);
  state.extra_free_bytes = subtract_saturating(std::min(total_bytes, reserve_bytes), state.free_bytes);
  if (state.extra_free_bytes == 0) return;
  const uint64_t writable_bytes =
      subtract_saturating(total_bytes, state.unprepared_bytes + extra.unprepared_bytes);
  state.free_bytes += state.extra_free_bytes;
  state.capacity_bytes += state.extra_free_bytes;
  state.unprepared_bytes = subtract_saturating(state.free_bytes, writable_bytes);
}

uint64_t derive_segment_bytes(uint64_t log_budget) {
  return round_down_to_block(std::max(std::min(log_budget / 32, 64 * kMiB), log_budget / 1024));
}

/// Holds a state whose writer, consumer and node tables are at their limits, with thousands of epochs. Only
/// tests use a budget that is too small for that; there the identity and the probe count too.
uint64_t derive_snapshot_file_bytes(uint64_t log_budget) {
  return round_down_to_block(std::min(10 * kMiB, subtract_saturating(log_budget / 25, 2 * kBlockBytes)));
}

/// Leaves one segment for a repair, and enough that the snapshots exceed the budget by less than 5%.
uint64_t derive_file_count(uint64_t log_budget, uint64_t segment_bytes) {
  return subtract_saturating((log_budget - std::min(8 * kMiB, log_budget / 32)) / segment_bytes, 1);
}

/// The minimum applies only to the budgets of tests.
uint64_t derive_max_extra_count(const LogStoreOptions& options, uint64_t segment_bytes) {
  const uint64_t log_budget = options.log_budget;
  // With the file of a repair, the snapshots, the identity and the probe.
  const uint64_t base_bytes = (derive_file_count(log_budget, segment_bytes) + 1) * segment_bytes +
                              2 * derive_snapshot_file_bytes(log_budget) + 3 * kBlockBytes;
  const uint64_t max_bytes = log_budget + log_budget / 20 + options.reserve.max_excess_bytes;
  return std::max<uint64_t>(2, subtract_saturating(max_bytes, base_bytes) / segment_bytes);
}

}  // namespace

uint64_t derive_catch_up_capacity(const LogStoreOptions& options) {
  const uint64_t segment_bytes = derive_segment_bytes(options.log_budget);
  return (derive_file_count(options.log_budget, segment_bytes) +
          derive_max_extra_count(options, segment_bytes) / 2) *
         segment_bytes;
}

uint64_t derive_max_segment_count(const LogStoreOptions& options) {
  const uint64_t segment_bytes =
      options.segment_bytes != 0 ? options.segment_bytes : derive_segment_bytes(options.log_budget);
  return derive_file_count(options.log_budget, segment_bytes) +
         derive_max_extra_count(options, segment_bytes);
}

void postpone_snapshot(std::span<StorageCommand> commands, uint64_t max_bytes) {
  auto snapshot = commands.end();
  auto command = commands.begin();
  const Batch* previous = nullptr;
  for (uint64_t byte_count = 0; command != commands.end(); ++command) {
    if (previous != nullptr && snapshot == commands.end() && std::holds_alternative<SaveSnapshot>(*command)) {
      snapshot = command;
      continue;
    }
    const auto* append = std::get_if<AppendBatch>(&*command);
    // After a reseed, the next batch needs the snapshot first.
    if (append == nullptr || (previous != nullptr && !append->batch.is_successor_of(previous->get_end())))
      break;
    previous = &append->batch;
    if (byte_count += previous->size(); byte_count > max_bytes) break;
  }
  if (snapshot < command) std::rotate(snapshot, snapshot + 1, command);
}

LogStore::LogStore(FileSystem& files, const LogStoreOptions& options, uint64_t segment_bytes)
    : files_(files),
      log_id_(options.log_id),
      segment_bytes_(segment_bytes),
      budget_segment_count_(derive_file_count(options.log_budget, segment_bytes)),
      max_extra_segment_count_(derive_max_extra_count(options, segment_bytes)),
      pool_(files, segment_bytes, budget_segment_count_),
      random_(options.random_seed),
      flush_writer_(segment_bytes, options.staging_sync),
      snapshot_files_(derive_snapshot_file_bytes(options.log_budget)) {}

Result<std::unique_ptr<LogStore>> LogStore::open(FileSystem& files, const LogStoreOptions& options,
                                                 RecoveryHandler& handler) {
  constexpr uint64_t kMinSegmentCount = 8;
  RWAL_ASSIGN_OR_RETURN(const auto stored_identity, read_identity(files));
  const StoreIdentity identity = stored_identity.value_or(
      StoreIdentity{options.log_id, options.segment_bytes != 0 ? options.segment_bytes
                                                               : derive_segment_bytes(options.log_budget)});
  const auto [log_id, segment_bytes, source_log_id] = identity;
  if (log_id != options.log_id) {
    return make_error(ErrorCode::kLogMismatch,
                      "the data directory belongs to log_id={:016x}, expected log_id={:016x}", log_id,
                      options.log_id);
  }
  if (options.log_budget < kMinSegmentCount * segment_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "log_budget={} is below {} segments of this data directory's segment_bytes={}",
                      options.log_budget, kMinSegmentCount, segment_bytes);
  }
  RWAL_ASSIGN_OR_RETURN(const StoredSnapshot stored, read_newest_snapshot(files));
  RWAL_ASSIGN_OR_RETURN(RecoveredLog log, recover_log(files, stored, segment_bytes, handler));

  // The first write. It raises the directory's version, so that an earlier release refuses all later ones.
  RWAL_RETURN_IF_ERROR(stored_identity ? repair_identity(files, identity) : write_identity(files, identity));
  std::unique_ptr<LogStore> store(new LogStore(files, options, segment_bytes));
  RWAL_ASSIGN_OR_RETURN(store->identity_file_, files.open_file(kIdentityName));
  RWAL_ASSIGN_OR_RETURN(store->probe_file_, files.open_file("probe"));
  RWAL_RETURN_IF_ERROR(write_padded(*store->probe_file_, 0, {}, kBlockBytes));
  RWAL_RETURN_IF_ERROR(store->snapshot_files_.open(files, stored.save_count));
  RWAL_RETURN_IF_ERROR(store->pool_.add_unused_files(log));
  RWAL_RETURN_IF_ERROR(files.remove_file(kRepairName));
  store->snapshot_ = stored.snapshot;
  store->segments_ = std::move(log.segments);
  store->trimmed_ = stored.snapshot.value_or(Snapshot{}).trimmed;
  store->acknowledged_end_ = store->end_ = log.end;
  store->replay_start_index_ = stored.durable_end.batch_index;
  store->last_segment_sequence_ = log.last_segment_sequence;
  store->tail_damage_ = log.tail_damage;
  store->reserve_ = options.reserve;
  store->update_reserve();
  // Two segments exceed the space that a node reserves, so it can take commits as soon as it starts.
  for (bool has_progress = true; has_progress && store->pool_.list_ready_files().size() < 2;) {
    RWAL_ASSIGN_OR_RETURN(has_progress, store->pool_.prepare_step(kMaxIoBytes));
  }
  return store;
}

StorageState LogStore::get_state() const {
  const std::lock_guard lock(mutex_);
  StorageState state{.durable_end = end_, .segment_bytes = segment_bytes_, .flush_count = flush_count_};
  pool_.describe_space(state);
  const bool is_current_extra = !segments_.empty() && pool_.is_extra(segments_.back().file_number);
  state.is_file_system_full |= lacks_snapshot_space_;
  state.capacity_bytes += segments_.size() * segment_bytes_;
  const uint64_t unused_bytes = state.free_bytes + get_current_segment_space();
  // One block stays free for a truncation.
  state.free_bytes = subtract_saturating(is_current_extra ? state.free_bytes : unused_bytes, kBlockBytes);
  const SegmentPool::Space extra = pool_.get_extra_space();
  const uint64_t prewritten_bytes = unused_bytes - state.unprepared_bytes + extra.ready_bytes;
  state.catch_up_bytes =
      subtract_saturating(std::min(prewritten_bytes, get_max_catch_up_bytes()), kBlockBytes);
  state.excess_catch_up_bytes =
      subtract_saturating(std::min(prewritten_bytes, get_max_excess_catch_up_bytes()), kBlockBytes);
  // Each extra segment in the log takes the place of an unused one, or another node could not hold the log.
  const uint64_t excess_bytes = subtract_saturating(
      state.free_bytes, subtract_saturating(get_space_within(budget_segment_count_), kBlockBytes));
  state.free_bytes -= excess_bytes;
  state.capacity_bytes -= excess_bytes;
  add_extra_space(state, unused_bytes, extra, get_reserve_bytes());
  if (state.extra_free_bytes == 0)
    state.unprepared_bytes = subtract_saturating(state.unprepared_bytes, excess_bytes);
  state.needs_compaction = select_padded_segment(end_.batch_index).has_value();
  state.is_current_segment_damaged =
      !segments_.empty() && segments_.back().is_damaged && find_retained_range(segments_.size() - 1);
  state.replay_gap = find_replay_gap();
  state.segment_ends.reserve(segments_.size());
  for (size_t index = 0; index + 1 < segments_.size(); ++index) {
    state.segment_ends.push_back(get_segment_end(index));
    if (segments_[index].is_damaged && !state.damaged_range) state.damaged_range = find_retained_range(index);
  }
  return state;
}

void LogStore::order_commands(std::span<StorageCommand> commands) const {
  const std::lock_guard lock(mutex_);
  // Only for what one flush certainly takes: a new segment may need the space that the snapshot releases.
  postpone_snapshot(commands, std::min(kMaxFlushBytes, get_current_segment_space()) / 2);
}

Result<size_t> LogStore::execute_commands(std::span<const StorageCommand> commands) {
  const std::lock_guard write_lock(write_mutex_);
  RWAL_RETURN_IF_ERROR(make_error_fatal(failure_));
  if (std::holds_alternative<ProbeDisk>(commands.front())) {
    RWAL_RETURN_IF_ERROR(probe_disk());
    return 1;
  }
  RWAL_RETURN_IF_ERROR(begin_modification());
  if (const auto* truncation = std::get_if<TruncateLog>(&commands.front())) {
    RWAL_RETURN_IF_ERROR(write_flush(truncation->end, {}));
    return 1;
  }
  if (const auto* save = std::get_if<SaveSnapshot>(&commands.front())) {
    snapshot_ = save->snapshot;
    RWAL_RETURN_IF_ERROR(save_snapshot());
    return 1;
  }
  std::vector<Batch> batches;
  for (const StorageCommand& command : commands) {
    const auto* append = std::get_if<AppendBatch>(&command);
    if (append == nullptr) break;
    batches.push_back(append->batch);
  }
  RWAL_ASSERT(batches.front().is_successor_of(end_),
              "batch_index={} does not continue the stored batch_index={}", batches.front().get_index(),
              end_.batch_index);
  return write_flush(end_, batches);
}

Result<void> LogStore::begin_modification() {
  if (!is_modified_) RWAL_RETURN_IF_ERROR(discard_unrecovered_tail());
  is_modified_ = true;
  return {};
}

Result<void> LogStore::probe_disk() {
  if (!has_unrecovered_tail() && must_leave_current_segment()) {
    RWAL_RETURN_IF_ERROR(begin_modification());
    RWAL_RETURN_IF_ERROR(write_flush(end_, {}));
  }
  if (is_modified_ && must_recycle_current_segment()) RWAL_RETURN_IF_ERROR(write_flush(end_, {}));
  if (!has_unrecovered_tail() && has_damaged_trimmed_segment()) RWAL_RETURN_IF_ERROR(save_snapshot());
  return write_padded(*probe_file_, 0, {}, kBlockBytes);
}

Result<size_t> LogStore::write_flush(LogPosition start, std::span<const Batch> batches) {
  RWAL_RETURN_IF_ERROR(make_error_fatal(check_replayed_files()));
  for (;;) {
    RWAL_ASSIGN_OR_RETURN(const std::optional<size_t> batch_count, try_write_flush(start, batches));
    if (batch_count) return *batch_count;
  }
}

Result<std::optional<size_t>> LogStore::try_write_flush(LogPosition start, std::span<const Batch> batches) {
  const auto plan_in = [&](const Segment& segment) {
    const uint64_t max_bytes = flush_writer_.get_max_flush_bytes(segment.id, segment.end_offset,
                                                                 batches.empty() ? 0 : batches[0].size());
    return plan_flush(segment.id, segment.end_offset, max_bytes, start, batches);
  };
  std::vector<SegmentFrame> flush;
  if (!segments_.empty() && segments_.back().start.batch_index <= start.batch_index &&
      segments_.back().end_offset < segment_bytes_ && !segments_.back().is_sealed &&
      !(batches.empty() && must_recycle_current_segment()) && !must_leave_current_segment()) {
    flush = plan_in(segments_.back());
  }
  std::optional<Segment> new_segment;
  if (flush.empty() || (flush.front().batches.empty() && !batches.empty())) {
    RWAL_ASSIGN_OR_RETURN(new_segment, create_segment(start));
    flush = plan_in(*new_segment);
    RWAL_ASSERT(batches.empty() || !flush.front().batches.empty(), "a batch exceeds segment_bytes={}",
                segment_bytes_);
  }
  Segment& segment = new_segment ? *new_segment : segments_.back();
  // A failed flush is never repeated, even if a copy-on-write file system reported ENOSPC for it.
  const SegmentPool::Entry entry{segment.file_number, segment.file};
  const Result<bool> is_stored = write_attached_file(
      entry, flush, batches.subspan(flush.back().get_end().batch_index - start.batch_index));
  if (!is_stored) return make_error({ErrorCode::kIoError, is_stored.error().message});
  if (!*is_stored) {
    RWAL_RETURN_IF_ERROR(discard_detached_file(entry));
    return std::nullopt;
  }

  const std::lock_guard lock(mutex_);
  segment.index_flush(flush, std::exchange(end_, flush.back().get_end()));
  ++flush_count_;
  if (new_segment) RWAL_RETURN_IF_ERROR(add_segment(std::move(*new_segment)));
  acknowledged_end_ = find_replay_gap() ? select_earlier(acknowledged_end_, start) : end_;
  reserve_.initial_free_bytes = subtract_saturating(reserve_.initial_free_bytes, get_flush_size(flush));
  update_reserve();
  return end_.batch_index - start.batch_index;
}

Result<bool> LogStore::write_attached_file(const SegmentPool::Entry& entry,
                                           std::span<const SegmentFrame> flush,
                                           std::span<const Batch> later_batches) {
  // A recovery would take a short file with a segment's header for a lost part of the log.
  if (flush.front().header.flush_offset == 0) {
    if (Result<bool> is_usable = is_attached(entry); !is_usable || !*is_usable) return is_usable;
  }
  RWAL_RETURN_IF_ERROR(flush_writer_.write_flush(entry.file, flush, later_batches));
  return is_attached(entry);
}

Result<Segment> LogStore::create_segment(const LogPosition& start) {
  Result<SegmentPool::Entry> entry = pool_.find_file();
  // A truncation of a full log can overwrite the last of the segments that it removes.
  if (!entry && is_resource_exhausted(entry.error()) && !segments_.empty() &&
      segments_.back().file != nullptr && !segments_.back().is_detached &&
      segments_.back().start.batch_index >= start.batch_index) {
    entry = SegmentPool::Entry{segments_.back().file_number, segments_.back().file};
  }
  RWAL_RETURN_IF_ERROR(entry);
  return Segment{{entry->file_number, {++last_segment_sequence_, random_()}, start}, entry->file};
}

Result<void> LogStore::add_segment(Segment segment) {
  std::vector<Segment> superseded;
  for (; !segments_.empty() && segments_.back().start.batch_index >= segment.start.batch_index;
       segments_.pop_back()) {
    superseded.push_back(std::move(segments_.back()));
  }
  if (!segments_.empty()) segments_.back().truncate_index(segment.start);
  pool_.take_file(segment.file_number);
  segments_.push_back(std::move(segment));
  return release_segments(superseded);
}

void LogStore::update_reserve() {
  if (reserve_.get_bytes() == 0) return;
  const uint64_t byte_count =
      std::max(get_reserve_bytes() + kBlockBytes,
               std::min(reserve_.batch_bytes + kBlockBytes,
                        std::max(get_max_catch_up_bytes(), get_max_excess_catch_up_bytes())));
  // See `must_leave_current_segment`.
  const bool needs_successor = !segments_.empty() && segments_.back().is_damaged &&
                               segments_.size() + 2 <= budget_segment_count_ + max_extra_segment_count_;
  pool_.set_min_space(std::max(subtract_saturating(byte_count, get_current_segment_space()),
                               needs_successor ? 2 * segment_bytes_ : 0));
}

uint64_t LogStore::get_space_within(uint64_t segment_count) const {
  return subtract_saturating(segment_count * segment_bytes_ + get_current_segment_space(),
                             segments_.size() * segment_bytes_);
}

uint64_t LogStore::get_max_space() const {
  uint64_t base_count = segments_.size();
  while (base_count > 0 && segments_[base_count - 1].start.lsn == end_.lsn) --base_count;
  // Only a higher budget can have admitted commits beyond the space of a catch-up. The reserve then follows
  // them.
  if (base_count <= budget_segment_count_ + max_extra_segment_count_ / 2) base_count = budget_segment_count_;
  return get_space_within(base_count + max_extra_segment_count_);
}

uint64_t LogStore::get_reserve_bytes() const {
  const uint64_t max_bytes = subtract_saturating(get_max_space(), kBlockBytes);
  // Restarts and other control records leave the last third for epoch starts and releases.
  const uint64_t max_initial_bytes = subtract_saturating(max_bytes, reserve_.max_excess_bytes / 3);
  // Control records must fill two segments before a compaction can free one.
  const uint64_t max_control_bytes =
      std::max(max_initial_bytes, subtract_saturating(get_max_catch_up_bytes(), kBlockBytes));
  return std::max({std::min(reserve_.min_free_bytes, max_bytes),
                   std::min(reserve_.initial_free_bytes, max_initial_bytes),
                   std::min(reserve_.control_free_bytes, max_control_bytes)});
}

uint64_t LogStore::get_max_excess_catch_up_bytes() const {
  if (get_max_catch_up_bytes() > reserve_.batch_bytes + kBlockBytes) return 0;
  return has_unrecovered_tail() || !select_padded_segment(end_.batch_index) ? get_max_space() : 0;
}

uint64_t LogStore::get_max_catch_up_bytes() const {
  return get_space_within(budget_segment_count_ + max_extra_segment_count_ / 2);
}

uint64_t LogStore::get_current_segment_space() const {
  if (segments_.empty() || segments_.back().file == nullptr || segments_.back().is_sealed) return 0;
  return segment_bytes_ - segments_.back().end_offset;
}

bool LogStore::must_leave_current_segment() const {
  const std::lock_guard lock(mutex_);
  if (segments_.empty() || !segments_.back().is_damaged) return false;
  // Only an earlier segment can be repaired. But the rest of this one may be promised to batches in flight.
  StorageState space;
  pool_.describe_space(space);
  return segments_.back().file == nullptr ||
         space.free_bytes + pool_.get_extra_space().ready_bytes >= 2 * segment_bytes_;
}

bool LogStore::must_recycle_current_segment() const {
  const StorageState state = get_state();
  const uint64_t min_bytes = reserve_.commit_free_bytes;
  return state.is_file_system_full && state.segment_ends.empty() && state.free_bytes < min_bytes &&
         state.free_bytes >= segment_bytes_ && state.capacity_bytes > min_bytes + segment_bytes_ / 8;
}

bool LogStore::has_damaged_trimmed_segment() const {
  const std::lock_guard lock(mutex_);
  // It was the current segment when it was trimmed. It has nothing to repair, so only a snapshot releases it.
  return segments_.size() > 1 && segments_.front().is_damaged && !find_retained_range(0);
}

Result<void> LogStore::save_snapshot() {
  const Snapshot snapshot = snapshot_.value_or(Snapshot{});
  const bool is_reseed = end_.batch_index < snapshot.trimmed.batch_index;
  StoredSnapshot stored{.snapshot = snapshot_,
                        .last_segment_sequence = last_segment_sequence_,
                        .durable_end = is_reseed ? snapshot.trimmed : select_earlier(snapshot.applied, end_)};
  std::unique_lock lock(mutex_);
  std::vector<Segment> released;
  for (size_t index = 0; index < segments_.size(); ++index) {
    const Segment& segment = segments_[index];
    const bool is_current = index + 1 == segments_.size();
    const BatchIndex end_index = get_segment_end(index).batch_index;
    if (is_reseed || (!is_current && end_index <= snapshot.trimmed.batch_index)) {
      released.push_back(segment);
      continue;
    }
    SegmentRecord& record =
        stored.segments.emplace_back(SegmentRecord{segment.file_number, segment.id, segment.start});
    if (!is_current && end_index <= stored.durable_end.batch_index) continue;
    std::copy_if(
        segment.index.begin(), segment.index.end(), std::back_inserter(record.index),
        [&](const IndexEntry& entry) { return entry.start.batch_index <= stored.durable_end.batch_index; });
  }
  lock.unlock();
  const BatchIndex replay_start_index = stored.durable_end.batch_index;
  const Result<void> saved = snapshot_files_.save(files_, std::move(stored));
  lock.lock();
  lacks_snapshot_space_ = !saved && saved.error().code == ErrorCode::kNoSpace;
  RWAL_RETURN_IF_ERROR(saved);
  segments_.erase(segments_.begin(), segments_.begin() + std::ssize(released));
  trimmed_ = snapshot.trimmed;
  replay_start_index_ = replay_start_index;
  if (is_reseed) acknowledged_end_ = end_ = trimmed_;
  RWAL_RETURN_IF_ERROR(release_segments(released));
  update_reserve();
  return {};
}

Result<void> LogStore::discard_unrecovered_tail() {
  // Segments that recovery left out must not supersede later flushes.
  RWAL_RETURN_IF_ERROR(save_snapshot());
  if (!tail_damage_ || segments_.empty()) return {};
  const Segment& segment = segments_.back();
  if (segment.file == nullptr || segment.is_sealed || segment.end_offset == segment_bytes_) return {};
  return write_padded(*segment.file, segment.end_offset, {}, segment_bytes_ - segment.end_offset);
}

Result<void> LogStore::release_segments(std::span<const Segment> released) {
  SegmentFiles unused;
  for (const Segment& segment : released)
    unused[segment.file_number] = segment.is_damaged ? nullptr : segment.file;
  // After a fallback to the older snapshot, a lost segment can name a file that a later one uses.
  for (const Segment& segment : segments_) unused.erase(segment.file_number);
  for (auto& [file_number, file] : unused)
    RWAL_RETURN_IF_ERROR(pool_.return_file({file_number, std::move(file)}));
  return {};
}

const LogPosition& LogStore::get_segment_end(size_t index) const {
  return index + 1 < segments_.size() ? segments_[index + 1].start : end_;
}

std::optional<DamagedRange> LogStore::find_retained_range(size_t index) const {
  const LogPosition& end = get_segment_end(index);
  if (end.batch_index <= trimmed_.batch_index) return std::nullopt;
  return DamagedRange{select_later(segments_[index].start, trimmed_), end};
}

Segment* LogStore::find_segment(const SegmentId& id) {
  const auto found = std::find_if(segments_.begin(), segments_.end(),
                                  [&](const Segment& segment) { return segment.id == id; });
  return found == segments_.end() ? nullptr : &*found;
}

}  // namespace rwal
