#include "storage/volume/flush_planner.h"

#include <algorithm>

namespace rwal {
namespace {

/// Smaller turns would spend the flush on the fixed cost of their writes.
constexpr uint64_t kMinTurnBytes = 64 * kKiB;
/// A write takes as long as this many more bytes would.
constexpr uint64_t kWriteCostBytes = 10 * kKiB;

}  // namespace

Volume::FlushPlanner::FlushPlanner(Volume& volume, const FlushLimits& limits)
    : volume_(volume),
      layout_(volume.layout_),
      flush_number_(volume.journal_.get_end().flush_number),
      max_bytes_(limits.max_bytes),
      growth_bytes_(std::exchange(volume.unsynced_growth_bytes_, 0)),
      max_record_bytes_(layout_.journal_bytes / 16),
      builder_(layout_, flush_number_),
      deferral_budget_(volume.deferral_budget_) {
  volume.shares_.start_flush(flush_number_, limits);
}

bool Volume::FlushPlanner::plan_flush() {
  start_checkpoint_if_due();
  CheckpointWriter& checkpoint_writer = volume_.checkpoint_writer_;
  auto& stores = volume_.table_.stores;
  std::vector<StoreNumber>& write_backs = volume_.write_back_queue_;
  while (!write_backs.empty() &&
         (!stores.contains(write_backs.back()) || !holds_journal(stores[write_backs.back()])))
    write_backs.pop_back();
  has_work_ = growth_bytes_ > 0 || checkpoint_writer.find_journal_start() != nullptr;

  start_deferral_budget();
  add_pending_changes();
  // A store's first record precedes its commands.
  if (change_count_ == volume_.pending_changes_.size()) add_turns();
  add_write_backs();
  // A command may wait for the extents that this flush frees.
  has_work_ |= volume_.allocator_.get_released_count() > 0;
  has_work_ |= std::ranges::any_of(volume_.queue_, [](const StoreSession* session) {
    return session->repair && session->repair->preceding_flush_number;
  });
  if (!has_work_) return false;

  const uint64_t entry_offset = volume_.journal_.get_end().offset;
  early_write_count_ = get_writes().get_writes().size();
  builder_.finish_entry(volume_.journal_, volume_.entry_summary_);
  add_repairs();
  if (checkpoint_writer.is_table_written() && write_backs.empty())
    checkpoint_writer.write_next_superblock(flush_number_ - 1, builder_.get_writes());
  // Even a large table is complete before the journal has grown by a quarter.
  const uint64_t due_bytes = checkpoint_writer.get_table_bytes() *
                             (volume_.journal_.get_end().offset - entry_offset) / (layout_.journal_bytes / 4);
  const uint64_t old_byte_count = get_writes().get_byte_count();
  const uint64_t part_bytes = std::min(deferral_budget_.get_remaining_bytes(), max_bytes_ / 32);
  checkpoint_writer.write_table_part(round_up_to_block(std::max(part_bytes, due_bytes + 1)),
                                     builder_.get_writes());
  deferral_budget_.charge_bytes(get_writes().get_byte_count() - old_byte_count);
  return true;
}

void Volume::FlushPlanner::start_checkpoint_if_due() {
  const bool is_due =
      volume_.is_checkpoint_requested_ || volume_.journal_.get_used_bytes() >= layout_.journal_bytes * 3 / 8;
  if (!is_due || volume_.checkpoint_writer_.find_journal_start() != nullptr ||
      !volume_.checkpoint_writer_.start_checkpoint(volume_.table_, volume_.journal_.get_end()))
    return;
  volume_.is_checkpoint_requested_ = false;
  volume_.table_.shrink_buffers();
  volume_.write_back_queue_.clear();
  for (const auto& [number, store] : volume_.table_.stores) {
    if (holds_journal(store)) volume_.write_back_queue_.push_back(number);
  }
}

void Volume::FlushPlanner::add_pending_changes() {
  for (const PendingChange& change : volume_.pending_changes_) {
    if (builder_.get_record_bytes() >= max_record_bytes_ / 2) break;
    for (const VolumeRecord& record : change.records) builder_.add_record(record.store, record.change);
    ++change_count_;
    has_work_ = true;
  }
}

void Volume::FlushPlanner::start_deferral_budget() {
  DeferralBudget::Demand demand{.journal_fraction = static_cast<double>(volume_.journal_.get_used_bytes()) /
                                                    static_cast<double>(layout_.journal_bytes),
                                .has_recent_commits = volume_.shares_.has_recent_commits()};
  for (const StoreSession* session : volume_.queue_) {
    if (session->pending_urgent_count == 0) {
      demand.background_bytes += session->pending_bytes;
    } else {
      demand.urgent_bytes +=
          std::min(session->pending_bytes, volume_.shares_.get_max_turn_bytes(session->bucket));
    }
  }
  demand.urgent_bytes += growth_bytes_;
  deferral_budget_.start_flush(demand, max_bytes_);
}

void Volume::FlushPlanner::add_turns() {
  const uint64_t max_small_bytes = std::min(max_bytes_ / 2, max_record_bytes_);
  const bool defers_background = volume_.shares_.has_recent_commits();
  turns_.reserve(volume_.queue_.size());
  builder_.reserve_batches(2 * volume_.queue_.size());
  std::vector<StoreSession*> large_sessions;
  std::vector<StoreSession*> background_sessions;
  for (StoreSession* session : volume_.queue_) {
    if (defers_background && session->pending_urgent_count == 0) {
      background_sessions.push_back(session);
    } else if (session->pending_bytes >= std::min(16 * kKiB, max_record_bytes_ / 2) ||
               session->pending_edit_count > 0) {
      large_sessions.push_back(session);
    } else if (turns_.empty() || builder_.get_record_bytes() < max_small_bytes) {
      add_turn(*session, UINT64_MAX);
    }
  }
  add_large_turns(large_sessions,
                  growth_bytes_ + (background_sessions.empty() ? 0 : deferral_budget_.get_remaining_bytes()));
  add_background_turns(background_sessions);
}

void Volume::FlushPlanner::add_large_turns(std::vector<StoreSession*>& sessions, uint64_t reserved_bytes) {
  if (sessions.empty()) return;
  // Other work never takes the half that belongs to the large stores.
  const uint64_t max_bytes =
      std::max(subtract_saturating(max_bytes_, reserved_bytes), builder_.get_byte_count() + max_bytes_ / 2);
  // What a store leaves of its equal share goes to the larger ones.
  const uint64_t share_bytes = (max_bytes - builder_.get_byte_count()) / sessions.size();
  std::ranges::stable_partition(sessions, [&](const StoreSession* session) {
    return session->pending_bytes <= share_bytes && session->pending_edit_count == 0;
  });
  for (size_t index = 0; index < sessions.size(); ++index) {
    const uint64_t remaining_bytes = subtract_saturating(max_bytes, builder_.get_byte_count());
    if (index > 0 && (remaining_bytes == 0 || builder_.get_record_bytes() >= 3 * max_record_bytes_ / 2))
      break;
    const uint64_t turn_bytes = std::min(remaining_bytes / (sessions.size() - index),
                                         volume_.shares_.get_max_turn_bytes(sessions[index]->bucket));
    add_turn(*sessions[index], std::max(turn_bytes, kMinTurnBytes));
  }
}

void Volume::FlushPlanner::add_background_turns(std::span<StoreSession* const> sessions) {
  const auto get_cost_bytes = [this] {
    return builder_.get_byte_count() + get_writes().get_writes().size() * kWriteCostBytes;
  };
  for (StoreSession* session : sessions) {
    const uint64_t remaining_bytes = deferral_budget_.get_remaining_bytes();
    if (!turns_.empty() && (remaining_bytes == 0 || builder_.get_record_bytes() >= 3 * max_record_bytes_ / 2))
      break;
    // The turn's cost includes its write-back.
    const uint64_t old_cost_bytes = get_cost_bytes();
    const uint64_t old_charged_bytes = charged_write_back_bytes_;
    add_turn(*session, std::max(remaining_bytes, kMinTurnBytes));
    deferral_budget_.charge_bytes(subtract_saturating(get_cost_bytes() - old_cost_bytes,
                                                      charged_write_back_bytes_ - old_charged_bytes));
  }
}

void Volume::FlushPlanner::add_turn(StoreSession& session, uint64_t max_bytes) {
  const Turn turn = select_commands(session, max_bytes);
  if (turn.command_count == 0 && !turn.discards_tail) return;
  StoreState& store = session.store;
  add_extents(session, count_missing_extents(store, turn.batch_bytes));
  if (turn.has_commits) volume_.append_flush_number_ = flush_number_;
  if (turn.has_commits && session.pending_urgent_count > 0)
    volume_.shares_.charge_turn(session.number, turn.batch_bytes, session.bucket);
  if (turn.snapshot != nullptr || turn.truncation != nullptr || turn.discards_tail ||
      select_direct_write(store, turn.batch_bytes)) {
    if (store.journaled_bytes > 0) charge_write_back(store);
    builder_.write_runs(session.number, store, batches_, session.is_last_chunk_damaged());
  } else {
    for (Batch* batch : batches_) builder_.add_batch(session.number, store, *batch);
    deferral_budget_.record_journaled_bytes(turn.batch_bytes);
  }
  if (turn.snapshot != nullptr) add_snapshot(session.number, *turn.snapshot);
  if (turn.truncation != nullptr) builder_.add_record(session.number, TruncateStore{turn.truncation->end});
  if (turn.discards_tail) builder_.add_record(session.number, *session.unrecovered_tail);
  session.turn_flush_number = flush_number_;
  turns_.push_back(turn);
  has_work_ = true;
}

bool Volume::FlushPlanner::select_direct_write(const StoreState& store, uint64_t batch_bytes) {
  const uint64_t write_back_bytes = layout_.get_write_back_bytes();
  const bool is_large = batch_bytes >= volume_.options_.min_direct_bytes;
  // A direct write includes the write-back. After a pause every store is large, and cannot wait for all
  // those.
  if (batch_bytes >= std::min(write_back_bytes, max_record_bytes_ / 2) ||
      (is_large && store.journaled_bytes <= batch_bytes / 2))
    return true;
  return (is_large || holds_journal(store) || store.journaled_bytes + batch_bytes >= write_back_bytes) &&
         deferral_budget_.get_remaining_bytes() > 0;
}

Volume::FlushPlanner::Turn Volume::FlushPlanner::select_commands(StoreSession& session, uint64_t max_bytes) {
  const StoreState& store = session.store;
  Turn turn{&session};
  batches_.clear();
  LogPosition end = store.end;
  uint64_t snapshot_count = 0;  // Of extents.
  for (StorageCommand& command : session.commands) {
    auto* append = std::get_if<AppendBatch>(&command);
    const auto* save = std::get_if<SaveSnapshot>(&command);
    const auto* truncation = std::get_if<TruncateLog>(&command);
    turn.discards_tail = session.unrecovered_tail && !std::holds_alternative<ProbeDisk>(command);
    if (turn.discards_tail) break;
    const bool is_reseed = save != nullptr && end.batch_index < save->snapshot.trimmed.batch_index;
    const bool is_exclusive = is_reseed || truncation != nullptr;
    if ((is_exclusive && !batches_.empty()) ||
        ((is_exclusive || save != nullptr) && turn.snapshot != nullptr))
      break;
    if (append != nullptr) {
      const uint64_t batch_bytes = turn.batch_bytes + append->batch.size();
      if ((!batches_.empty() && batch_bytes > max_bytes) ||
          !has_space_for(session, batch_bytes, snapshot_count))
        break;
      RWAL_ASSERT(append->batch.is_successor_of(end),
                  "batch_index={} does not continue the stored batch_index={}", append->batch.get_index(),
                  end.batch_index);
      end = batches_.emplace_back(&append->batch)->get_end();
      turn.has_commits |= append->batch.get_header().commit_count > 0;
      turn.batch_bytes = batch_bytes;
    } else if (save != nullptr) {
      snapshot_count = layout_.count_extents(get_mirrored_bytes(save->snapshot.state.size()));
      if (snapshot_count + count_missing_extents(store, turn.batch_bytes) >
          volume_.space_.get_snapshot_available_count())
        break;
      turn.snapshot = &save->snapshot;
    }
    turn.truncation = truncation;
    turn.urgent_count += static_cast<uint64_t>(is_urgent_command(command));
    ++turn.command_count;
    if (is_exclusive) break;
  }
  return turn;
}

bool Volume::FlushPlanner::has_space_for(const StoreSession& session, uint64_t batch_bytes,
                                         uint64_t snapshot_count) const {
  const uint64_t extent_count = count_missing_extents(session.store, batch_bytes);
  return extent_count == 0 ||
         extent_count + snapshot_count <= volume_.space_.get_available_count(session.account);
}

uint64_t Volume::FlushPlanner::count_missing_extents(const StoreState& store, uint64_t batch_bytes) const {
  if (batch_bytes == 0) return 0;
  return layout_.count_extents(subtract_saturating(
      builder_.estimate_run_space(store.journaled_bytes + batch_bytes), store.get_unwritten_bytes(layout_)));
}

void Volume::FlushPlanner::add_extents(StoreSession& session, uint64_t count) {
  if (count == 0) return;
  volume_.space_.charge_extents(session.account, count);
  for (std::vector<ExtentNumber>& extents = session.store.extents; count > 0; --count) {
    extents.push_back(volume_.allocator_.allocate_after(extents));
    builder_.add_record(session.number, AddExtent{extents.back()});
  }
}

void Volume::FlushPlanner::add_snapshot(StoreNumber number, const Snapshot& snapshot) {
  const std::string_view bytes = snapshot.state.view();
  const uint64_t size = get_mirrored_bytes(bytes.size());
  const MirroredBlob blob{volume_.allocator_.allocate_extents(layout_.count_extents(size)), bytes.size(),
                          compute_crc32c(bytes)};
  write_blob_part(layout_, blob, bytes, 0, size, builder_.get_writes());
  builder_.add_record(number, SetSnapshot{{snapshot.applied, snapshot.trimmed, blob}});
}

void Volume::FlushPlanner::add_write_backs() {
  const std::vector<StoreNumber>& numbers = volume_.write_back_queue_;
  for (auto number = numbers.rbegin();
       number != numbers.rend() && builder_.get_record_bytes() < 2 * max_record_bytes_; ++number) {
    const auto entry = volume_.table_.stores.find(*number);
    if (entry == volume_.table_.stores.end() || !holds_journal(entry->second)) continue;
    const StoreState& store = entry->second;
    const auto current = volume_.store_numbers_.find(store.description.log_id);
    const bool is_deleted = current == volume_.store_numbers_.end() || current->second != *number;
    const StoreSession* session = volume_.find_store_session(*number);
    if (is_deleted || (session != nullptr && session->turn_flush_number == flush_number_)) continue;
    if (deferral_budget_.get_remaining_bytes() == 0) break;
    charge_write_back(store);
    builder_.write_runs(*number, store, {}, session != nullptr && session->is_last_chunk_damaged());
  }
}

bool Volume::FlushPlanner::holds_journal(const StoreState& store) const {
  const JournalPosition* start = volume_.checkpoint_writer_.find_journal_start();
  return start != nullptr && store.journaled_bytes > 0 && store.journaled_flush_number < start->flush_number;
}

void Volume::FlushPlanner::charge_write_back(const StoreState& store) {
  charged_write_back_bytes_ += store.journaled_bytes + kWriteCostBytes;
  deferral_budget_.charge_bytes(store.journaled_bytes + kWriteCostBytes);
}

void Volume::FlushPlanner::add_repairs() {
  for (StoreSession* session : volume_.queue_) {
    const ChunkRepair* repair = session->repair.get();
    if (repair == nullptr || repair->preceding_flush_number.value_or(flush_number_) >= flush_number_)
      continue;
    const std::optional<size_t> index = session->find_damaged_chunk(repair->range);
    repaired_chunks_.emplace_back(session, index ? session->store.chunks[*index].offset : UINT64_MAX);
    if (!index) continue;
    // One run is no larger than the runs that it replaces.
    const ChunkBounds chunk = get_chunk_bounds(layout_, session->number, session->store, *index);
    const uint64_t payload_bytes = repair->range.end.offset - repair->range.start.offset;
    WriteSet& writes = builder_.get_writes();
    std::vector parts{
        writes.keep_bytes(encode_run_header(chunk.key, chunk.offset, payload_bytes, chunk.byte_count))};
    for (const Batch& batch : repair->batches) parts.push_back(batch.get_bytes().view());
    writes.add_parts(session->store.map_range(layout_, chunk.offset, get_run_bytes(payload_bytes)), parts);
  }
}

void Volume::FlushPlanner::complete_flush(FlushResult& result) {
  result.byte_count = get_writes().get_byte_count();
  result.growth_bytes = growth_bytes_;
  for (const Turn& turn : turns_) {
    turn.session->written_flush_number = flush_number_;
    turn.session->previous_end = turn.session->get_end();
  }
  std::vector<ExtentNumber> released = builder_.apply_records(volume_.table_);
  volume_.checkpoint_writer_.complete_flush(volume_.journal_, released);
  volume_.allocator_.complete_flush(std::move(released));
  for (const Turn& turn : turns_) {
    complete_turn(turn);
    result.batch_bytes += turn.batch_bytes;
  }
  for (const auto& [session, offset] : repaired_chunks_) {
    session->repair_result = Result<void>();
    if (offset == UINT64_MAX) {
      session->repair_result =
          make_error(ErrorCode::kTrimmed, "no damaged chunk ends at batch_index={} any more",
                     session->repair->range.end.batch_index);
    }
    session->damaged_offsets.erase(offset);
    session->repair.reset();
    ++session->store.version;
    volume_.request_report(*session);
  }

  std::vector<StoreSession*>& queue = volume_.queue_;
  std::erase_if(queue, [](StoreSession* session) {
    session->is_queued =
        !session->commands.empty() || (session->repair && session->repair->preceding_flush_number);
    return !session->is_queued;
  });
  std::ranges::stable_partition(
      queue, [&](const StoreSession* session) { return session->turn_flush_number != flush_number_; });

  for (size_t count = 0; count < change_count_; ++count, volume_.pending_changes_.pop_front())
    result.change_count += volume_.pending_changes_.front().is_reported ? 1 : 0;
  if (change_count_ > 0) volume_.space_.measure_table(volume_.table_);
}

void Volume::FlushPlanner::complete_turn(const Turn& turn) {
  StoreSession& session = *turn.session;
  volume_.space_.raise_grant(session.account, session.store, session.pending_bytes, volume_.queue_.size());
  session.pending_bytes -= turn.batch_bytes;
  session.flush_count += turn.batch_bytes > 0 ? 1 : 0;
  session.is_snapshot_damaged &=
      turn.snapshot == nullptr && !(turn.discards_tail && session.unrecovered_tail->discards_snapshot);
  if (turn.snapshot != nullptr || turn.truncation != nullptr) --session.pending_edit_count;
  if (turn.discards_tail) session.unrecovered_tail.reset();
  session.handle_store_change();
  session.needs_whole_report |= turn.snapshot != nullptr || turn.truncation != nullptr || turn.discards_tail;
  session.pending_urgent_count -= turn.urgent_count;
  constexpr size_t kMaxUnusedCount = 4096;
  std::list<StorageCommand>& unused = volume_.unused_commands_;
  for (size_t count = 0; count < turn.command_count; ++count) {
    unused.splice(unused.begin(), session.commands, session.commands.begin());
    unused.front() = ProbeDisk{};
    if (unused.size() > kMaxUnusedCount) unused.pop_front();
  }
  session.completed_count += turn.command_count;
  volume_.queue_report(session);
}

}  // namespace rwal
