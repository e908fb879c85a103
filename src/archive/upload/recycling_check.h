#pragma once

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"
#include "platform/worker_pool.h"

namespace rwal {

/// Takes one listing and one concurrent request for each object, unless an object is missing or belongs to an
/// ancestor. Fails if the store is unusable. The threads of `workers` download, and call `report_progress`.
Result<RecyclingCheck> check_recorded_objects(ObjectStore& store, LogId log_id, const RecyclingCheckJob& job,
                                              WorkerPool& workers, const ProgressHandler& report_progress);

}  // namespace rwal
