#pragma once

#include <set>

#include "archive/format/archive_head.h"

namespace rwal {

/// Returns the log that `log_id_text` names or, if that is empty, the only log that no other has replaced. A
/// log that has archived commits since its successor was created is not replaced: the history has forked.
/// A log whose creation has failed replaces no other. Without `log_id_text`, fails with kCorruption if a log
/// has lost its marker. Only the logs named `log_name` count, or without both arguments the initial logs.
/// If one of those belongs to `cluster_names`, only such logs and their successors count.
Result<LogId> select_archived_log(ObjectStore& store, const std::string& log_id_text,
                                  const std::string& log_name = "",
                                  const std::set<std::string>& cluster_names = {});

/// Returns true if `store` has logs, and each of them, or its last successor, is deleted.
Result<bool> are_all_logs_deleted(ObjectStore& store);

/// Returns a line of text if objects follow a missing one, so that a restore omits them.
std::string describe_detached_objects(const ContinuingObjects& later);

/// Fails with kInvalidArgument if a log that has replaced `log_id`, directly or through others, has an
/// object, and with kCorruption if a log has lost its marker.
Result<void> check_no_archived_successor(ObjectStore& store, LogId log_id);

}  // namespace rwal
