#pragma once

#include "archive/upload/verified_objects.h"
#include "format/archive_jobs.h"

namespace rwal {

/// Returns the record that commits the range of `job`. Also writes a fork mark if the store holds different
/// batches in that range. Adds the objects to `verified_objects`, if that is not null.
Result<ArchiveRecord> verify_archive_range(ObjectStore& store, LogId log_id, const VerificationJob& job,
                                           const ProgressHandler& report_progress = ignore_progress,
                                           VerifiedObjects* verified_objects = nullptr);

}  // namespace rwal
