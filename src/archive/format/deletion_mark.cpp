#include "archive/format/deletion_mark.h"

#include "archive/format/archive_marker.h"
#include "archive/format/key_listing.h"

namespace rwal {
namespace {

constexpr const char* kDeletionName = "deleted";

std::string format_deletion_prefix(LogId log_id) { return fmt::format("{:016x}/deletion/", log_id); }

}  // namespace

Result<void> write_deletion_mark(ObjectStore& store, LogId log_id) {
  RWAL_RETURN_IF_ERROR(check_archive_marker(store, log_id));  // Detects a missing mount.
  return store.put_object(format_deletion_prefix(log_id) + kDeletionName, "");
}

Result<bool> has_deletion_mark(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto keys,
                        list_matching_keys(store, format_deletion_prefix(log_id), {kDeletionName}));
  return !keys.empty();
}

}  // namespace rwal
