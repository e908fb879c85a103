#pragma once

#include <functional>
#include <vector>

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"

namespace rwal {

struct UploadOptions {
  /// An object ends with the batch that reaches the next multiple of this log offset.
  uint64_t object_bytes = 16 * kMiB;
  /// Objects in memory at once. Above 1, each is compressed and stored by a temporary thread; 1 starts no
  /// thread.
  size_t max_objects_in_flight = 3;
  /// Bounds the duration of one call, so that the log is released in steps while a backlog drains.
  size_t max_object_count = 8;
};

/// Reads the local log. Called only on the thread that called `upload_archive_range`.
using BatchSource = std::function<Result<std::vector<Batch>>(const ReadRequest&)>;

/// Returns the end of the prefix that is now durable. Fails with kLogMismatch if `store` lacks the marker of
/// `log_id`.
Result<ChainPoint> upload_archive_range(ObjectStore& store, LogId log_id, const UploadJob& job,
                                        const BatchSource& read_local_batches, const UploadOptions& options);

}  // namespace rwal
