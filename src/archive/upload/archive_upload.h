#pragma once

#include <functional>
#include <vector>

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"

namespace rwal {

struct UploadOptions {
  /// An object ends with the batch that reaches the next multiple of this log offset.
  uint64_t object_bytes = 16 * kMiB;
  /// Bounds the duration of a call that handles objects one after another.
  size_t max_object_count = 8;
};

/// Reads the local log.
using BatchSource = std::function<Result<std::vector<Batch>>(const ReadRequest&)>;

/// The first step of an upload. The end of the object depends only on log offsets, so a retry or a second
/// uploader produces the same objects, except for the first and the last. Without `job.previous_header`, it
/// fails with kLogMismatch if `store` lacks the marker of `log_id`.
Result<PreparedObject> prepare_object(ObjectStore& store, LogId log_id, const UploadJob& job,
                                      const BatchSource& read_local_batches, uint64_t object_bytes);

/// The second step. It may be repeated, but not concurrently.
Result<IndexJob> put_prepared_object(ObjectStore& store, ObjectContent& content,
                                     const ProgressHandler& report_progress);

/// Runs all steps for one object after another, and returns the end of the prefix of `job` that is now
/// durable.
Result<ChainPoint> upload_archive_range(ObjectStore& store, LogId log_id, UploadJob job,
                                        const BatchSource& read_local_batches, const UploadOptions& options);

}  // namespace rwal
