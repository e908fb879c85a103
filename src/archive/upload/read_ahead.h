#pragma once

#include "archive/upload/archive_upload.h"
#include "platform/worker_pool.h"

namespace rwal {

/// Reads the next batches of the local log while its caller hashes the previous ones, so that an uploader
/// that is behind runs at the rate of its disk. Keeps at most two reads in memory.
class ReadAhead {
 public:
  explicit ReadAhead(BatchSource source) : source_(std::move(source)) {}

  /// Like `source`, but the result can exceed `request.max_bytes`. `request.start` is a batch index, and the
  /// log is committed through `request.last_batch_index`. Calls must not be concurrent.
  Result<std::vector<Batch>> read_batches(ReadRequest request);

 private:
  [[nodiscard]] Result<std::vector<Batch>> read_committed_batches(const ReadRequest& request) const;
  /// Returns true if `batches_` now start at `index`.
  bool skip_to(BatchIndex index);

  const BatchSource source_;
  std::vector<Batch> batches_;  ///< The last result. An object can end within it.
  std::future<Result<std::vector<Batch>>> next_batches_;
  WorkerPool thread_{"rwal-archive", 1, Urgency::kBackground};
};

}  // namespace rwal
