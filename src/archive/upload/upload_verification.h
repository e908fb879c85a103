#pragma once

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"

namespace rwal {

/// Returns the record that commits the range of `job`. Also writes a fork mark if the store holds different
/// batches in that range.
Result<ArchiveRecord> verify_archive_range(ObjectStore& store, LogId log_id, const VerificationJob& job,
                                           const ProgressHandler& report_progress = ignore_progress);

}  // namespace rwal
