#include "archive/audit/archive_expiry.h"

#include "archive/format/archive_snapshot.h"

namespace rwal {
namespace {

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

/// Calls `visit` for each object of these logs through `end`, oldest first, until it returns false. Returns
/// the number of calls.
Result<uint64_t> visit_expiring_objects(ObjectStore& store, LogId log_id, const LogPosition& end,
                                        const std::function<Result<bool>(const ObjectName&)>& visit) {
  RWAL_ASSIGN_OR_RETURN(const auto logs, list_expiring_logs(store, log_id, end));
  uint64_t object_count = 0;
  bool should_continue = true;
  for (const ArchivedLog& log : logs) {
    if (!should_continue) break;
    RWAL_RETURN_IF_ERROR(visit_objects(store, log.log_id, Lsn{}, [&](const ObjectName& name) -> Result<bool> {
      if (name.last_batch_index <= log.end.batch_index) {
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

Result<std::optional<LockedObject>> find_first_locked_object(ObjectStore& store, LogId log_id,
                                                             const LogPosition& start,
                                                             const LogPosition& end) {
  std::optional<LockedObject> locked;
  RWAL_RETURN_IF_ERROR(
      visit_expiring_objects(store, log_id, end, [&](const ObjectName& name) -> Result<bool> {
        if (name.last_batch_index <= start.batch_index) return true;
        RWAL_ASSIGN_OR_RETURN(const auto lock, store.find_object_lock(name.format_data_key()));
        if (lock) locked = {name, *lock};
        return !lock;
      }));
  return locked;
}

Result<uint64_t> count_expired_objects(ObjectStore& store, LogId log_id, const LogPosition& expired) {
  return visit_expiring_objects(store, log_id, expired, [](const ObjectName&) { return true; });
}

Result<void> store_expiry_snapshot(ObjectStore& store, LogId log_id, const Snapshot& snapshot) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store, log_id));
  for (const ArchivedLog& log : lineage) {
    if (log.source_store || log.end.batch_index <= snapshot.applied.batch_index) break;
    log_id = log.log_id;
  }
  return store_snapshot(store, log_id, snapshot);
}

Result<uint64_t> delete_expired_objects(ObjectStore& store, LogId log_id, const LogPosition& expired) {
  const auto delete_object = [&](const ObjectName& name) -> Result<bool> {
    RWAL_RETURN_IF_ERROR(delete_object_and_index_entry(store, name));
    return true;
  };
  RWAL_ASSIGN_OR_RETURN(const uint64_t object_count,
                        visit_expiring_objects(store, log_id, expired, delete_object));
  RWAL_ASSIGN_OR_RETURN(const auto logs, list_expiring_logs(store, log_id, expired));
  for (const ArchivedLog& log : logs) {
    RWAL_RETURN_IF_ERROR(
        delete_snapshots_through(store, log.log_id, std::min(log.end.batch_index, expired.batch_index - 1)));
  }
  return object_count;
}

}  // namespace rwal
