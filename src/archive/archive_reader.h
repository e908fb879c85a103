#pragma once

#include <functional>
#include <list>
#include <vector>

#include "archive/object_store.h"
#include "format/storage_messages.h"

namespace rwal {

/// Reads the archived history of a log, including the part that it inherited from earlier log_ids. Verifies
/// every checksum. Blocks, and is not thread-safe. `store` must outlive it.
class ArchiveReader {
 public:
  ArchiveReader(ObjectStore& store, LogId log_id, uint64_t max_cache_bytes = 32 * kMiB)
      : store_(store), log_id_(log_id), max_cache_bytes_(max_cache_bytes) {}

  /// The blocking form of `ArchivePort::read_batches`. Lsn 0 selects the first archived batch. Fails with
  /// kTrimmed only if the archive is reachable and no object holds the start.
  Result<std::vector<Batch>> read_batches(const ReadRequest& request);

  /// Passes each archived batch from `first_index` on to `handle_batch`, in order, until that fails.
  /// Continues after a gap, where a batch is not the successor of the preceding one.
  Result<void> scan_batches(BatchIndex first_index,
                            const std::function<Result<void>(const Batch&)>& handle_batch);

 private:
  /// The consecutive batches of one download. Never empty.
  using Chunk = std::vector<Batch>;

  /// Returns the chunk that holds `start`, or else the first one after it, or else no batches.
  Result<Chunk> download_chunk(const ReadStart& start);
  /// Moves the chunk that holds `start` to the front of `cache_`.
  Result<void> load_chunk(const ReadStart& start);

  ObjectStore& store_;
  LogId log_id_;
  uint64_t max_cache_bytes_;
  std::list<Chunk> cache_;  ///< Most recently used first.
};

}  // namespace rwal
