#pragma once

#include "recovery/operations/log_host.h"
#include "recovery/operations/log_setup.h"

namespace rwal {

struct RestoreRequest {
  std::string source_url;  ///< If not empty, the new log is a copy, and the archived log continues.
  bool shares_history = false;
  bool copies_in_background = false;  ///< The nodes of a copy copy its history, not the restore.
  RestoreTarget target;
  std::vector<std::string> assumed_stopped;
};

/// If an unfinished restore on `node` has already made its log the current one in `store`, returns the log_id
/// of its source as text, and otherwise an empty string.
Result<std::string> find_unfinished_restore_source(const NodeConfig& node, ObjectStore& store);

/// Creates a log that continues the history of `reader`. Calls `load_point`, which can be slow, only if the
/// log's name is available. `archive` is that of the new log.
Result<ContinuedLog> restore_archived_log(LogHost& host, ObjectStore& archive, ArchiveReader& reader,
                                          const RestoreRequest& request,
                                          const std::function<Result<RestorePoint>()>& load_point);

}  // namespace rwal
