#include "archive/upload/history_copy.h"

#include <deque>

#include "archive/format/archive_snapshot.h"
#include "archive/format/copy_mark.h"
#include "archive/read/object_locator.h"
#include "archive/read/object_stream.h"
#include "archive/upload/mount_checking_store.h"
#include "platform/worker_pool.h"

namespace rwal {
namespace {

constexpr size_t kObjectsPerCopyJob = 32;
constexpr size_t kMaxCopiesInFlight = 4;

Result<void> copy_data_object(const StoredObject& object, ObjectStore& target) {
  const ObjectHeader& header = object.header;
  const std::string key = object.name.format_data_key();
  if (target.read_object(key, 0, 1)) {
    const auto ignore_chunk = [](const Chunk&) {};
    return ignore_cold_storage(stream_chunks(target, object.name, ignore_chunk, [](std::string_view) {}));
  }
  const uint64_t size = header.get_chunk_offset(header.chunks.size() - 1) + header.chunks.back().stored_bytes;
  RWAL_ASSIGN_OR_RETURN(const std::string bytes, object.store->read_object(key, 0, size));
  RWAL_RETURN_IF_ERROR(decode_object_header(bytes));
  for (size_t index = 0; index < header.chunks.size(); ++index) {
    const uint64_t offset = std::min(header.get_chunk_offset(index), bytes.size());
    if (const auto chunk =
            decode_chunk(header, index, bytes.substr(offset, header.chunks[index].stored_bytes));
        !chunk)
      return make_error(chunk.error().code, "archive object key={}: {}", key, chunk.error().message);
  }
  return target.put_object(key, bytes);
}

/// Runs one job for the log `copy_id`, which inherited `view`.
class InheritedHistoryCopy {
 public:
  InheritedHistoryCopy(ObjectStore& store, LogId copy_id, const ArchiveView& view, const HistoryCopyJob& job,
                       size_t thread_count, HistoryCopyProgress& progress)
      : store_(store, copy_id),
        copy_id_(copy_id),
        view_(view),
        job_(job),
        progress_(progress),
        locator_(store, copy_id),
        workers_("rwal-copy", thread_count, Urgency::kBackground) {
    locator_.set_epoch_history(job.epochs);
  }

  Result<void> copy_objects_after(const CopyMark& start) {
    copied_ = start;
    copied_.batch_index = std::max(start.batch_index, job_.resume_index);
    Result<void> result = copy_consecutive_objects();
    if (job_.resume_index != BatchIndex{}) {
      progress_.resume_index = has_reached_end() ? BatchIndex{} : copied_.batch_index;
    } else if (has_reached_end()) {
      return complete_copy();
    } else if (copied_.batch_index > start.batch_index) {
      RWAL_RETURN_IF_ERROR(write_copy_mark(store_, copy_id_, copied_));
      progress_.copied_lsn = copied_.lsn;
    }
    if (is_damage(result)) RWAL_RETURN_IF_ERROR(skip_lost_objects());
    return result;
  }

 private:
  struct PendingCopy {
    ObjectName name;
    BatchIndex last_index;
    ObjectStore* source = nullptr;
    std::future<Result<void>> result;
  };

  [[nodiscard]] bool has_reached_end() const { return copied_.batch_index >= view_.head.get_index(); }

  Result<void> copy_consecutive_objects() {
    std::deque<PendingCopy> copies;
    DamagedObjects damaged;
    for (size_t remaining_count = kObjectsPerCopyJob; remaining_count > 0; --remaining_count) {
      // An error is returned only when it recurs after all earlier objects.
      Result<void> started = start_copies(std::min(remaining_count, kMaxCopiesInFlight), copies, damaged);
      if (copies.empty()) {
        if (started) copied_.batch_index = view_.head.get_index();
        return started;
      }
      PendingCopy copy = std::move(copies.front());
      copies.pop_front();
      const Result<void> result = copy.result.get();
      // Another object may hold the same batches.
      if (is_damage(result)) {
        damaged.emplace(copy.name.format_data_key(), result.error());
        copies.clear();
        continue;
      }
      RWAL_RETURN_IF_ERROR(result);
      RWAL_RETURN_IF_ERROR(store_index_entry(store_, copy.name));
      RWAL_RETURN_IF_ERROR(copy_snapshots(*copy.source, store_, copy.name.log_id,
                                          std::max(copied_.batch_index, BatchIndex{1}), copy.last_index));
      copied_ = {copy.last_index, copy.last_index == copy.name.last_batch_index ? copy.name.last_lsn
                                                                                : copy.name.first_lsn - 1};
    }
    return {};
  }

