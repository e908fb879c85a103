#pragma once

#include <deque>

#include "archive/read/object_locator.h"
#include "platform/worker_pool.h"

namespace rwal {

/// Returns the chunks of a history in order, and downloads and verifies several of them ahead. Replaces a
/// damaged object with any other that holds the same batches.
class ChunkScanner {
 public:
  /// Starts with the chunk that holds `start` or follows it, and ends with the one that holds `last_index`.
  ChunkScanner(ObjectLocator& locator, const ArchiveView& view, const ReadStart& start, BatchIndex last_index,
               size_t concurrency);

  /// Returns no batches at the end. A chunk can repeat batches of the preceding one.
  Result<Chunk> read_next_chunk();
  /// Returns the object of the last chunk.
  [[nodiscard]] const LocatedObject& get_object() const { return *returned_object_; }

 private:
  struct Download {
    ReadStart start;
    std::shared_ptr<const LocatedObject> object;
    std::future<Result<Chunk>> chunk;
  };

  Result<void> start_downloads();

  ObjectLocator& locator_;
  const ArchiveView view_;
  const BatchIndex last_index_;
  const size_t concurrency_;
  std::optional<ReadStart> next_start_;               ///< Of the next download.
  std::shared_ptr<const LocatedObject> next_object_;  ///< Holds `next_start_`, unless it is null.
  std::shared_ptr<const LocatedObject> returned_object_;
  DamagedObjects damaged_;
  std::deque<Download> downloads_;
  WorkerPool workers_{"rwal-download", concurrency_ > 1 ? concurrency_ : 0};
};

}  // namespace rwal
