#include "archive/audit/archive_expiry.h"

#include "archive/format/archive_snapshot.h"

namespace rwal {

Result<ChainPoint> find_expiry_end(ArchiveReader& reader, const ObjectLocator::PointPredicate& is_kept) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  // Legacy history has no times, so it expires only together with a later object.
  const BatchIndex min_index = std::max(view.extent.expired.get_index(), view.extent.legacy_end.batch_index);
  const auto is_reached = [&](const ChainPoint& point) {
    return point.get_index() > min_index && is_kept(point);
  };
  ChainPoint end = view.head;
  if (is_reached(end)) {
    RWAL_ASSIGN_OR_RETURN(const LocatedObject object, reader.search_chain(is_reached));
    end = object.header.get_previous();
  }
  return end.get_index() > min_index && end.unix_time != Duration{} ? end : view.extent.expired;
}

Result<uint64_t> delete_expired_objects(ObjectStore& store, LogId log_id, const LogPosition& expired) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store, log_id));
  uint64_t object_count = 0;
  for (const ArchivedLog& log : lineage) {
    if (log.source_store) break;
    // What an ancestor archived after the fork is not part of this history.
    const LogPosition& end = select_earlier(expired, log.end);
    RWAL_RETURN_IF_ERROR(visit_objects(store, log.log_id, Lsn{}, [&](const ObjectName& name) -> Result<bool> {
      if (name.last_batch_index <= end.batch_index) {
        RWAL_RETURN_IF_ERROR(delete_object_and_index_entry(store, name));
        ++object_count;
      }
      return name.last_lsn <= end.lsn;
    }));
    RWAL_RETURN_IF_ERROR(delete_snapshots_through(store, log.log_id, end.batch_index));
  }
  return object_count;
}

}  // namespace rwal
