#pragma once

#include "archive/format/archive_marker.h"

namespace rwal {

/// Returns the logs that have objects in `store`, but no marker.
Result<std::vector<LogId>> list_logs_without_marker(ObjectStore& store);

/// Returns those that may be the current log. Omits the ancestors of a created log, and those of a copy,
/// which stores their markers after their objects.
Result<std::vector<LogId>> list_unmarked_logs(ObjectStore& store);

/// Fails with kCorruption if `list_unmarked_logs` returns a log. The message ends with `alternative`.
Result<void> check_no_unmarked_log(ObjectStore& store, std::string_view alternative);

}  // namespace rwal
