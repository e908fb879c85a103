#pragma once

#include "archive/upload/verified_objects.h"
#include "format/archive_jobs.h"
#include "platform/worker_pool.h"

namespace rwal {

/// Takes one listing and one concurrent request for each object, unless an object is missing or belongs to an
/// ancestor. Fails if the store is unusable. The threads of `workers` download, and call `report_progress`.
/// An object whose bytes are in `verified_objects` is downloaded, but not decoded again.
Result<RecyclingCheck> check_recorded_objects(ObjectStore& store, LogId log_id, const RecyclingCheckJob& job,
                                              WorkerPool& workers, const ProgressHandler& report_progress,
                                              const VerifiedObjects* verified_objects = nullptr);

}  // namespace rwal
