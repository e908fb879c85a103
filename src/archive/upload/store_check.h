#pragma once

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"

namespace rwal {

/// Reads a bounded number of headers, and the whole object with `job.suspect_index`.
/// Fails if the store is unusable, which proves nothing about its objects.
Result<StoreCheck> check_store(ObjectStore& store, LogId log_id, const StoreCheckJob& job);

}  // namespace rwal
