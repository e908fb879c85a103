#include "archive/format/archive_head.h"

#include "archive/format/archive_marker.h"

namespace rwal {
namespace {

/// A listing only moves forward, so this doubles a step until it passes the end, and then bisects.
Result<std::optional<ObjectName>> find_last_object(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(auto page, list_objects(store, log_id, BatchIndex{1}));
  if (page.empty()) return std::nullopt;
  uint64_t step = page.back().last_batch_index - page.front().last_batch_index + 1;
  for (bool has_passed_end = false; page.size() == kObjectsPerListing && step > 0;) {
    const BatchIndex last_index = page.back().last_batch_index;
    step = std::min(step, UINT64_MAX - last_index.value);
    RWAL_ASSIGN_OR_RETURN(auto later, list_objects(store, log_id, last_index + step));
    has_passed_end |= later.empty();
    if (!later.empty()) page = std::move(later);
    step = has_passed_end ? step - std::max<uint64_t>(step / 2, 1) : 2 * step;
  }
  return page.back();
}

}  // namespace

ArchiveView create_object_view(const ObjectHeader& header) {
  if (header.version == 1) return create_legacy_view(header.get_end().position);
  return {header.get_end(), header.extent};
}

Result<ArchiveView> find_last_view(ObjectStore& store, LogId log_id) {
  // A listing of a missing mount is empty, so the marker is read before and after the search.
  RWAL_RETURN_IF_ERROR(read_archive_marker(store, log_id));
  RWAL_ASSIGN_OR_RETURN(auto name, find_last_object(store, log_id));
  if (!name) {
    RWAL_ASSIGN_OR_RETURN(name, find_last_object(store, log_id));
  }
  RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, read_archive_marker(store, log_id));
  const ParentLog parent = marker.parent.value_or(ParentLog{});
  if (!name || name->last_batch_index < parent.end.batch_index)
    return parent.view.value_or(create_legacy_view(parent.end));
  RWAL_ASSIGN_OR_RETURN(const StoredObject object, StoredObject::open(store, *name));
  return create_object_view(object.header);
}

Result<BatchIndex> find_last_archived_index(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto name, find_last_object(store, log_id));
  RWAL_RETURN_IF_ERROR(read_archive_marker(store, log_id));  // A listing of a missing mount is empty.
  return name ? name->last_batch_index : BatchIndex{};
}

Result<std::optional<ArchiveView>> find_last_readable_view(ObjectStore& store, LogId log_id, Lsn min_lsn) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, read_archive_marker(store, log_id));
  if (const auto view = find_last_view(store, log_id); view && view->head.position.lsn < min_lsn) {
    RWAL_ASSIGN_OR_RETURN(const ContinuingObjects later, list_continuing_objects(store, log_id, view->head));
    if (!later.objects.empty() && later.objects.back().name.last_lsn >= min_lsn)
      return create_object_view(later.objects.back().header);
  }
  RWAL_ASSIGN_OR_RETURN(auto name, find_last_object(store, log_id));
  while (name && name->last_lsn >= min_lsn) {
    const Result<StoredObject> object = StoredObject::open(store, *name);
    if (object) return create_object_view(object->header);
    if (!is_damage(object)) return make_error(object.error());
    const BatchIndex index = name->first_batch_index - 1;
    RWAL_ASSIGN_OR_RETURN(const auto page, list_objects(store, log_id, index));
    name =
        !page.empty() && page.front().last_batch_index == index ? std::optional(page.front()) : std::nullopt;
  }
  if (!marker.parent || marker.parent->end.lsn < min_lsn) return std::nullopt;
  return marker.parent->view.value_or(create_legacy_view(marker.parent->end));
}

Result<ContinuingObjects> list_continuing_objects(ObjectStore& store, LogId log_id, ChainPoint head) {
  ContinuingObjects result;
  const auto add_object = [&](const ObjectName& name) -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(StoredObject object, StoredObject::open(store, name));
    // The objects of two uploaders can overlap.
    RWAL_ASSIGN_OR_RETURN(const ChainPoint point, name.starts_after(head.get_index())
                                                      ? Result<ChainPoint>(object.header.get_previous())
                                                      : object.read_point(head.get_index()));
    if (point == head) head = result.objects.emplace_back(std::move(object)).header.get_end();
    return {};
  };
  BatchIndex damaged_index;
  RWAL_RETURN_IF_ERROR(
      visit_objects(store, log_id, head.position.lsn, [&](const ObjectName& name) -> Result<bool> {
        if (name.last_batch_index <= head.get_index()) return true;
        const Result<void> added = add_object(name);
        if (!is_damage(added)) RWAL_RETURN_IF_ERROR(added);
        if (!added && !name.starts_after(head.get_index() + 1)) {
          result.completeness = added;
          damaged_index = std::max(damaged_index, name.last_batch_index);
        }
        return true;
      }));
  if (damaged_index <= head.get_index()) result.completeness = {};
  return result;
}

Result<Lsn> find_last_stored_lsn(ObjectStore& store, LogId log_id, const ChainPoint& head) {
  RWAL_ASSIGN_OR_RETURN(const ContinuingObjects later, list_continuing_objects(store, log_id, head));
  return later.objects.empty() ? head.position.lsn : later.objects.back().name.last_lsn;
}

}  // namespace rwal