  Result<void> start_copies(size_t max_count, std::deque<PendingCopy>& copies, DamagedObjects& damaged) {
    while (copies.size() < max_count) {
      const BatchIndex last_index = copies.empty() ? copied_.batch_index : copies.back().last_index;
      if (last_index >= view_.head.get_index()) break;
      RWAL_ASSIGN_OR_RETURN(const auto object, locator_.find_object(view_, last_index + 1, damaged));
      if (!object) break;
      copies.push_back({object->name, object->last_index, object->store,
                        workers_.submit_call(std::bind_front(copy_data_object, *object, std::ref(store_)))});
    }
    return {};
  }

  /// The objects after a loss are copied too, but the mark stays before it.
  Result<void> skip_lost_objects() {
    progress_.lost_index = copied_.batch_index + 1;
    if (progress_.lost_index == job_.known_lost_index) return {};
    progress_.resume_index = copied_.batch_index;
    RWAL_ASSIGN_OR_RETURN(const auto next, locator_.find_object_after_loss(view_, progress_.lost_index));
    progress_.resume_index = next ? next->name.first_batch_index - 1 : BatchIndex{};
    return {};
  }

  Result<void> complete_copy() {
    RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store_, copy_id_));
    // A marker must follow that of its parent.
    for (auto log = lineage.rbegin(); log->log_id != copy_id_; ++log) {
      RWAL_ASSIGN_OR_RETURN(ArchiveMarker marker, read_archive_marker(*log->store, log->log_id));
      marker.is_inherited = true;
      RWAL_RETURN_IF_ERROR(write_archive_marker(store_, marker));
    }
    RWAL_RETURN_IF_ERROR(
        write_copy_mark(store_, copy_id_, {CopyMark::kCompleteIndex, progress_.inherited_lsn}));
    progress_ = {};
    return {};
  }

  MountCheckingStore store_;
  LogId copy_id_;
  ArchiveView view_;
  const HistoryCopyJob& job_;
  HistoryCopyProgress& progress_;
  ObjectLocator locator_;
  CopyMark copied_;
  WorkerPool workers_;  ///< Its tasks read the stores that `locator_` owns.
};

}  // namespace

Result<HistoryCopyProgress> copy_inherited_history(ObjectStore& store, LogId log_id,
                                                   const HistoryCopyJob& job, bool uses_threads) {
  // The log may continue a copy, after a recovery or a restore in the same store.
  auto own_lineage = load_lineage(store, log_id, LineageScope::kOwnStore);
  if (is_in_cold_storage(own_lineage)) {
    // Only a copy that is under way needs the contents of its marker.
    RWAL_ASSIGN_OR_RETURN(const CopyMark own_mark, read_copy_mark(store, log_id));
    if (own_mark.is_complete()) return HistoryCopyProgress{};
    RWAL_ASSIGN_OR_RETURN(const bool has_other_marker, has_several_markers(store));
    if (own_mark.batch_index == BatchIndex{})
      return HistoryCopyProgress{.ownership = HistoryOwnership::kUnknown,
                                 .has_other_marker = has_other_marker};
  }
  RWAL_ASSIGN_OR_RETURN(const auto lineage, std::move(own_lineage));
  const ArchivedLog& copy = lineage.back();
  RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, read_archive_marker(store, copy.log_id));
  if (!marker.parent) return HistoryCopyProgress{};
  const ParentLog& parent = *marker.parent;
  RWAL_ASSIGN_OR_RETURN(CopyMark mark, read_copy_mark(store, copy.log_id));
  if (mark.is_complete()) return HistoryCopyProgress{};
  HistoryCopyProgress progress{parent.shares_history ? HistoryOwnership::kShared : HistoryOwnership::kCopying,
                               mark.lsn, parent.end.lsn};
  if (parent.shares_history || !job.copies_objects) return progress;
  const ArchiveView view = parent.view.value_or(create_legacy_view(parent.end));
  mark.batch_index = std::max(
      {mark.batch_index, view.extent.expired.get_index(), std::min(job.expired_index, copy.end.batch_index)});
  const size_t thread_count = uses_threads ? kMaxCopiesInFlight : 0;
  if (const auto result = InheritedHistoryCopy(store, copy.log_id, view, job, thread_count, progress)
                              .copy_objects_after(mark);
      !result)
    progress.error = result.error();
  return progress;
}

Result<void> copy_whole_history(ObjectStore& store, LogId log_id,
                                const std::vector<EpochHistoryEntry>& epochs) {
  for (const HistoryCopyJob job{.copies_objects = true, .epochs = epochs};;) {
    RWAL_ASSIGN_OR_RETURN(const HistoryCopyProgress progress,
                          copy_inherited_history(store, log_id, job, /*uses_threads=*/true));
    if (progress.error) return make_error(*progress.error);
    if (progress.ownership != HistoryOwnership::kCopying) return {};
  }
}

}  // namespace rwal
