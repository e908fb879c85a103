#pragma once

#include <optional>

#include "archive/store/object_store.h"

// A fork mark says that two clusters with one log_id have written different batches to the store.

namespace rwal {

/// Returns the lowest batch_index at which the branches may differ, or nothing if the log has no mark.
Result<std::optional<BatchIndex>> read_fork_mark(ObjectStore& store, LogId log_id);
Result<void> write_fork_mark(ObjectStore& store, LogId log_id, BatchIndex first_index);
Result<void> delete_fork_marks(ObjectStore& store, LogId log_id);

}  // namespace rwal
