#pragma once

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"

namespace rwal {

/// Returns the record that commits the range of `job`. Also writes a fork mark if the store holds different
/// batches in that range. With `uses_threads`, it downloads the chunks of an object concurrently.
Result<ArchiveRecord> verify_archive_range(ObjectStore& store, LogId log_id, const VerificationJob& job,
                                           bool uses_threads);

}  // namespace rwal
