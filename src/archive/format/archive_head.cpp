#include "archive/format/archive_head.h"

#include <algorithm>
#include <ranges>

#include "archive/format/archive_marker.h"
#include "archive/format/fork_mark.h"
#include "format/control_record.h"

namespace rwal {
namespace {

/// No release uploads more objects beyond the last `ArchiveRecord`. See docs/archive-format.md.
constexpr size_t kMaxUnrecordedObjectCount = 64;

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

/// Advances `head` through the objects that continue it. Replaces the other members of `result`.
Result<void> add_continuing_objects(ObjectStore& store, LogId log_id, ChainPoint& head,
                                    ContinuingObjects& result) {
  result.detached_objects.clear();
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
        if (name.starts_after(head.get_index() + 1)) result.detached_objects.push_back(name);
        if (!added && !name.starts_after(head.get_index() + 1)) {
          result.completeness = added;
          damaged_index = std::max(damaged_index, name.last_batch_index);
        }
        return true;
      }));
  if (damaged_index <= head.get_index()) result.completeness = {};
  std::erase_if(result.detached_objects,
                [&](const ObjectName& name) { return !name.starts_after(head.get_index() + 1); });
  return {};
}

/// Returns the end of the expired history according to the last intact header of `names`.
Result<ChainPoint> find_last_expiry(ObjectStore& store, const std::vector<ObjectName>& names) {
  for (const ObjectName& name : std::views::reverse(names)) {
    const Result<StoredObject> object = StoredObject::open(store, name);
    if (object) return object->header.extent.expired;
    if (!is_damage(object)) return make_error(object.error());
  }
  return ChainPoint{};
}

/// Returns the end of the last `ArchiveRecord` in the object, or 0.
Result<BatchIndex> read_recorded_index(ObjectStore& store, const ObjectName& name) {
  RWAL_ASSIGN_OR_RETURN(const StoredObject object, StoredObject::open(store, name));
  BatchIndex recorded_index;
  for (size_t count = object.header.chunks.size(); count > 0 && recorded_index == BatchIndex{}; --count) {
    RWAL_ASSIGN_OR_RETURN(const Chunk chunk, object.read_chunk(count - 1));
    for (const auto& [batch, hash] : chunk) {
      for (Entries entries = batch.get_entries(); !entries.empty();) {
        const Entry entry = consume_entry(entries);
        if (!entry.is_control_record()) continue;
        RWAL_ASSIGN_OR_RETURN(const ControlRecord record, decode_control_record(entry));
        if (const auto* archived = std::get_if<ArchiveRecord>(&record))
          recorded_index = archived->end.batch_index;
      }
    }
  }
  return recorded_index;
}

/// Returns a batch that the objects of `names` show to have been archived and verified, or 0.
Result<BatchIndex> find_recorded_index(ObjectStore& store, const std::vector<ObjectName>& names) {
  // Only objects that do not overlap count, because each uploader can leave its own.
  size_t object_count = 0;
  BatchIndex first_index{UINT64_MAX};
  for (const ObjectName& name : std::views::reverse(names)) {
    if (name.last_batch_index >= first_index) continue;
    if (++object_count > kMaxUnrecordedObjectCount) return name.last_batch_index;
    first_index = name.first_batch_index;
  }
  for (const ObjectName& name : std::views::reverse(names)) {
    Result<BatchIndex> recorded_index = read_recorded_index(store, name);
    if (!is_damage(recorded_index) && (!recorded_index || *recorded_index != BatchIndex{}))
      return recorded_index;
  }
  return BatchIndex{};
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
  RWAL_RETURN_IF_ERROR(add_continuing_objects(store, log_id, head, result));
  if (result.detached_objects.empty()) return result;
  RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(store, log_id));
  if (fork_index) {
    result.detached_objects.clear();  // They may be of another branch.
    return result;
  }
  RWAL_ASSIGN_OR_RETURN(const ChainPoint expired, find_last_expiry(store, result.detached_objects));
  if (expired.get_index() > head.get_index()) {
    result.objects.clear();
    head = expired;
    RWAL_RETURN_IF_ERROR(add_continuing_objects(store, log_id, head, result));
  }
  if (!result.completeness) return result;
  RWAL_ASSIGN_OR_RETURN(const BatchIndex recorded_index, find_recorded_index(store, result.detached_objects));
  if (recorded_index <= head.get_index()) return result;
  // A listing is not atomic, so it can miss an object that was stored before a listed one.
  RWAL_RETURN_IF_ERROR(add_continuing_objects(store, log_id, head, result));
  if (recorded_index > head.get_index() && result.completeness) {
    result.completeness = make_error(
        ErrorCode::kCorruption,
        "loss: the archive object after lsn={} batch_index={} of log_id={:016x} is missing, although later "
        "objects show that the log has archived batch_index={}",
        head.position.lsn, head.get_index(), log_id, recorded_index);
  }
  return result;
}

Result<Lsn> find_last_stored_lsn(ObjectStore& store, LogId log_id, const ChainPoint& head) {
  RWAL_ASSIGN_OR_RETURN(const ContinuingObjects later, list_continuing_objects(store, log_id, head));
  if (!later.completeness && !later.detached_objects.empty()) return later.detached_objects.back().last_lsn;
  return later.objects.empty() ? head.position.lsn : later.objects.back().name.last_lsn;
}

}  // namespace rwal
