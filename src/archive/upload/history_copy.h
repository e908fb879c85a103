#pragma once

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"

namespace rwal {

/// Copies inherited objects unchanged and oldest first, after it has verified each one. The progress is in
/// `store`, so any node can continue. Fails only if `store` is unreadable; the result holds other errors.
Result<HistoryCopyProgress> copy_inherited_history(ObjectStore& store, LogId log_id,
                                                   const HistoryCopyJob& job, bool uses_threads);

/// Runs jobs until the log no longer copies from its source. Fails at the first error of a job.
Result<void> copy_whole_history(ObjectStore& store, LogId log_id,
                                const std::vector<EpochHistoryEntry>& epochs);

}  // namespace rwal
