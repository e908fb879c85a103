#include "archive/format/archive_lineage.h"

#include <algorithm>

namespace rwal {

Result<std::vector<ArchivedLog>> load_lineage(ObjectStore& store, LogId log_id) {
  std::vector<ArchivedLog> lineage;
  for (ArchivedLog log{&store, log_id, {.batch_index = {UINT64_MAX}, .lsn = {UINT64_MAX}}};;) {
    if (std::ranges::count(lineage, log.log_id, &ArchivedLog::log_id) != 0)
      return make_error(ErrorCode::kCorruption, "the markers name log_id={:016x} as its own ancestor",
                        log.log_id);
    lineage.push_back(log);
    RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, read_archive_marker(*log.store, log.log_id));
    if (!marker.parent) return lineage;
    log.log_id = marker.parent->log_id;
    log.end = select_earlier(log.end, marker.parent->end);
    if (!marker.parent->source_url.empty()) {
      RWAL_ASSIGN_OR_RETURN(log.source_store, store.open_other_store(marker.parent->source_url));
      log.store = log.source_store.get();
    }
  }
}

}  // namespace rwal
