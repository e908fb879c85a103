#pragma once

#include <functional>

#include "archive/store/object_store.h"
#include "format/storage_messages.h"

// Copies of the log's metadata, from which a restore starts instead of replaying the whole history.

namespace rwal {

std::string encode_archived_snapshot(const Snapshot& snapshot);
Result<Snapshot> decode_archived_snapshot(std::string_view bytes);

Result<void> store_snapshot(ObjectStore& store, LogId log_id, const Snapshot& snapshot);

/// Returns the last intact snapshot of `log_id` at or before `max_index` that `is_in_history`
/// accepts. Examines a bounded number of them.
Result<std::optional<Snapshot>> find_stored_snapshot(
    ObjectStore& store, LogId log_id, BatchIndex max_index,
    const std::function<Result<bool>(const Snapshot&)>& is_in_history);

/// Copies the snapshots from `first_index` through `last_index`.
Result<void> copy_snapshots(ObjectStore& source, ObjectStore& target, LogId log_id, BatchIndex first_index,
                            BatchIndex last_index);

Result<void> delete_snapshots_through(ObjectStore& store, LogId log_id, BatchIndex max_index);

}  // namespace rwal
