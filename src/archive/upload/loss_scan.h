#pragma once

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"

namespace rwal {

/// Advances `job.loss_scan` by a bounded number of keys. Reads headers only where the keys are not
/// consecutive.
Result<LossScan> continue_loss_scan(ObjectStore& store, LogId log_id, const StoreCheckJob& job);

}  // namespace rwal
