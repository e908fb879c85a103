#include "archive/audit/archive_expiry.h"

#include <algorithm>

#include "archive/format/archive_snapshot.h"
#include "archive/store/forwarding_store.h"

namespace rwal {
namespace {

/// Also lists the keys behind a delete marker, whose earlier versions still hold commits.
class VersionListingStore final : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    return list_versioned_keys(prefix, start_after, max_count);
  }
};

/// Returns `log_id` and its ancestors in the same store, oldest first. None ends after `end`.
Result<std::vector<ArchivedLog>> list_expiring_logs(ObjectStore& store, LogId log_id,
                                                    const LogPosition& end) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store, log_id));
  std::vector<ArchivedLog> logs;
  for (const ArchivedLog& log : lineage) {
    if (log.source_store) break;
    // What an ancestor archived after the fork is not part of this history.
    logs.insert(logs.begin(), log)->end = select_earlier(end, log.end);
  }
  return logs;
}

/// The object of an ancestor that spans the fork also has batches of the ancestor's own branch. Returns true
/// if none of them is later than `max_unix_time`.
Result<bool> has_only_expired_times(ObjectStore& store, const ObjectName& name, Duration max_unix_time) {
  const Result<StoredObject> object = StoredObject::open(store, name);
  if (is_damage(object) || is_in_cold_storage(object)) return false;
  RWAL_RETURN_IF_ERROR(object);
  return object->header.get_end().unix_time <= max_unix_time &&
         std::ranges::none_of(object->header.time_runs, [&](const TimeRunStart& run) {
           return run.batch_index > name.first_batch_index && run.batch_index <= name.last_batch_index;
         });
}

enum class ExpiryScope : uint8_t {
  kDeletedObjects,
  kAffectedObjects,  ///< Also those of which only a part expires.
};

Result<bool> is_object_in_scope(const ArchivedLog& log, const ObjectName& name, const ChainPoint& end,
                                ExpiryScope scope) {
  if (name.starts_after(log.end.batch_index)) return false;
  if (name.last_batch_index <= log.end.batch_index || scope == ExpiryScope::kAffectedObjects) return true;
  if (log.end == end.position) return false;
  return has_only_expired_times(*log.store, name, end.unix_time);
}

/// Calls `visit` for each object of these logs through `end`, oldest first, until it returns false. Returns
/// the number of calls.
Result<uint64_t> visit_expiring_objects(ObjectStore& store, LogId log_id, const ChainPoint& end,
                                        ExpiryScope scope,
                                        const std::function<Result<bool>(const ObjectName&)>& visit) {
  RWAL_ASSIGN_OR_RETURN(const auto logs, list_expiring_logs(store, log_id, end.position));
  uint64_t object_count = 0;
  bool should_continue = true;
  VersionListingStore versions(store);
  for (const ArchivedLog& log : logs) {
    if (!should_continue) break;
    RWAL_RETURN_IF_ERROR(
        visit_objects(versions, log.log_id, Lsn{}, [&](const ObjectName& name) -> Result<bool> {
          RWAL_ASSIGN_OR_RETURN(const bool is_in_scope, is_object_in_scope(log, name, end, scope));
          if (is_in_scope) {
            RWAL_ASSIGN_OR_RETURN(should_continue, visit(name));
            ++object_count;
          }
          return should_continue && name.last_lsn <= log.end.lsn;
        }));
  }
  return object_count;
}

}  // namespace

Result<ChainPoint> find_expiry_end(ArchiveReader& reader, const ObjectLocator::PointPredicate& is_kept) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  // Legacy history has no times, so it expires only together with a later object.
  const BatchIndex min_index = std::max(view.extent.expired.get_index(), view.extent.legacy_end.batch_index);
  const auto is_reached = [&](const ChainPoint& point) {
    return point.get_index() > min_index && is_kept(point);
  };
  ChainPoint end = view.head;
  if (is_reached(end)) {
    RWAL_ASSIGN_OR_RETURN(end, reader.find_last_end_before(is_reached));
  }
  return end.get_index() > min_index && end.unix_time != Duration{} ? end : view.extent.expired;
}

