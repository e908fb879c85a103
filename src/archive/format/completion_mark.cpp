#include "archive/format/completion_mark.h"

#include "archive/format/key_listing.h"
#include "archive/format/object_catalog.h"

namespace rwal {
namespace {

constexpr const char* kCompletionName = "complete";

std::string format_completion_prefix(LogId log_id) { return fmt::format("{:016x}/creation/", log_id); }

}  // namespace

Result<void> write_completion_mark(ObjectStore& store, LogId log_id) {
  RWAL_RETURN_IF_ERROR(read_archive_marker(store, log_id));  // Detects a missing mount.
  return store.put_object(format_completion_prefix(log_id) + kCompletionName, "");
}

Result<bool> has_creation_evidence(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto keys,
                        list_matching_keys(store, format_completion_prefix(log_id), {kCompletionName}));
  if (!keys.empty()) return true;
  return has_archived_objects(store, log_id);
}

Result<bool> is_log_created(ObjectStore& store, const ArchiveMarker& marker) {
  if (!marker.needs_completion) return true;
  return has_creation_evidence(store, marker.log_id);
}

}  // namespace rwal
