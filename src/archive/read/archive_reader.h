#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "archive/read/object_locator.h"

namespace rwal {

class ChunkCache;

/// Reads the archived history of a log, including the part that it inherited from earlier log_ids. Verifies
/// every checksum and digest. Blocks, and is not thread-safe. `store` must outlive it.
///
/// kTrimmed means that a batch has expired, is in a recorded gap, or is after the end. A batch that is
/// missing otherwise is kCorruption.
class ArchiveReader {
 public:
  using ChunkHandler = std::function<Result<void>(const LocatedObject&, const Chunk&)>;

  /// Until `set_view`, the history ends with the last object that the store has at the first call.
  /// `read_batches` downloads ahead of `max_scan_count` sequential readers. Copies share their chunks, and
  /// may be used concurrently.
  ArchiveReader(ObjectStore& store, LogId log_id, uint64_t max_cache_bytes = 32 * kMiB,
                size_t max_scan_count = 0);

  /// Selects the branch and its end. All views of one reader must be of the same branch.
  void set_view(const ArchiveView& view) {
    view_ = view;
    should_extend_view_ = false;
  }
  /// Until `set_view`, the history also has the last objects that lack their index keys, except in format 1.
  void include_unindexed_objects() { should_extend_view_ = true; }
  /// Returns the objects that `get_view` has added for `include_unindexed_objects`.
  [[nodiscard]] const std::vector<ObjectName>& get_unindexed_objects() const { return unindexed_objects_; }
  /// Lets a reader with a view also find the objects of its branch whose links are lost.
  void set_epoch_history(std::vector<EpochHistoryEntry> epochs) {
    locator_.set_epoch_history(std::move(epochs));
  }
  /// Lets a reader without a view reject the unlinked objects of another branch.
  void set_epoch_loader(ObjectLocator::EpochLoader loader) { locator_.set_epoch_loader(std::move(loader)); }
  /// The number of chunks that a scan downloads and verifies at once. 1, the default, starts no thread.
  void set_scan_concurrency(size_t chunk_count) { scan_concurrency_ = chunk_count; }

  [[nodiscard]] ObjectStore& get_store() const { return store_; }
  [[nodiscard]] LogId get_log_id() const { return log_id_; }
  /// Fails with kLogMismatch if no view is set and the store holds several branches.
  Result<ArchiveView> get_view();
  /// Returns the prefix of the history that ends with batch `last_index`.
  Result<ArchiveView> get_view_at(BatchIndex last_index);

  /// The blocking form of `ArchivePort::read_batches`. Lsn 0 selects the first archived batch.
  Result<std::vector<Batch>> read_batches(const ReadRequest& request);
  /// Returns the chunk that holds `start`, or else the first one after it, or else no batches.
  Result<Chunk> read_chunk(const ReadStart& start);

  /// Passes each archived batch from `first_index` through `last_index` to `handle_batch`, in order, until
  /// that fails. Skips gaps and expired history.
  Result<void> scan_batches(BatchIndex first_index,
                            const std::function<Result<void>(const Batch&)>& handle_batch,
                            BatchIndex last_index = BatchIndex{UINT64_MAX});
  Result<void> scan_chunks(BatchIndex first_index, BatchIndex last_index, const ChunkHandler& handle_chunk);

  /// Returns the first batch from `first_index` through `last_index` whose time is at least `unix_time`, or
  /// nothing if all are earlier. Times must not decrease in that range. Legacy history has no times. Fails
  /// with kTrimmed if that batch may have expired or be in a gap.
  Result<std::optional<Batch>> find_batch_at_time(Duration unix_time, BatchIndex first_index = {},
                                                  BatchIndex last_index = BatchIndex{UINT64_MAX});
  /// Returns the first object of the digest chain whose end satisfies `is_reached`, as the head must.
  Result<LocatedObject> search_chain(const ObjectLocator::PointPredicate& is_reached);
  /// Returns the point before that object. If it is lost, returns the last end of a readable object that does
  /// not satisfy `is_reached`, or else the end of the expired history.
  Result<ChainPoint> find_last_end_before(const ObjectLocator::PointPredicate& is_reached);

  /// Returns the last metadata snapshot at or before `max_index` that belongs to this history.
  Result<std::optional<Snapshot>> find_snapshot(BatchIndex max_index);

 private:
  Result<ArchiveView> get_indexed_view();
  /// Returns the chunk that holds `start`.
  Result<std::shared_ptr<const Chunk>> load_chunk(const ReadStart& start);

  ObjectStore& store_;
  LogId log_id_;
  size_t scan_concurrency_ = 1;
  ObjectLocator locator_;
  std::optional<ArchiveView> view_;
  bool should_extend_view_ = false;
  std::vector<ObjectName> unindexed_objects_;
  std::shared_ptr<ChunkCache> cache_;
};

}  // namespace rwal
