#pragma once

#include <set>

#include "platform/file_system.h"
#include "recovery/restore_point.h"

// The part of `rwal restore` that works on a data directory. Until the command has finished, an empty file
// names the log of each attempt, so that a repetition can tell the directory from one that holds commits.

namespace rwal {

/// Returns the logs of the unfinished attempts. Fails with kAlreadyExists if `files` holds any other log.
Result<std::set<LogId>> list_restore_attempts(FileSystem& files);

/// Replaces what unfinished attempts have written with the log of `point`, and verifies the result.
Result<void> write_restored_log(FileSystem& files, LogId log_id, uint64_t log_budget,
                                const RestorePoint& point);

Result<void> remove_restore_attempts(FileSystem& files);

}  // namespace rwal
