#include "archive/upload/batch_probe.h"

#include "archive/read/object_stream.h"

namespace rwal {
namespace {

Result<void> probe_object(ObjectStore& store, const ObjectName& name, ProbeDepth depth) {
  if (depth == ProbeDepth::kHeader) return ignore_cold_storage(StoredObject::open(store, name));
  const auto ignore_chunk = [](const Chunk&) {};
  return ignore_cold_storage(stream_chunks(store, name, ignore_chunk, [](std::string_view) {}));
}

}  // namespace

Result<std::optional<BatchIndex>> BatchProbe::find_object_start(BatchIndex index, ProbeDepth depth) {
  for (DamagedObjects damaged;;) {
    auto found = locator_.find_object(view_, index, damaged);
    if (is_in_cold_storage(found)) return find_listed_start(index, depth);
    if (is_damage(found)) return std::nullopt;
    RWAL_ASSIGN_OR_RETURN(const auto object, std::move(found));
    if (!object) return std::nullopt;
    const Result<void> result =
        depth == ProbeDepth::kHeader ? Result<void>() : probe_object(*object->store, object->name, depth);
    if (result) return object->name.first_batch_index;
    if (!is_damage(result)) return make_error(result.error());
    damaged.emplace(object->name.format_data_key(), result.error());
  }
}

Result<std::optional<BatchIndex>> BatchProbe::find_listed_start(BatchIndex index, ProbeDepth depth) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store_, log_id_, LineageScope::kReadableMarkers));
  for (const ArchivedLog& log : lineage) {
    if (index > log.end.batch_index) break;
    RWAL_ASSIGN_OR_RETURN(const auto names, list_objects(*log.store, log.log_id, index));
    for (const ObjectName& name : names) {
      if (name.starts_after(index)) continue;
      const Result<void> result = probe_object(*log.store, name, depth);
      if (result) return name.first_batch_index;
      if (!is_damage(result)) return make_error(result.error());
    }
  }
  return std::nullopt;
}

}  // namespace rwal
