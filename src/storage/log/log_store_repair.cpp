#include <algorithm>
#include <tuple>
#include <utility>

#include "storage/log/file_access.h"
#include "storage/log/log_store.h"

namespace rwal {
namespace {

/// Writes a whole segment in pieces that are small enough for flushes to run between them.
Result<void> write_segment(File& file, std::span<const SegmentFrame> flush, uint64_t segment_bytes) {
  const uint64_t flush_size = get_flush_size(flush);
  for (uint64_t offset = 0; offset < flush_size; offset += kExtentBytes) {
    RWAL_RETURN_IF_ERROR(write_flush_part(file, flush, offset, std::min(kExtentBytes, flush_size - offset)));
  }
  for (uint64_t offset = flush_size; offset < segment_bytes; offset += kExtentBytes) {
    RWAL_RETURN_IF_ERROR(write_padded(file, offset, {}, std::min(kExtentBytes, segment_bytes - offset)));
  }
  return {};
}

}  // namespace

Result<void> LogStore::scrub_step() {
  RWAL_RETURN_IF_ERROR(check_metadata_files());
  RWAL_RETURN_IF_ERROR(find_deleted_files());
  // A file that is overwritten in place keeps its inode, and makes later flushes unrecoverable.
  if (!snapshot_files_.is_newest_unchanged()) RWAL_RETURN_IF_ERROR(scrub_snapshot());
  scrub_previous_end();
  scrub_segment_ends();
  std::unique_lock lock(mutex_);
  if (segments_.empty() || scrub_index_ >= std::min(scrub_end_index_, end_.batch_index)) {
    scrub_end_index_ = end_.batch_index;
    scrub_index_ = {};
    lock.unlock();
    RWAL_RETURN_IF_ERROR(repair_identity(files_, {log_id_, segment_bytes_}));
    RWAL_RETURN_IF_ERROR(scrub_snapshot());
    lock.lock();
  }
  if (segments_.empty()) return {};
  scrub_index_ = std::max(scrub_index_, segments_.front().start.batch_index);
  for (size_t index = 0; index < segments_.size(); ++index) {
    if (segments_[index].is_damaged && segments_[index].start.batch_index <= scrub_index_) {
      scrub_index_ = std::max(scrub_index_, get_segment_end(index).batch_index);
    }
  }
  lock.unlock();
  // A failed read marks its segment as damaged.
  const auto extent = read_segment({scrub_index_ + 1});
  if (extent) scrub_index_ = extent->batches.back().get_index();
  if (!is_unsupported(extent)) return {};
  lock.lock();
  const auto next = std::ranges::find_if(
      segments_, [&](const Segment& segment) { return segment.start.batch_index > scrub_index_; });
  scrub_index_ = next == segments_.end() ? end_.batch_index : next->start.batch_index;
  return make_error(extent.error());
}

void LogStore::scrub_previous_end() {
  std::unique_lock lock(mutex_);
  const BatchIndex index = std::exchange(previous_end_index_, end_.batch_index);
  const auto next = std::ranges::partition_point(
      segments_, [&](const Segment& segment) { return segment.start.batch_index < index; });
  if (next == segments_.begin() || std::prev(next)->is_damaged) return;
  lock.unlock();
  // A failed read marks its segment as damaged.
  std::ignore = read_segment({index});
}

void LogStore::scrub_segment_ends() {
  // Repairs share the thread, so a step reads about as much as a repair writes.
  constexpr size_t kMaxReadCount = 32;
  std::unique_lock lock(mutex_);
  if (unchecked_end_index_ == BatchIndex{} && std::exchange(has_new_damage_, false))
    unchecked_end_index_ = end_.batch_index;
  if (unchecked_end_index_ == BatchIndex{}) return;
  std::vector<BatchIndex> indexes;
  for (size_t count = segments_.size(); count > 1 && indexes.size() < kMaxReadCount; --count) {
    const BatchIndex index = segments_[count - 1].start.batch_index;
    if (index <= unchecked_end_index_ && !segments_[count - 2].is_damaged && find_retained_range(count - 2))
      indexes.push_back(index);
  }
  unchecked_end_index_ = indexes.size() < kMaxReadCount ? BatchIndex{} : BatchIndex{indexes.back().value - 1};
  lock.unlock();
  // A failed read marks its segment as damaged.
  for (const BatchIndex index : indexes) std::ignore = read_segment({index});
}

Result<void> LogStore::scrub_snapshot() {
  if (snapshot_files_.verify_newest()) return {};
  const std::lock_guard write_lock(write_mutex_);
  if (snapshot_files_.verify_newest() || has_unrecovered_tail()) return {};
  RWAL_RETURN_IF_ERROR(failure_);
  std::unique_lock lock(mutex_);
  has_new_damage_ = true;
  lock.unlock();
  snapshot_files_.discard_newest();
  return failure_ = save_snapshot();
}

Result<bool> LogStore::has_full_size(File& file) const {
  RWAL_ASSIGN_OR_RETURN(const uint64_t file_bytes, file.get_size());
  return file_bytes >= segment_bytes_;
}

Result<bool> LogStore::is_attached(const SegmentPool::Entry& entry) const {
  if (Result<bool> is_whole = has_full_size(*entry.file); !is_whole || !*is_whole) return is_whole;
  return entry.file->is_linked_as(format_segment_name(entry.file_number));
}

Result<void> LogStore::discard_detached_file(const SegmentPool::Entry& entry) {
  const std::lock_guard lock(mutex_);
  for (Segment& segment : segments_) {
    if (segment.file == entry.file) segment.is_damaged = segment.is_sealed = segment.is_detached = true;
  }
  has_new_damage_ = true;
  if (pool_.take_file(entry.file_number)) RWAL_RETURN_IF_ERROR(pool_.return_file({entry.file_number}));
  update_reserve();
  return {};
}

Result<void> LogStore::find_deleted_files() {
  std::unique_lock lock(mutex_);
  // A read may have found damage in the current segment.
  update_reserve();
  std::vector<SegmentPool::Entry> entries = pool_.list_ready_files();
  for (const Segment& segment : segments_) {
    if (segment.file != nullptr && !segment.is_detached)
      entries.push_back({segment.file_number, segment.file});
  }
  lock.unlock();
  for (const SegmentPool::Entry& entry : entries) {
    RWAL_ASSIGN_OR_RETURN(const bool is_usable, is_attached(entry));
    if (is_usable) continue;
    const std::lock_guard write_lock(write_mutex_);
    RWAL_RETURN_IF_ERROR(discard_detached_file(entry));
  }
  return {};
}

Result<void> LogStore::check_replayed_files() {
  // One lookup takes the place of one for each file.
  const auto stamp = files_.read_directory_stamp();
  const bool are_names_unchanged = stamp && stamp == checked_stamp_;
  if (!are_names_unchanged) {
    RWAL_ASSIGN_OR_RETURN(const bool are_linked, are_metadata_files_linked());
    if (!are_linked) RWAL_RETURN_IF_ERROR(restore_metadata_files());
  }
  for (size_t count = segments_.size();
       count > 1 && segments_[count - 1].start.batch_index > replay_start_index_; --count) {
    const Segment& segment = segments_[count - 2];
    if (segment.file == nullptr || segment.is_detached) continue;
    const SegmentPool::Entry entry{segment.file_number, segment.file};
    RWAL_ASSIGN_OR_RETURN(const bool is_usable,
                          are_names_unchanged ? has_full_size(*entry.file) : is_attached(entry));
    if (!is_usable) RWAL_RETURN_IF_ERROR(discard_detached_file(entry));
  }
  checked_stamp_ = stamp;
  return {};
}

std::optional<ReplayGap> LogStore::find_replay_gap() const {
  // Nothing was flushed yet, and the snapshot that closes a gap would discard an unrecovered tail.
  if (!is_modified_) return std::nullopt;
  for (size_t count = segments_.size();
       count > 1 && segments_[count - 1].start.batch_index > replay_start_index_; --count) {
    if (segments_[count - 2].is_damaged)
      return ReplayGap{acknowledged_end_, segments_[count - 1].start.batch_index};
  }
  return std::nullopt;
}

Result<bool> LogStore::are_metadata_files_linked() const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<File> identity_file = identity_file_;
  lock.unlock();
  RWAL_ASSIGN_OR_RETURN(const bool is_linked, identity_file->is_linked_as(kIdentityName));
  if (!is_linked) return false;
  return snapshot_files_.are_linked();
}

