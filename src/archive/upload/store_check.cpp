#include "archive/upload/store_check.h"

#include <algorithm>
#include <set>

#include "archive/format/fork_mark.h"
#include "archive/read/object_locator.h"
#include "archive/upload/loss_scan.h"

namespace rwal {
namespace {

class StoreChecker {
 public:
  StoreChecker(ObjectStore& store, LogId log_id, const StoreCheckJob& job)
      : store_(store), log_id_(log_id), locator_(store, log_id), job_(job) {}

  Result<void> check_live_history(StoreCheck& check) {
    const BatchIndex head_index = job_.view.head.get_index();
    std::set indexes{head_index, job_.suspect_index.value_or(head_index)};
    if (!job_.skips_older_ends) indexes.insert(job_.live_start.batch_index + 1);
    RWAL_ASSIGN_OR_RETURN(const auto failed_index, check_aged_objects(check.checked_end));
    if (failed_index) indexes.insert(*failed_index);
    for (const BatchIndex index : indexes) {
      if (index <= job_.live_start.batch_index || index > head_index || check.missing_live_index) continue;
      // Each check of an idle log has the same ends, so only their headers are read.
      const bool is_suspect = index == failed_index || index == job_.suspect_index;
      const auto object = is_suspect ? find_intact_object(index) : find_object(index);
      if (!is_damage(object)) RWAL_RETURN_IF_ERROR(ignore_cold_storage(object));
      if (is_in_cold_storage(object)) {
        RWAL_ASSIGN_OR_RETURN(const auto listed_end, find_listed_end(index));
        if (listed_end) continue;
      }
      if (!object) check.missing_live_index = index;
    }
    return {};
  }

  /// Other errors are ignored: the source of a copy may be unreachable, which must not stop its recycling.
  Lsn find_lost_lsn() {
    locator_.set_epoch_history(job_.epochs);
    const Lsn first_lsn = job_.view.extent.expired.position.lsn + 1;
    for (const Lsn lsn : {job_.live_start.lsn, first_lsn}) {
      if (first_lsn <= job_.live_start.lsn && is_damage(find_object(lsn))) return lsn;
    }
    return {};
  }

 private:
  /// Advances `end` over the intact objects. Returns the batch whose object failed the check, if any.
  Result<std::optional<BatchIndex>> check_aged_objects(LogPosition& end) {
    for (size_t count = 0; count < kObjectsPerListing && end.batch_index < job_.view.head.get_index() &&
                           end.offset < job_.check_end_offset;
         ++count) {
      const auto object = find_intact_object(end.batch_index + 1);
      if (is_in_cold_storage(object)) {
        RWAL_ASSIGN_OR_RETURN(const auto listed_end, find_listed_end(end.batch_index + 1));
        end.batch_index = listed_end.value_or(end.batch_index);
        if (listed_end) continue;
      }
      if (!object || !*object) return end.batch_index + 1;
      end = (*object)->header.get_end().position;
    }
    return std::nullopt;
  }

  Result<std::optional<LocatedObject>> find_object(const ReadStart& target) {
    DamagedObjects damaged;
    return locator_.find_object(job_.view, target, damaged);
  }

  /// Of objects that overlap, only one was verified after its upload, so this reads all chunks of such an
  /// object.
  Result<std::optional<LocatedObject>> find_intact_object(BatchIndex index) {
    for (DamagedObjects damaged;;) {
      RWAL_ASSIGN_OR_RETURN(auto object, locator_.find_object(job_.view, index, damaged));
      if (!object) return object;
      RWAL_ASSIGN_OR_RETURN(const bool is_overlapped, has_overlap(*object->store, object->name));
      Result<Chunk> chunk;
      for (size_t chunk_index = 0; is_overlapped && chunk && chunk_index < object->header.chunks.size();
           ++chunk_index)
        chunk = object->read_chunk(chunk_index);
      if (chunk) return object;
      if (!is_damage(chunk)) return make_error(chunk.error());
      damaged.emplace(object->name.format_data_key(), chunk.error());
    }
  }

  Result<bool> has_overlap(ObjectStore& store, const ObjectName& name) {
    // One listing serves consecutive objects.
    if (names_.empty() || names_.back().log_id != name.log_id || name.first_batch_index < listed_index_ ||
        names_.back().last_batch_index <= name.last_batch_index) {
      RWAL_ASSIGN_OR_RETURN(names_, list_objects(store, name.log_id, name.first_batch_index));
      listed_index_ = name.first_batch_index;
    }
    return std::ranges::any_of(names_, [&](const ObjectName& other) {
      return other != name && !other.starts_after(name.last_batch_index) &&
             !name.starts_after(other.last_batch_index);
    });
  }

  /// Only its key shows that an object in cold storage exists. Returns the last batch of the object with
  /// `index`.
  Result<std::optional<BatchIndex>> find_listed_end(BatchIndex index) {
    RWAL_ASSIGN_OR_RETURN(const auto names, list_objects(store_, log_id_, index));
    for (const ObjectName& name : names) {
      if (!name.starts_after(index) && !is_damage(StoredObject::open(store_, name)))
        return name.last_batch_index;
    }
    return std::nullopt;
  }

  ObjectStore& store_;
  LogId log_id_;
  ObjectLocator locator_;
  const StoreCheckJob& job_;
  BatchIndex listed_index_;
  std::vector<ObjectName> names_;  ///< The first objects that end at or after `listed_index_`.
};

}  // namespace

Result<StoreCheck> check_store(ObjectStore& store, LogId log_id, const StoreCheckJob& job) {
  RWAL_RETURN_IF_ERROR(check_archive_marker(store, log_id));
  RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(store, log_id));
  StoreCheck check{
      .has_other_branch = fork_index.has_value(), .checked_end = job.checked_end, .loss_scan = job.loss_scan};
  StoreChecker checker(store, log_id, job);
  RWAL_RETURN_IF_ERROR(checker.check_live_history(check));
  // A missing live object can break the links to earlier ones.
  if (!check.missing_live_index && !job.skips_older_ends) {
    check.lost_lsn = checker.find_lost_lsn();
    check.loss_scan = continue_loss_scan(store, log_id, job).value_or(job.loss_scan);
  }
  if (const auto& ranges = check.loss_scan.lost_ranges; !ranges.empty())
    check.lost_lsn = std::max(check.lost_lsn, ranges.rbegin()->second);
  return check;
}

}  // namespace rwal
