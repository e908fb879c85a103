#include "storage/log/metadata_files.h"
#include "storage/volume/flush_planner.h"

namespace rwal {
namespace {

/// A failed flush is never repeated, even if a copy-on-write file system reported ENOSPC for it.
template <typename Value>
Result<Value> make_failure_fatal(Result<Value> result) {
  if (!result) result.error().code = ErrorCode::kIoError;
  return result;
}

}  // namespace

Result<FlushResult> Volume::flush(const FlushLimits& limits) {
  RWAL_RETURN_IF_ERROR(prepare_flush(limits));
  RWAL_RETURN_IF_ERROR(start_flush(/*is_asynchronous=*/false));
  return finish_flush();
}

Result<void> Volume::prepare_flush(const FlushLimits& limits) {
  // The records of one flush take less than a quarter of the journal.
  const bool is_journal_full = journal_.get_used_bytes() > layout_.journal_bytes * 3 / 4;
  if (is_journal_full) RWAL_RETURN_IF_ERROR(wait_for_flush(TimePoint::max()));
  std::unique_lock lock(mutex_);
  if (is_journal_full) RWAL_RETURN_IF_ERROR(write_blocking_checkpoint());
  prepared_flush_ = std::make_unique<FlushPlanner>(*this, limits);
  if (!prepared_flush_->plan_flush()) prepared_flush_.reset();
  if (!prepared_flush_ || syncing_flush_number_ == 0 || allocator_.is_sync_required()) return {};
  lock.unlock();
  return make_failure_fatal(file_->write_ranges(prepared_flush_->take_early_writes()));
}

Result<StartedFlush> Volume::start_flush(bool is_asynchronous) {
  RWAL_ASSERT(syncing_flush_number_ == 0, "flush_number={} is not finished", syncing_flush_number_);
  const std::unique_ptr<FlushPlanner> planner = std::move(prepared_flush_);
  TimePoint sync_time;
  if (planner) {
    RWAL_RETURN_IF_ERROR(make_failure_fatal(file_->write_ranges(planner->get_remaining_writes())));
    sync_time = TimePoint::clock::now();
    RWAL_RETURN_IF_ERROR(make_failure_fatal(is_asynchronous ? file_->start_sync() : file_->sync()));
    if (!is_asynchronous) RWAL_RETURN_IF_ERROR(check_attachment());
  }
  FlushResult& result = started_result_ = {};
  const std::lock_guard lock(mutex_);
  if (planner) {
    planner->complete_flush(result);
    if (is_asynchronous) syncing_flush_number_ = journal_.get_end().flush_number - 1;
    if (!is_asynchronous) allocator_.confirm_flush();
  }
  review_space();
  take_reports(result);
  result.growth_pace = space_.select_growth_step(is_busy()).pace;
  // After a flush that had nothing to write, the queued commands wait for space.
  has_new_work_ =
      unsynced_growth_bytes_ > 0 ||
      (result.byte_count > 0 &&
       (!queue_.empty() || !pending_changes_.empty() || is_checkpoint_requested_ ||
        allocator_.get_released_count() > 0 || checkpoint_writer_.find_journal_start() != nullptr));
  return StartedFlush{result.byte_count + result.growth_bytes, sync_time};
}

Result<bool> Volume::wait_for_flush(TimePoint deadline) {
  if (syncing_flush_number_ == 0) return true;
  RWAL_ASSIGN_OR_RETURN(const bool is_durable, make_failure_fatal(file_->wait_for_sync(deadline)));
  if (!is_durable) return false;
  RWAL_RETURN_IF_ERROR(check_attachment());
  const std::lock_guard lock(mutex_);
  syncing_flush_number_ = 0;
  allocator_.confirm_flush();
  return true;
}

Result<FlushResult> Volume::finish_flush() {
  RWAL_RETURN_IF_ERROR(wait_for_flush(TimePoint::max()));
  return std::exchange(started_result_, {});
}

Result<void> Volume::write_and_sync(const WriteSet& writes) {
  RWAL_RETURN_IF_ERROR(make_failure_fatal(file_->write_ranges(writes.get_writes())));
  return make_failure_fatal(file_->sync());
}

Result<void> Volume::check_attachment() {
  const uint64_t min_file_bytes = get_file_bytes();
  RWAL_ASSIGN_OR_RETURN(const uint64_t file_bytes, file_->get_size());
  RWAL_ASSIGN_OR_RETURN(const bool is_linked, file_->is_linked_as(kVolumeName));
  if (is_linked && file_bytes >= min_file_bytes) return {};
  return make_error(ErrorCode::kIoError, "the file {} was {} while it was open", kVolumeName,
                    is_linked ? "shortened" : "deleted or replaced");
}

Result<void> Volume::write_blocking_checkpoint() {
  FlushBuilder builder(layout_, journal_.get_end().flush_number - 1);
  for (const auto& [number, store] : table_.stores) {
    const StoreSession* session = find_store_session(number);
    builder.write_runs(number, store, {}, session != nullptr && session->is_last_chunk_damaged());
  }
  if (builder.get_byte_count() > 0) RWAL_RETURN_IF_ERROR(write_and_sync(builder.get_writes()));
  std::vector<ExtentNumber> released = builder.apply_records(table_);
  table_.shrink_buffers();
  if (!checkpoint_writer_.start_checkpoint(table_, journal_.get_end())) {
    return make_error(ErrorCode::kNoSpace,
                      "the volume has only free_extent_count={} for its allocation table",
                      allocator_.get_free_count());
  }
  while (checkpoint_writer_.find_journal_start() != nullptr) {
    WriteSet writes;
    if (checkpoint_writer_.is_table_written())
      checkpoint_writer_.write_next_superblock(journal_.get_end().flush_number - 1, writes);
    checkpoint_writer_.write_table_part(UINT64_MAX, writes);
    RWAL_RETURN_IF_ERROR(write_and_sync(writes));
    checkpoint_writer_.complete_flush(journal_, released);
  }
  // The journal is empty, so no flush remains that a recovery would verify.
  allocator_.complete_flush(std::move(released));
  allocator_.complete_flush({});
  allocator_.confirm_flush();
  return {};
}

}  // namespace rwal