Result<void> LogStore::check_metadata_files() {
  // A recovery fails if the directory cannot be listed.
  RWAL_RETURN_IF_ERROR(files_.list_files());
  RWAL_ASSIGN_OR_RETURN(const bool are_linked, are_metadata_files_linked());
  if (are_linked) return {};
  const std::lock_guard write_lock(write_mutex_);
  if (failure_ && !has_unrecovered_tail()) failure_ = restore_metadata_files();
  return failure_;
}

Result<void> LogStore::restore_metadata_files() {
  RWAL_ASSIGN_OR_RETURN(const StoredSnapshot newest, read_newest_snapshot(files_));
  RWAL_RETURN_IF_ERROR(write_identity(files_, {log_id_, segment_bytes_}));
  RWAL_RETURN_IF_ERROR(snapshot_files_.open(files_, newest.save_count));
  RWAL_ASSIGN_OR_RETURN(auto identity_file, files_.open_file(kIdentityName));
  std::unique_lock lock(mutex_);
  identity_file_.swap(identity_file);
  lock.unlock();
  return save_snapshot();
}

Result<void> LogStore::repair_range(const DamagedRange& range, std::span<const Batch> batches) {
  for (const Batch& batch : batches) {
    if (batch.is_successor_of(range.start)) {
      repair_batches_.clear();
    } else if (repair_batches_.empty() || !batch.is_successor_of(repair_batches_.back().get_end())) {
      return make_error(ErrorCode::kCorruption, "batch_index={} does not continue the repair",
                        batch.get_index());
    }
    repair_batches_.push_back(batch);
  }
  if (batches.empty() || batches.back().get_index() < range.end.batch_index) return {};
  const std::vector<Batch> copy = std::exchange(repair_batches_, {});
  if (!copy.front().is_successor_of(range.start) || copy.back().get_end() != range.end) {
    return make_error(ErrorCode::kCorruption, "the copy of batch_index={} belongs to another log",
                      range.end.batch_index);
  }
  Result<void> result = replace_segment(range, copy);
  if (!result) RWAL_RETURN_IF_ERROR(files_.remove_file(kRepairName));
  return result;
}