Result<std::optional<BatchIndex>> find_first_recent_object(ArchiveReader& reader,
                                                           std::span<const TimeRun> runs,
                                                           Duration unix_time) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  const BatchIndex min_index =
      std::max(view.extent.expired.get_index(), view.extent.legacy_end.batch_index) + 1;
  for (const TimeRun& run : runs) {
    if (run.last_batch_index < min_index || run.last_unix_time < unix_time) continue;
    const auto is_reached = [&](const ChainPoint& point) {
      return point.get_index() >= run.last_batch_index ||
             (point.get_index() >= std::max(run.first_batch_index, min_index) &&
              point.unix_time >= unix_time);
    };
    if (!is_reached(view.head)) break;
    RWAL_ASSIGN_OR_RETURN(const ChainPoint previous, reader.find_last_end_before(is_reached));
    return previous.get_index() + 1;
  }
  return std::nullopt;
}

Result<std::vector<TimeRun>> remove_corrected_runs(ArchiveReader& reader, std::span<const TimeRun> runs,
                                                   Duration cutoff, Duration current_time) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  std::vector<TimeRun> remaining;
  for (; !runs.empty(); runs = runs.subspan(1)) {
    const TimeRun& run = runs.front();
    const bool is_reset_before_cutoff = std::ranges::any_of(
        runs.subspan(1), [&](const TimeRun& later) { return later.first_unix_time < cutoff; });
    if (run.last_unix_time > current_time && is_reset_before_cutoff) {
      const BatchIndex first_index = std::max(run.first_batch_index, view.extent.expired.get_index() + 1);
      const auto batch = reader.find_batch_at_time(cutoff, first_index, run.last_batch_index);
      if (batch && *batch && Duration((*batch)->get_header().unix_time_ns) > current_time) continue;
    }
    remaining.push_back(run);
  }
  return remaining;
}

Result<std::optional<LockedObject>> find_first_locked_object(ObjectStore& store, LogId log_id,
                                                             const LogPosition& start,
                                                             const ChainPoint& end) {
  std::optional<LockedObject> locked;
  RWAL_RETURN_IF_ERROR(visit_expiring_objects(
      store, log_id, end, ExpiryScope::kAffectedObjects, [&](const ObjectName& name) -> Result<bool> {
        if (name.last_batch_index <= start.batch_index) return true;
        for (const std::string& key : {name.format_data_key(), name.format_index_key()}) {
          RWAL_ASSIGN_OR_RETURN(const auto lock, store.find_object_lock(key));
          if (lock && !locked) locked = {name, *lock};
        }
        return !locked;
      }));
  return locked;
}

Result<uint64_t> count_expired_objects(ObjectStore& store, LogId log_id, const ChainPoint& expired) {
  return visit_expiring_objects(store, log_id, expired, ExpiryScope::kDeletedObjects,
                                [](const ObjectName&) { return true; });
}

Result<void> store_expiry_snapshot(ObjectStore& store, LogId log_id, const Snapshot& snapshot) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store, log_id));
  for (const ArchivedLog& log : lineage) {
    if (log.source_store || log.end.batch_index <= snapshot.applied.batch_index) break;
    log_id = log.log_id;
  }
  return store_snapshot(store, log_id, snapshot);
}

Result<uint64_t> delete_expired_objects(ObjectStore& store, LogId log_id, const ChainPoint& expired) {
  const auto delete_object = [&](const ObjectName& name) -> Result<bool> {
    RWAL_RETURN_IF_ERROR(delete_object_and_index_entry(store, name));
    return true;
  };
  RWAL_ASSIGN_OR_RETURN(
      const uint64_t object_count,
      visit_expiring_objects(store, log_id, expired, ExpiryScope::kDeletedObjects, delete_object));
  RWAL_ASSIGN_OR_RETURN(const auto logs, list_expiring_logs(store, log_id, expired.position));
  VersionListingStore versions(store);
  for (const ArchivedLog& log : logs) {
    RWAL_RETURN_IF_ERROR(delete_snapshots_through(versions, log.log_id,
                                                  std::min(log.end.batch_index, expired.get_index() - 1)));
  }
  return object_count;
}

}  // namespace rwal
