#include "recovery/branch_selection.h"

#include <strings.h>

#include <algorithm>
#include <set>

#include "archive/audit/archive_branches.h"
#include "archive/format/archive_head.h"
#include "archive/format/archive_marker.h"
#include "archive/format/completion_mark.h"
#include "archive/format/deletion_mark.h"
#include "archive/format/supersession_mark.h"
#include "archive/format/unmarked_logs.h"
#include "placement/catalog.h"

namespace rwal {
namespace {

Result<bool> has_commit_after(ObjectStore& store, LogId log_id, BatchIndex batch_index) {
  RWAL_ASSIGN_OR_RETURN(const BatchIndex last_index, find_last_archived_index(store, log_id));
  if (last_index <= batch_index) return false;
  bool is_found = false;
  ArchiveReader reader(store, log_id);
  RWAL_RETURN_IF_ERROR(select_branch_through(reader, {}));
  const auto result = reader.scan_batches(batch_index + 1, [&](const Batch& batch) {
    is_found = batch.get_header().commit_count > 0;
    return is_found ? make_error(ErrorCode::kClosed, "the scan ends at the first commit") : Result<void>();
  });
  if (!is_found) RWAL_RETURN_IF_ERROR(result);
  return is_found;
}

/// Returns the batch after which another log replaced that of `marker`, if any did.
Result<std::optional<BatchIndex>> find_replacement_index(ObjectStore& store, const ArchiveMarker& marker,
                                                         const std::vector<ArchiveMarker>& markers) {
  RWAL_ASSIGN_OR_RETURN(const auto mark, read_supersession_mark(store, marker.log_id));
  for (const ArchiveMarker& other : markers) {
    if (mark && mark->supersession && mark->supersession->successor_log_id == other.log_id)
      return mark->archived_index;
    // Release 0.1 wrote no marks.
    if (!mark && other.parent && other.parent->log_id == marker.log_id) return other.parent->end.batch_index;
  }
  if (!marker.parent) return std::nullopt;
  // An interrupted command leaves a marker, and its repetition gives the parent another successor.
  RWAL_ASSIGN_OR_RETURN(const auto supersession, read_supersession(store, marker.parent->log_id));
  if (supersession && supersession->successor_log_id != marker.log_id &&
      std::ranges::count(markers, supersession->successor_log_id, &ArchiveMarker::log_id) > 0)
    return marker.parent->end.batch_index;
  return std::nullopt;
}

Result<bool> is_replaced(ObjectStore& store, const ArchiveMarker& marker,
                         const std::vector<ArchiveMarker>& markers) {
  RWAL_ASSIGN_OR_RETURN(const auto batch_index, find_replacement_index(store, marker, markers));
  if (!batch_index) return false;
  RWAL_ASSIGN_OR_RETURN(const bool has_continued, has_commit_after(store, marker.log_id, *batch_index));
  return !has_continued;
}

/// Also true if `log_id` itself is deleted.
Result<bool> has_deleted_successor(ObjectStore& store, LogId log_id) {
  for (std::set<LogId> visited; visited.insert(log_id).second;) {
    RWAL_ASSIGN_OR_RETURN(const bool is_deleted, has_deletion_mark(store, log_id));
    RWAL_ASSIGN_OR_RETURN(const auto supersession, read_supersession(store, log_id));
    if (is_deleted || !supersession) return is_deleted;
    log_id = supersession->successor_log_id;
  }
  return false;
}

/// `rwal init` writes its marker before the record, and refuses a log_name with archived commits. So the
/// empty log of `marker` was never created, or was replaced, if another log with its name has objects.
Result<bool> is_abandoned_init(ObjectStore& store, const ArchiveMarker& marker,
                               const std::vector<ArchiveMarker>& markers) {
  if (marker.parent || marker.log_name.empty()) return false;
  const bool is_catalog_log = parse_record_name(marker.log_name).has_value();
  RWAL_ASSIGN_OR_RETURN(const bool is_deleted,
                        is_catalog_log ? has_deletion_mark(store, marker.log_id) : false);
  if (is_deleted) return false;
  for (const ArchiveMarker& other : markers) {
    if (other.log_id == marker.log_id || other.log_name != marker.log_name) continue;
    RWAL_ASSIGN_OR_RETURN(const bool other_has_objects, has_archived_objects(store, other.log_id));
    RWAL_ASSIGN_OR_RETURN(const bool is_other_deleted,
                          is_catalog_log ? has_deleted_successor(store, other.log_id) : false);
    if (!other_has_objects || is_other_deleted) continue;
    RWAL_ASSIGN_OR_RETURN(const bool has_objects, has_archived_objects(store, marker.log_id));
    return !has_objects;
  }
  return false;
}

/// Returns false, and omits nothing, if no log belongs to `cluster_names`.
bool omit_other_clusters(const std::set<std::string>& cluster_names, std::vector<ArchiveMarker>& markers) {
  std::set<LogId> own_ids;
  for (size_t count = SIZE_MAX; std::exchange(count, own_ids.size()) != own_ids.size();) {
    for (const ArchiveMarker& marker : markers) {
      if (cluster_names.contains(marker.log_name.substr(0, marker.log_name.find('/'))) ||
          (marker.parent && own_ids.contains(marker.parent->log_id)))
        own_ids.insert(marker.log_id);
    }
  }
  if (own_ids.empty()) return false;
  std::erase_if(markers, [&](const ArchiveMarker& marker) { return !own_ids.contains(marker.log_id); });
  return true;
}

/// A name that was created again in the same cluster selects the new log, even if that has archived nothing.
Result<void> omit_replaced_deletions(ObjectStore& store, bool is_one_cluster,
                                     std::vector<ArchiveMarker>& markers) {
  std::vector<ArchiveMarker> remaining;
  for (const ArchiveMarker& marker : markers) {
    RWAL_ASSIGN_OR_RETURN(const bool is_deleted, has_deletion_mark(store, marker.log_id));
    if (!is_deleted) remaining.push_back(marker);
  }
  if (remaining.size() == markers.size()) return {};
  std::set<std::string> remaining_names;
  for (const ArchiveMarker& marker : remaining) remaining_names.insert(marker.log_name);
  for (const ArchiveMarker& marker : markers) {
    const bool is_parent = std::ranges::any_of(markers, [&](const ArchiveMarker& other) {
      return other.parent && other.parent->log_id == marker.log_id;
    });
    if (!is_one_cluster && !is_parent && !remaining_names.contains(marker.log_name))
      remaining.push_back(marker);
  }
  // A log that a deleted one has replaced must not appear to be current.
  std::vector<ArchiveMarker> current;
  for (const ArchiveMarker& marker : remaining) {
    RWAL_ASSIGN_OR_RETURN(const bool has_ended, is_replaced(store, marker, markers));
    if (!has_ended) current.push_back(marker);
  }
  if (!current.empty()) markers = std::move(current);
  return {};
}

/// Omits the markers that failed commands have left.
Result<std::vector<ArchiveMarker>> list_created_logs(ObjectStore& store,
                                                     const std::vector<ArchiveMarker>& markers) {
  std::vector<ArchiveMarker> created;
  for (const ArchiveMarker& marker : markers) {
    const bool is_parent = std::ranges::any_of(markers, [&](const ArchiveMarker& other) {
      return other.parent && other.parent->log_id == marker.log_id;
    });
    RWAL_ASSIGN_OR_RETURN(const bool is_created,
                          is_parent ? Result<bool>(true) : is_log_created(store, marker));
    RWAL_ASSIGN_OR_RETURN(const bool is_abandoned,
                          is_parent ? Result<bool>(false) : is_abandoned_init(store, marker, markers));
    if (is_created && !is_abandoned) created.push_back(marker);
  }
  return created;
}

/// Release 0.3 and earlier did not record whether a restore has finished. Fails if such a log has no object,
/// and would hide commits of its parent.
Result<void> check_no_hidden_commits(ObjectStore& store, LogId log_id,
                                     const std::vector<ArchiveMarker>& markers) {
  for (std::set<LogId> visited; visited.insert(log_id).second;) {
    const auto marker = std::ranges::find(markers, log_id, &ArchiveMarker::log_id);
    if (marker == markers.end() || marker->needs_completion) break;
    const ParentLog parent = marker->parent.value_or(ParentLog{});
    if (parent.log_id == LogId{} || !parent.source_url.empty()) break;
    RWAL_ASSIGN_OR_RETURN(const bool has_objects, has_archived_objects(store, log_id));
    if (has_objects) break;
    RWAL_ASSIGN_OR_RETURN(const auto later, list_objects(store, parent.log_id, parent.end.lsn + 1));
    if (!later.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "an earlier release has restored log_id={0:016x} through lsn={1} as log_id={2:016x}, "
                        "which has archived nothing; pass --log-id {0:016x} for all archived commits if that "
                        "restore has failed, or --log-id {2:016x} to omit the later ones",
                        parent.log_id, parent.end.lsn, log_id);
    }
    log_id = parent.log_id;
  }
  return {};
}

}  // namespace

