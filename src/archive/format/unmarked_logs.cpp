#include "archive/format/unmarked_logs.h"

#include <algorithm>
#include <charconv>

#include "archive/format/archive_lineage.h"
#include "archive/format/completion_mark.h"

namespace rwal {

Result<std::vector<LogId>> list_logs_without_marker(ObjectStore& store) {
  RWAL_ASSIGN_OR_RETURN(const auto directories, store.list_directories(/*end_name=*/"g"));
  // A marker precedes the objects of its log, so it is listed after them.
  RWAL_ASSIGN_OR_RETURN(const auto marker_keys, list_marker_keys(store));
  std::vector<LogId> log_ids;
  for (const std::string& name : directories) {
    LogId log_id;
    std::from_chars(name.data(), name.data() + name.size(), log_id.value, 16);
    if (name != fmt::format("{:016x}", log_id) ||
        std::ranges::count(marker_keys, format_marker_key(log_id)) > 0)
      continue;
    RWAL_ASSIGN_OR_RETURN(const bool is_created, has_creation_evidence(store, log_id));
    if (is_created) log_ids.push_back(log_id);
  }
  return log_ids;
}

Result<std::vector<LogId>> list_unmarked_logs(ObjectStore& store) {
  RWAL_ASSIGN_OR_RETURN(auto log_ids, list_logs_without_marker(store));
  if (log_ids.empty()) return log_ids;
  RWAL_ASSIGN_OR_RETURN(const auto markers, list_archive_markers(store));
  for (const ArchiveMarker& marker : markers) {
    if (!marker.parent) continue;
    RWAL_ASSIGN_OR_RETURN(const bool is_created, is_log_created(store, marker));
    if (!is_created && marker.parent->source_url.empty()) continue;
    std::erase(log_ids, marker.parent->log_id);
    for (const ArchivedLog& log : load_lineage(store, marker.log_id).value_or(std::vector<ArchivedLog>{}))
      std::erase(log_ids, log.log_id);
  }
  return log_ids;
}

Result<void> check_no_unmarked_log(ObjectStore& store, std::string_view alternative) {
  RWAL_ASSIGN_OR_RETURN(const auto log_ids, list_unmarked_logs(store));
  if (log_ids.empty()) return {};
  return make_error(
      ErrorCode::kCorruption,
      "loss: the archive has objects of log_id={:016x}, which may be the current log, but lacks "
      "its marker key={}; put that object back from a backup of the store, or {}",
      log_ids.front(), format_marker_key(log_ids.front()), alternative);
}

}  // namespace rwal
