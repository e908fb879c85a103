#include "storage/log/metadata_files.h"
#include "storage/volume/flush_planner.h"

namespace rwal {

Result<FlushResult> Volume::flush(const FlushLimits& limits) {
  std::unique_lock lock(mutex_);
  // The records of one flush take less than a quarter of the journal.
  if (journal_.get_used_bytes() > layout_.journal_bytes * 3 / 4)
    RWAL_RETURN_IF_ERROR(write_blocking_checkpoint());
  FlushResult result;
  FlushPlanner planner(*this, limits);
  if (planner.plan_flush()) {
    const uint64_t file_bytes = file_bytes_;
    lock.unlock();
    RWAL_RETURN_IF_ERROR(write_and_sync(planner.get_writes()));
    RWAL_RETURN_IF_ERROR(check_attachment(file_bytes));
    lock.lock();
    planner.complete_flush(result);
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
  return result;
}

Result<void> Volume::write_and_sync(const WriteSet& writes) {
  Result<void> result = file_->write_ranges(writes.get_writes());
  if (result) result = file_->sync();
  // A failed flush is never repeated, even if a copy-on-write file system reported ENOSPC for it.
  if (!result) result.error().code = ErrorCode::kIoError;
  return result;
}

Result<void> Volume::check_attachment(uint64_t min_file_bytes) {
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
  return {};
}

}  // namespace rwal