Result<LogId> select_archived_log(ObjectStore& store, const std::string& log_id_text,
                                  const std::string& log_name, const std::set<std::string>& cluster_names) {
  if (log_id_text.empty())
    RWAL_RETURN_IF_ERROR(
        check_no_unmarked_log(store, "pass --log-id to select another log without its commits"));
  RWAL_ASSIGN_OR_RETURN(auto markers, list_archive_markers(store));
  std::erase_if(markers, [&](const ArchiveMarker& marker) {
    const auto catalog_name = parse_record_name(marker.log_name);
    return log_name.empty() ? log_id_text.empty() && catalog_name
                            : catalog_name.value_or(marker.log_name) != log_name;
  });
  if (markers.empty() && !log_name.empty())
    return make_error(ErrorCode::kNotFound, "the archive holds no log with log_name={}", log_name);
  if (log_id_text.empty()) {
    RWAL_ASSIGN_OR_RETURN(markers, list_created_logs(store, markers));
    const bool has_own_log = omit_other_clusters(cluster_names, markers);
    if (!log_name.empty()) RWAL_RETURN_IF_ERROR(omit_replaced_deletions(store, has_own_log, markers));
  }
  if (markers.empty())
    return make_error(ErrorCode::kNotFound, "the archive holds no log; check its URL and its mount");
  std::vector<LogId> matches;
  std::string descriptions;
  for (const ArchiveMarker& marker : markers) {
    const std::string text = fmt::format("{:016x}", marker.log_id);
    if (strcasecmp(text.c_str(), log_id_text.c_str()) == 0) return marker.log_id;
    descriptions += "\n  " + text;
    if (!marker.log_name.empty()) descriptions += fmt::format(" log_name={:?}", marker.log_name);
    if (marker.parent)
      descriptions +=
          fmt::format(" continues {:016x} after lsn={}", marker.parent->log_id, marker.parent->end.lsn);
    if (!log_id_text.empty()) continue;
    RWAL_ASSIGN_OR_RETURN(const bool has_ended, is_replaced(store, marker, markers));
    if (has_ended) {
      descriptions += " (superseded)";
    } else {
      matches.push_back(marker.log_id);
    }
  }
  if (matches.size() == 1) {
    RWAL_RETURN_IF_ERROR(check_no_hidden_commits(store, matches.front(), markers));
    return matches.front();
  }
  if (!log_id_text.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--log-id or a token names log_id={:?}, but the archive holds only:{}", log_id_text,
                      descriptions);
  }
  const bool has_branches =
      std::ranges::any_of(markers, [](const ArchiveMarker& marker) { return marker.parent.has_value(); });
  return make_error(ErrorCode::kInvalidArgument,
                    "the archive holds several logs{}; --log-id must be one of:{}",
                    has_branches ? ", or its history has forked" : "", descriptions);
}

