#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replica/log/local_log.h"

namespace rwal {

/// The size at which a message of batches, or a read for one, is complete.
inline constexpr uint64_t kTransferBytes = 512 * kKiB;
/// Applies to the archive, and to the store for each `ReadPriority`.
inline constexpr size_t kMaxStartedReads = 4;

/// Starts reads of the store and the archive, and passes each result to whoever still waits for it.
class BatchLoader {
 public:
  /// Empty until the read completes.
  using PendingRead = std::shared_ptr<std::optional<Result<std::vector<Batch>>>>;

  BatchLoader(StoragePort& storage, ArchivePort* archive) : storage_(storage), archive_(archive) {}

  /// Assigns a new read of the archive to the process with `process_hash`. Processes take turns.
  void assign_read(const PendingRead& read, size_t process_hash);

  /// `process_hash` is zero for the node's own reads. Competing processes have one started read each.
  PendingRead read_store(const ReadRequest& request, size_t process_hash = 0) {
    return queue_read(store_reads_[request.priority], request, process_hash);
  }
  /// Returns null if there is no archive.
  PendingRead read_archive(const ReadRequest& request, const ArchiveView& view) {
    archive_view_ = view;
    return archive_ != nullptr ? queue_read(archive_reads_, request) : nullptr;
  }
  /// Like `read_archive` for a reader, but fails with the reason if the archive cannot be used.
  Result<PendingRead> read_trimmed(const ReadRequest& request, const LogState& state);
  /// Returns the read that has completed.
  PendingRead handle_read_result(uint64_t read_id, Result<std::vector<Batch>> batches);

 private:
  struct WaitingRead {
    ReadRequest request;
    PendingRead::weak_type read;
    size_t process_hash = 0;
  };

  struct StartedRead {
    PendingRead read;
    size_t process_hash = 0;
  };

  /// Reads wait here rather than in a port, so that those of disconnected readers are dropped.
  struct ReadQueue {
    std::deque<WaitingRead> waiting;
    std::map<uint64_t, StartedRead> started;
    size_t last_process_hash = 0;  ///< Of the last started read.
    size_t purge_size = 0;         ///< The size of `waiting` at which its expired reads are next removed.
    size_t last_client_hash = 0;   ///< The last `last_process_hash` that was not zero.
    size_t contended_count = 0;    ///< For this many further reads of clients, processes count as competing.
  };

  PendingRead queue_read(ReadQueue& queue, const ReadRequest& request, size_t process_hash = 0);
  [[nodiscard]] bool can_start_read(const ReadQueue& queue, size_t process_hash) const;
  void start_reads(ReadQueue& queue);

  StoragePort& storage_;
  ArchivePort* archive_;
  std::map<ReadPriority, ReadQueue> store_reads_;
  ReadQueue archive_reads_;
  ArchiveView archive_view_;  ///< The latest one, which also applies to the reads that wait.
  uint64_t last_read_id_ = 0;
};

/// Iterates over the log, from the cache where possible and otherwise from the store. A cursor that starts
/// at an lsn may skip batches without commits, and reads trimmed batches from the archive.
class BatchCursor {
 public:
  BatchCursor(const LocalLog& log, BatchLoader& loader, ReadStart start)
      : BatchCursor(log, loader, ReadRequest{start, kTransferBytes}) {}
  /// All reads have the size and the priority of `first_read`.
  BatchCursor(const LocalLog& log, BatchLoader& loader, const ReadRequest& first_read)
      : log_(&log),
        loader_(&loader),
        next_(first_read.start),
        read_bytes_(first_read.max_bytes),
        priority_(first_read.priority) {}

  /// Returns the next batch, or null if it is beyond `limit` or still being read. `limit` never decreases.
  /// The call can be repeated after an error. The pointer is valid until the cursor or the log changes.
  Result<const Batch*> peek_batch(const LogPosition& limit);
  /// Moves past `batch`, which `peek_batch` returned.
  Batch take_batch(const Batch& batch);
  /// Takes batches of one read, or from the cache, until they reach `max_bytes` or `max_batch_count`.
  Result<std::vector<Batch>> take_transfer(const LogPosition& limit, uint64_t max_bytes = kTransferBytes,
                                           size_t max_batch_count = SIZE_MAX);
  /// Starts the next read while batches of the previous one remain.
  void read_ahead(const LogPosition& limit);
  void set_read_bytes(uint64_t read_bytes) { read_bytes_ = read_bytes; }
  void set_process_hash(size_t process_hash) { process_hash_ = process_hash; }

  [[nodiscard]] bool is_reading() const { return read_ != nullptr; }
  /// Returns null unless `is_reading`.
  [[nodiscard]] const BatchLoader::PendingRead& get_pending_read() const { return read_; }

 private:
  [[nodiscard]] ReadStart get_start_after(const Batch& batch) const;
  Result<void> start_read(ReadStart start, const LogPosition& limit);
  Result<void> finish_read();

  const LocalLog* log_;
  BatchLoader* loader_;
  ReadStart next_;
  uint64_t read_bytes_;
  ReadPriority priority_;
  size_t process_hash_ = 0;
  BatchLoader::PendingRead read_;
  bool is_reading_archive_ = false;
  /// Later batches in the result of `read_` may have been truncated since it started.
  BatchIndex read_limit_;
  std::vector<Batch> buffer_;  ///< In reverse order.
};

}  // namespace rwal
