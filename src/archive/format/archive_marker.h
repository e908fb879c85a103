#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "archive/store/object_store.h"
#include "format/archive_chain.h"

namespace rwal {

/// The log whose history `rwal recover` or `rwal restore` continued under a new log_id.
struct ParentLog {
  LogId log_id;
  /// The archived position that the new log inherited. The parent's later batches are not part of it.
  LogPosition end;
  /// The store of the parent, if it is not that of the new log. It is only read.
  std::string source_url;
  /// The inherited history, which ends at `end`. Without it, that history counts as legacy history.
  std::optional<ArchiveView> view;
  /// With `source_url`: the inherited objects are not copied to the store of the new log.
  bool shares_history = false;
};

/// The object that identifies a store as the archive of one log.
struct ArchiveMarker {
  LogId log_id;
  std::optional<ParentLog> parent;
  std::string log_name;  ///< Empty in format 1.
  /// The store is not this log's archive: it only has the objects that a copy inherited from the log.
  bool is_inherited = false;
  /// The marker precedes the creation of its log, which may fail. See completion_mark.h.
  bool needs_completion = false;
  /// With `parent`: HOST:PORT by node, as configured when the log was created. Empty from release 0.3.
  std::map<std::string, std::string> addresses;
  /// With `parent`: the last commit that both logs have, which can be after `ParentLog::end`. Zero if
  /// unknown.
  Lsn shared_lsn;
};

inline constexpr std::string_view kMarkerPrefix = "markers/";

std::string format_marker_key(LogId log_id);
Result<std::vector<std::string>> list_marker_keys(ObjectStore& store);

std::string encode_archive_marker(const ArchiveMarker& marker);
Result<ArchiveMarker> decode_archive_marker(std::string_view bytes);

/// Idempotent. Only the commands that create a log_id or set up an archive call it; a node never does.
Result<void> write_archive_marker(ObjectStore& store, const ArchiveMarker& marker);

/// Fails with kLogMismatch if `store` has no marker for `log_id`.
Result<ArchiveMarker> read_archive_marker(ObjectStore& store, LogId log_id);
/// Returns nothing if `store` has no marker for `log_id`, or an inherited one.
Result<std::optional<ArchiveMarker>> find_archive_marker(ObjectStore& store, LogId log_id);
/// Like `read_archive_marker`, but a marker in cold storage suffices: its key has the log_id.
/// Also fails with kLogMismatch for an inherited marker.
Result<void> check_archive_marker(ObjectStore& store, LogId log_id);
/// Returns true if `store` has several markers. Reads none of them.
Result<bool> has_several_markers(ObjectStore& store);

/// Returns the markers of all logs in `store`, except inherited ones.
Result<std::vector<ArchiveMarker>> list_archive_markers(ObjectStore& store);

}  // namespace rwal