Result<bool> are_all_logs_deleted(ObjectStore& store) {
  RWAL_RETURN_IF_ERROR(
      check_no_unmarked_log(store, "pass --log-id to select another log without its commits"));
  RWAL_ASSIGN_OR_RETURN(auto markers, list_archive_markers(store));
  RWAL_ASSIGN_OR_RETURN(markers, list_created_logs(store, markers));
  for (const ArchiveMarker& marker : markers) {
    RWAL_ASSIGN_OR_RETURN(const bool is_deleted, has_deleted_successor(store, marker.log_id));
    if (!is_deleted) return false;
  }
  return !markers.empty();
}

std::string describe_detached_objects(const ContinuingObjects& later) {
  if (later.detached_objects.empty()) return "";
  return fmt::format("not restored: object_count={} through lsn={}, which follow a missing object\n",
                     later.detached_objects.size(), later.detached_objects.back().last_lsn);
}

Result<void> check_no_archived_successor(ObjectStore& store, LogId log_id) {
  RWAL_RETURN_IF_ERROR(
      check_no_unmarked_log(store, fmt::format("pass --log-id {:016x} to give up its commits", log_id)));
  RWAL_ASSIGN_OR_RETURN(auto supersession, read_supersession(store, log_id));
  for (std::set visited{log_id}; supersession && visited.insert(supersession->successor_log_id).second;) {
    const LogId successor_id = supersession->successor_log_id;
    RWAL_ASSIGN_OR_RETURN(const bool has_objects, has_archived_objects(store, successor_id));
    if (has_objects) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "log_id={0:016x} was replaced by log_id={1:016x}, whose archived commits a restore would "
          "give up; use a token of the current log, or pass --log-id {0:016x}",
          log_id, successor_id);
    }
    RWAL_ASSIGN_OR_RETURN(supersession, read_supersession(store, successor_id));
  }
  return {};
}

}  // namespace rwal
