#include "storage/volume/volume.h"

#include <algorithm>
#include <bit>
#include <random>

#include "base/preloader.h"
#include "storage/log/file_access.h"
#include "storage/log/metadata_files.h"
#include "storage/volume/flush_planner.h"

namespace rwal {
namespace {

constexpr const char* kNewVolumeName = "volume.new";

VolumeLayout derive_volume_layout(const VolumeOptions& options) {
  // Small extents suit small logs. The limit on their number bounds the table.
  constexpr uint64_t kMaxExtentCount = 128 * kKiB;
  const uint64_t budget = options.node_budget;
  VolumeLayout layout{std::mt19937_64(options.random_seed)(), options.extent_bytes, options.journal_bytes};
  if (layout.extent_bytes == 0)
    layout.extent_bytes = std::clamp(std::bit_ceil(budget / kMaxExtentCount), 128 * kKiB, 2 * kMiB);
  if (layout.journal_bytes == 0)
    layout.journal_bytes = round_down_to_block(std::clamp(budget / 32, kMiB, 128 * kMiB));
  return layout;
}

/// Syncs after each step, so that the flushes of the initial log can run in between.
Result<void> prewrite_range(File& file, uint64_t offset, uint64_t end_offset) {
  for (; offset < end_offset; offset += kMiB) {
    const FileWrite write = create_zero_write(offset, std::min(kMiB, end_offset - offset));
    RWAL_RETURN_IF_ERROR(file.write_ranges({&write, 1}));
    RWAL_RETURN_IF_ERROR(file.sync());
  }
  return {};
}

}  // namespace

Volume::Volume(std::shared_ptr<File> file, const VolumeOptions& options, RecoveredVolume recovered)
    : file_(std::move(file)),
      options_(options),
      layout_(recovered.layout),
      was_journal_damaged_(recovered.has_lost_records),
      table_(std::move(recovered.table)),
      journal_(layout_.get_journal(), recovered.journal.end),
      checkpoint_writer_(layout_, std::move(recovered.superblocks), allocator_),
      space_(layout_, options.node_budget, allocator_) {
  allocator_.complete_flush(std::move(recovered.released_extents));
  for (const auto& [number, store] : table_.stores) store_numbers_[store.description.log_id] = number;
  space_.measure_table(table_);
}

Volume::~Volume() = default;

Result<bool> Volume::exists(FileSystem& files) { return files.has_file(kVolumeName); }

Result<std::unique_ptr<Volume>> Volume::open(FileSystem& files, const VolumeOptions& options) {
  RWAL_RETURN_IF_ERROR(raise_directory_version(files));
  RWAL_ASSIGN_OR_RETURN(const bool has_volume, exists(files));
  if (const Result<void> created = has_volume ? Result<void>() : create_file(files, options); !created) {
    std::ignore = files.remove_file(kNewVolumeName);
    return make_error(created.error().code, "cannot create the volume: {}", created.error().message);
  }
  // The process that renamed the file may have ended before it synced the directory.
  RWAL_RETURN_IF_ERROR(files.sync_directory());
  RWAL_ASSIGN_OR_RETURN(auto file, files.open_file(kVolumeName));
  RWAL_ASSIGN_OR_RETURN(RecoveredVolume recovered, recover_volume(*file));
  const std::vector<ExtentNumber> used_extents = recovered.list_used_extents();
  std::unique_ptr<Volume> volume(new Volume(std::move(file), options, std::move(recovered)));
  RWAL_RETURN_IF_ERROR(volume->prepare_file(used_extents));
  return volume;
}

Result<void> Volume::create_file(FileSystem& files, const VolumeOptions& options) {
  const VolumeLayout layout = derive_volume_layout(options);
  RWAL_ASSIGN_OR_RETURN(auto file, create_empty_file(files, kNewVolumeName));
  // The first extents hold the first tables.
  RWAL_RETURN_IF_ERROR(prewrite_range(*file, 0, layout.get_extent_offset(4)));
  RWAL_RETURN_IF_ERROR(Volume(std::move(file), options, {layout}).prepare_file({}));
  return files.rename_file(kNewVolumeName, kVolumeName);
}

Result<void> Volume::prepare_file(const std::vector<ExtentNumber>& used_extents) {
  RWAL_ASSIGN_OR_RETURN(const uint64_t stored_bytes, file_->get_size());
  // If the file was shortened, the zeros show as damage.
  file_bytes_ = std::max(round_down_to_block(stored_bytes),
                         layout_.get_extent_offset(used_extents.empty() ? 0 : used_extents.back() + 1));
  RWAL_RETURN_IF_ERROR(prewrite_range(*file_, round_down_to_block(stored_bytes), file_bytes_));
  const uint64_t extent_count = layout_.get_extent_count(file_bytes_);
  for (ExtentNumber extent = 0; extent < extent_count; ++extent) {
    if (!std::ranges::binary_search(used_extents, extent)) allocator_.add_free_extent(extent);
  }
  space_.set_extent_count(extent_count);
  for (bool has_grown = true; has_grown && !space_.has_ungranted_extent() && needs_growth();) {
    RWAL_ASSIGN_OR_RETURN(has_grown, grow_file());
    RWAL_RETURN_IF_ERROR(file_->sync());
  }
  // Afterwards no recovery reads an entry that this one has rejected.
  const std::lock_guard lock(mutex_);
  return write_blocking_checkpoint();
}

Result<void> Volume::open_store(StoreHandle handle, const StoreDescription& description,
                                uint64_t log_budget) {
  const std::lock_guard lock(mutex_);
  auto entry = store_numbers_.find(description.log_id);
  if (entry == store_numbers_.end()) {
    const uint64_t max_store_count =
        get_store_budget(options_.node_budget) / std::max(kMinStoreBytes, 4 * layout_.extent_bytes);
    if (store_numbers_.size() >= max_store_count) {
      return make_error(ErrorCode::kNoSpace, "node_budget={} has room for only replica_count={}",
                        options_.node_budget, max_store_count);
    }
    entry = store_numbers_.emplace(description.log_id, ++table_.last_store_number).first;
    // A checkpoint can hold the store before its first record is durable.
    table_.stores[entry->second].description = description;
    pending_changes_.push_back({{{entry->second, DescribeStore{description}}}});
    if (was_journal_damaged_) pending_changes_.back().records.push_back({entry->second, DiscardTail{}});
    if (was_journal_damaged_) table_.stores[entry->second].tail_damage.emplace();
    has_new_work_ = true;
    space_.measure_table(table_);
  }
  const StoreNumber number = entry->second;
  if (store_sessions_.contains(number))
    return make_error(ErrorCode::kAlreadyExists, "the store of log_id={:016x} is open", description.log_id);
  sessions_[handle] = std::make_unique<StoreSession>(handle, number, table_.stores[number], log_budget);
  store_sessions_[number] = find_session(handle);
  if (table_.stores[number].description != description) {
    pending_changes_.push_back({{{number, DescribeStore{description}}}});
    has_new_work_ = true;
  }
  return {};
}

OpenedStore Volume::start_store(StoreHandle handle) {
  const std::lock_guard lock(mutex_);
  StoreSession& session = *sessions_.at(handle);
  session.is_started = true;
  space_.raise_grant(session.account, session.store);
  std::optional<TailDamage> tail_damage = session.store.tail_damage;
  if (session.unrecovered_tail) tail_damage = {session.unrecovered_tail->commit_batch_index};
  return {create_state(session), tail_damage};
}

void Volume::update_store(StoreHandle handle, const StoreDescription& description, uint64_t log_budget) {
  const std::lock_guard lock(mutex_);
  StoreSession* session = find_session(handle);
  if (session == nullptr) return;
  if (std::exchange(session->account.log_budget, log_budget) != log_budget) request_report(*session);
  if (session->store.description == description && pending_changes_.empty()) return;
  pending_changes_.push_back({{{session->number, DescribeStore{description}}}});
  has_new_work_ = true;
}

void Volume::close_store(StoreHandle handle) {
  const std::lock_guard lock(mutex_);
  StoreSession* session = find_session(handle);
  if (session == nullptr) return;
  space_.close_account(session->account);
  std::erase(queue_, session);
  std::erase(report_queue_, session);
  store_sessions_.erase(session->number);
  sessions_.erase(handle);
}

void Volume::delete_store(LogId log_id, VolumeProperties properties) {
  save_properties(std::move(properties));
  const std::lock_guard lock(mutex_);
  const auto entry = store_numbers_.extract(log_id);
  if (entry.empty()) return;
  RWAL_ASSERT(!store_sessions_.contains(entry.mapped()), "the store of log_id={:016x} is open", log_id);
  pending_changes_.back().records.push_back({entry.mapped(), DeleteStore{}});
}

void Volume::save_properties(VolumeProperties properties) {
  const std::lock_guard lock(mutex_);
  pending_changes_.push_back({.records = {{0, SetProperties{std::move(properties)}}}, .is_reported = true});
  has_new_work_ = true;
}

void Volume::submit_commands(std::span<StoreCommand> commands) {
  const std::lock_guard lock(mutex_);
  // Most stores are in no cache. Each of these loops lets their misses overlap.
  Preloader::load_bytes(commands.data(), commands.size_bytes());
  std::vector<StoreSession*> sessions(commands.size());
  std::ranges::transform(commands, sessions.begin(),
                         [this](const StoreCommand& command) { return sessions_.at(command.handle).get(); });
  for (const StoreSession* session : sessions) Preloader::load_members(session->handle, session->repair);
  for (const StoreSession* session : sessions) {
    Preloader::load_members(session->store.extents, session->store.chunks);
    Preloader::load_members(session->store.tail_damage, session->store.journaled_flush_number);
  }
  for (size_t index = 0; index < commands.size(); ++index) {
    StoreSession& session = *sessions[index];
    StorageCommand& command = commands[index].command;
    session.pending_urgent_count += is_urgent_command(command) ? 1 : 0;
    if (const auto* append = std::get_if<AppendBatch>(&command)) {
      session.pending_bytes += append->batch.size();
    } else if (!std::holds_alternative<ProbeDisk>(command)) {
      ++session.pending_edit_count;
    }
    if (unused_commands_.empty()) unused_commands_.emplace_back();
    session.commands.splice(session.commands.end(), unused_commands_, unused_commands_.begin());
    session.commands.back() = std::move(command);
    queue_session(session);
  }
}

void Volume::repair_range(StoreHandle handle, const DamagedRange& range, std::span<const Batch> batches) {
  const std::lock_guard lock(mutex_);
  StoreSession& session = *sessions_.at(handle);
  std::unique_ptr<ChunkRepair>& repair = session.repair;
  const auto report_result = [&](Result<void> result) {
    if (!result) repair.reset();
    session.repair_result = std::move(result);
    request_report(session);
  };
  for (const Batch& batch : batches) {
    if (batch.is_successor_of(range.start)) {
      repair = std::make_unique<ChunkRepair>(ChunkRepair{range});
    } else if (!repair || repair->range != range ||
               !batch.is_successor_of(repair->batches.back().get_end())) {
      return report_result(make_error(ErrorCode::kCorruption, "batch_index={} does not continue the repair",
                                      batch.get_index()));
    }
    repair->batches.push_back(batch);
  }
  if (batches.empty() || batches.back().get_index() < range.end.batch_index) return report_result({});
  if (batches.back().get_end() != range.end) {
    return report_result(make_error(
        ErrorCode::kCorruption, "the copy of batch_index={} belongs to another log", range.end.batch_index));
  }
  repair->preceding_flush_number = journal_.get_end().flush_number;
  queue_session(session);
}

bool Volume::has_pending_work() const {
  const std::lock_guard lock(mutex_);
  return has_new_work_;
}

std::vector<StoreDescription> Volume::list_stores() const {
  const std::lock_guard lock(mutex_);
  std::vector<StoreDescription> descriptions;
  descriptions.reserve(store_numbers_.size());
  for (const auto& [log_id, number] : store_numbers_)
    descriptions.push_back(table_.stores.at(number).description);
  return descriptions;
}

VolumeProperties Volume::get_properties() const {
  const std::lock_guard lock(mutex_);
  return table_.properties;
}

bool Volume::needs_growth() const {
  const std::lock_guard lock(mutex_);
  return space_.select_growth_step(/*is_busy=*/false).byte_count > 0;
}

uint64_t Volume::get_file_bytes() const {
  const std::lock_guard lock(mutex_);
  return file_bytes_;
}

void Volume::limit_file(uint64_t max_bytes) {
  const std::lock_guard lock(mutex_);
  has_new_work_ |= space_.set_max_file_bytes(std::min(max_bytes, options_.node_budget));
}

Result<bool> Volume::grow_file() {
  std::unique_lock lock(mutex_);
  const GrowthStep step = space_.select_growth_step(is_busy());
  const uint64_t offset = file_bytes_;
  uint64_t size = std::min(step.byte_count, subtract_saturating(space_.get_max_file_bytes(), offset));
  if (size == 0) return true;
  lock.unlock();
  // Either call allocates the blocks, so that no flush finds the file system full. Their content does not
  // matter.
  Result<bool> result = step.allocates ? file_->allocate_range(offset, size) : false;
  const bool prewrites = result && (!*result || step.pace == GrowthPace::kSlow);
  if (prewrites) {
    size = std::min(size, 2 * kMiB);  // The next flush waits for these.
    const FileWrite write = create_zero_write(offset, size);
    if (const Result<void> written = file_->write_ranges({&write, 1}); !written)
      result = make_error(written.error());
  }
  if (!result && result.error().code != ErrorCode::kNoSpace) return make_error(result.error());
  lock.lock();
  space_.set_file_system_full(!result);
  has_new_work_ = true;
  if (!result) return false;
  unsynced_growth_bytes_ += prewrites ? size : 0;
  file_bytes_ += size;
  const uint64_t extent_count = layout_.get_extent_count(file_bytes_);
  for (auto extent = static_cast<ExtentNumber>(layout_.get_extent_count(offset)); extent < extent_count;
       ++extent)
    prewrites ? allocator_.add_free_extent(extent) : allocator_.add_unwritten_extent(extent);
  space_.set_extent_count(extent_count);
  return true;
}

void Volume::request_checkpoint() {
  const std::lock_guard lock(mutex_);
  has_new_work_ = is_checkpoint_requested_ = true;
}

StoreSession* Volume::find_session(StoreHandle handle) {
  const auto entry = sessions_.find(handle);
  return entry == sessions_.end() ? nullptr : entry->second.get();
}

StoreSession* Volume::find_store_session(StoreNumber number) const {
  const auto entry = store_sessions_.find(number);
  return entry == store_sessions_.end() ? nullptr : entry->second;
}

void Volume::queue_session(StoreSession& session) {
  if (!std::exchange(session.is_queued, true)) queue_.push_back(&session);
  has_new_work_ = true;
}

bool Volume::is_busy() const {
  constexpr uint64_t kBusyFlushCount = 64;
  return append_flush_number_ != 0 &&
         journal_.get_end().flush_number - append_flush_number_ < kBusyFlushCount;
}

void Volume::request_report(StoreSession& session) {
  session.needs_whole_report = true;
  queue_report(session);
}

void Volume::queue_report(StoreSession& session) {
  if (!session.is_started) return;
  if (!std::exchange(session.is_report_due, true)) report_queue_.push_back(&session);
  has_new_work_ = true;
}

void Volume::review_space() {
  constexpr uint64_t kMinIdleFlushCount = 16;
  if (!space_.take_change()) return;
  space_.measure_table(table_);
  for (const auto& [number, session] : store_sessions_) {
    if (!session->is_queued &&
        session->turn_flush_number + kMinIdleFlushCount < journal_.get_end().flush_number)
      space_.reduce_grant(session->account);
  }
  StorageState space;
  for (const auto& [number, session] : store_sessions_) {
    if (!session->is_started) continue;
    space_.raise_grant(session->account, session->store);
    space_.describe_space(session->account, session->store, space);
    if (is_space_change_relevant(session->reported_space, space)) request_report(*session);
  }
}

StorageState Volume::create_state(StoreSession& session) {
  space_.describe_space(session.account, session.store, session.reported_space);
  StorageState state = session.reported_space;
  session.describe_log(layout_, state);
  session.record_report(state, space_.has_base_grant(session.account), sessions_.size());
  return state;
}

void Volume::take_reports(FlushResult& result) {
  result.advances.reserve(report_queue_.size());
  for (StoreSession* session : report_queue_) {
    session->is_report_due = false;
    const uint64_t command_count = std::exchange(session->completed_count, 0);
    if (const std::optional<DurableProgress> progress = session->take_durable_progress()) {
      result.advances.push_back({session->handle, command_count, *progress});
    } else {
      result.stores.push_back({session->handle, command_count, create_state(*session),
                               std::exchange(session->repair_result, std::nullopt)});
    }
  }
  report_queue_.clear();
}

}  // namespace rwal
