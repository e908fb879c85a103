#pragma once

#include "archive/store/object_store.h"

namespace rwal {

/// Records that `rwal log delete` has sealed `log_id`, and is about to delete its replicas. Idempotent.
Result<void> write_deletion_mark(ObjectStore& store, LogId log_id);
Result<bool> has_deletion_mark(ObjectStore& store, LogId log_id);

}  // namespace rwal
