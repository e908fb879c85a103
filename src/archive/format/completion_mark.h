#pragma once

#include "archive/format/archive_marker.h"

namespace rwal {

/// Records that `rwal recover` or `rwal restore` has created the etcd record of `log_id`. Idempotent.
Result<void> write_completion_mark(ObjectStore& store, LogId log_id);

/// Returns true if `log_id` has a completion mark or an object. Does not need its marker.
Result<bool> has_creation_evidence(ObjectStore& store, LogId log_id);

/// Returns false if the command that wrote `marker` has not finished, and its log has archived nothing.
Result<bool> is_log_created(ObjectStore& store, const ArchiveMarker& marker);

}  // namespace rwal