Result<Segment> LogStore::write_replacement(SegmentRecord record, std::span<const Batch> batches) {
  Segment segment{std::move(record)};
  const std::vector<SegmentFrame> flush = plan_flush(segment.id, 0, segment_bytes_, segment.start, batches);
  RWAL_ASSERT(flush.back().get_end() == batches.back().get_end(),
              "batch_index={} does not fit in its segment", batches.back().get_index());
  segment.index_flush(flush, segment.start);
  RWAL_ASSIGN_OR_RETURN(segment.file, create_empty_file(files_, kRepairName));
  RWAL_RETURN_IF_ERROR(write_segment(*segment.file, flush, segment_bytes_));
  return segment;
}

Result<void> LogStore::replace_segment(const DamagedRange& range, std::span<const Batch> batches) {
  // Requires `write_mutex_`, which keeps the result valid.
  const auto find_damaged_segment = [&]() -> Result<Segment*> {
    const std::lock_guard lock(mutex_);
    for (size_t index = 0; index + 1 < segments_.size(); ++index) {
      const auto has_same_file = [&](const Segment& other) {
        return other.file_number == segments_[index].file_number;
      };
      if (find_retained_range(index) == range &&
          std::count_if(segments_.begin(), segments_.end(), has_same_file) == 1) {
        return &segments_[index];
      }
    }
    return make_error(ErrorCode::kTrimmed, "no segment ends at batch_index={} any more",
                      range.end.batch_index);
  };
  std::unique_lock write_lock(write_mutex_);
  RWAL_ASSIGN_OR_RETURN(Segment * damaged, find_damaged_segment());
  const SegmentRecord record{damaged->file_number, {damaged->id.sequence, random_()}, range.start};
  write_lock.unlock();

  RWAL_ASSIGN_OR_RETURN(Segment repaired, write_replacement(record, batches));

  write_lock.lock();
  RWAL_ASSIGN_OR_RETURN(damaged, find_damaged_segment());
  if (damaged->id.sequence != repaired.id.sequence) return {};
  // If this fails, the name may refer to either file, so no later flush can be trusted.
  if (const auto renamed = rename_durably(files_, kRepairName, format_segment_name(repaired.file_number));
      !renamed) {
    return failure_ = renamed;
  }
  const std::lock_guard lock(mutex_);
  *damaged = std::move(repaired);
  return {};
}

}  // namespace rwal
