#include "archive/format/archive_lineage.h"

#include <algorithm>

#include "archive/format/copy_mark.h"
#include "archive/format/inherited_store.h"

namespace rwal {

Result<std::vector<ArchivedLog>> load_lineage(ObjectStore& store, LogId log_id, LineageScope scope) {
  std::vector<ArchivedLog> lineage;
  std::vector<ArchivedLog> incomplete_copies;  // Oldest first.
  bool has_all_ancestors = false;              // True if `log.store` has their objects.
  for (ArchivedLog log{&store, log_id, {.batch_index = {UINT64_MAX}, .lsn = {UINT64_MAX}}};;) {
    if (std::ranges::count(lineage, log.log_id, &ArchivedLog::log_id) != 0)
      return make_error(ErrorCode::kCorruption, "the markers name log_id={:016x} as its own ancestor",
                        log.log_id);
    lineage.push_back(log);
    Result<ArchiveMarker> stored_marker = read_archive_marker(*log.store, log.log_id);
    lineage.back().has_cold_marker = is_in_cold_storage(stored_marker);
    if (lineage.back().has_cold_marker && scope == LineageScope::kReadableMarkers) return lineage;
    RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, std::move(stored_marker));
    if (!marker.parent) return lineage;
    const ParentLog& parent = *marker.parent;
    if (!has_all_ancestors && !parent.source_url.empty() && !parent.shares_history) {
      RWAL_ASSIGN_OR_RETURN(const CopyMark mark, read_copy_mark(*log.store, log.log_id));
      has_all_ancestors = mark.is_complete();
      if (!has_all_ancestors) incomplete_copies.insert(incomplete_copies.begin(), log);
    }
    log.log_id = parent.log_id;
    log.end = select_earlier(log.end, parent.end);
    if (!has_all_ancestors && !parent.source_url.empty()) {
      if (scope == LineageScope::kOwnStore) return lineage;
      RWAL_ASSIGN_OR_RETURN(log.source_store, store.open_other_store(parent.source_url));
      for (const ArchivedLog& copy : incomplete_copies)
        log.source_store = make_inherited_store(*copy.store, copy.log_id, log.source_store);
      log.store = log.source_store.get();
    }
  }
}

}  // namespace rwal
