#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <mutex>

#include "storage/volume/chunk_cache.h"
#include "storage/volume/deferral_budget.h"
#include "storage/volume/flush_builder.h"
#include "storage/volume/flush_shares.h"
#include "storage/volume/store_session.h"
#include "storage/volume/volume_recovery.h"

namespace rwal {

struct VolumeOptions {
  uint64_t node_budget = 0;
  uint64_t random_seed = 0;  ///< Differs at each process start.
  // For a new volume. 0 derives them from `node_budget`.
  uint64_t extent_bytes = 0;
  uint64_t journal_bytes = 0;
  /// A store with less pending data shares the journal's write. 0 writes all batches to extents, which takes
  /// one write for each store and flush. See journal/volume.md.
  uint64_t min_direct_bytes = 8 * kKiB;
};

struct StoreCommand {
  StoreHandle handle = 0;
  StorageCommand command;
};

struct StoreProgress {
  StoreHandle handle = 0;
  uint64_t command_count = 0;  ///< How many more commands are durable.
  StorageState state;
  std::optional<Result<void>> repair_result;  ///< Of the last `repair_range`.
};

/// For a store whose last `StoreProgress::state` still holds.
struct StoreAdvance {
  StoreHandle handle = 0;
  uint64_t command_count = 0;
  DurableProgress progress;
};

struct StartedFlush {
  uint64_t byte_count = 0;  ///< What the sync covers, or zero if there is no sync.
  TimePoint sync_time;      ///< When the last write had returned. No decision of the volume depends on it.
};

struct FlushResult {
  uint64_t byte_count = 0;    ///< Zero if there was nothing to write.
  uint64_t growth_bytes = 0;  ///< The prewrites that the flush has synced, which are not in `byte_count`.
  uint64_t batch_bytes = 0;   ///< Of the appended batches.
  uint64_t change_count = 0;  ///< How many more calls of `delete_store` and `save_properties` are durable.
  /// A store is in at most one of these two.
  std::vector<StoreProgress> stores;
  std::vector<StoreAdvance> advances;
  GrowthPace growth_pace = GrowthPace::kNone;  ///< How often `grow_file` should be called from now on.
};

/// The logs of many replicas in one file, with one flush for all of them. All calls block, and it has no
/// thread. The methods of the first group may be used by one thread at a time, and so may those of the last.
class Volume {
 public:
  /// Recovers the volume of a data directory, or creates it. `files` must outlive the result.
  static Result<std::unique_ptr<Volume>> open(FileSystem& files, const VolumeOptions& options);
  static Result<bool> exists(FileSystem& files);
  ~Volume();

  // Flushing.

  /// Creates the store of `description.log_id` if it is missing. Fails with kAlreadyExists if it is open, and
  /// with kNoSpace if the volume has too many stores. `replay_store` and `start_store` follow.
  Result<void> open_store(StoreHandle handle, const StoreDescription& description, uint64_t log_budget);
  /// The store takes commands afterwards, and is in the results of `flush`.
  OpenedStore start_store(StoreHandle handle);
  /// Replaces the description and the budget of an open store.
  void update_store(StoreHandle handle, const StoreDescription& description, uint64_t log_budget);
  /// Keeps the data, and discards the pending commands.
  void close_store(StoreHandle handle);
  /// Deletes the store of `log_id`, which is missing or closed, and atomically saves `properties`.
  void delete_store(LogId log_id, VolumeProperties properties);
  void save_properties(VolumeProperties properties);
  /// Moves the commands to the queues of their stores.
  void submit_commands(std::span<StoreCommand> commands);
  /// See `StoragePort::repair_range`.
  void repair_range(StoreHandle handle, const DamagedRange& range, std::span<const Batch> batches);
  /// Syncs about `limits.max_bytes` of the pending work and of the file's growth, and reports each store
  /// whose state has changed. After an error the process must end, except that after kNoSpace the call may be
  /// repeated.
  Result<FlushResult> flush(const FlushLimits& limits = {});

  // The steps of `flush`, with its errors. See journal/volume-overlap.md. While a flush syncs, from
  // `start_flush` to `finish_flush`, the caller may submit commands and then prepare the next one. It may use
  // the other methods of this group only while no flush is prepared or started.

  /// Selects the content. During the previous sync, it also writes what precedes the journal entry.
  Result<void> prepare_flush(const FlushLimits& limits);
  /// Writes the rest, and syncs. With `is_asynchronous` it only starts the sync, which costs a real disk a
  /// hand-off between threads.
  Result<StartedFlush> start_flush(bool is_asynchronous);
  /// Returns false if the started flush is not durable by `deadline`.
  Result<bool> wait_for_flush(TimePoint deadline);
  /// Waits until the started flush is durable.
  Result<FlushResult> finish_flush();

  // Any number of threads may use these.

  /// Returns true if `flush` has something to write or to report.
  [[nodiscard]] bool has_pending_work() const;
  [[nodiscard]] std::vector<StoreDescription> list_stores() const;
  [[nodiscard]] VolumeProperties get_properties() const;
  /// Passes the snapshot and the later batches to `handler`. The store must not be closed meanwhile.
  Result<void> replay_store(StoreHandle handle, RecoveryHandler& handler);
  /// Fails with kTrimmed before the log and kNotFound after it. Other failures mark a chunk as damaged.
  Result<std::vector<Batch>> read_batches(StoreHandle handle, const ReadRequest& request);

  // Maintenance.

  [[nodiscard]] bool needs_growth() const;
  [[nodiscard]] uint64_t get_file_bytes() const;
  /// Has the volume use at most `max_bytes` of its `node_budget`, because other files take the rest.
  void limit_file(uint64_t max_bytes);
  /// Adds one step, which the next flush makes durable. Returns false if the file system is full.
  Result<bool> grow_file();
  /// Verifies the next chunk or snapshot of the open stores, in a cycle.
  Result<void> scrub_step();
  /// Has the next flushes rewrite all metadata, so that no recovery depends on its present copies.
  void request_checkpoint();

 private:
  class FlushPlanner;

  /// Where the next scrub step starts.
  struct ScrubCursor {
    StoreNumber store = 0;
    BatchIndex batch_index;
    BatchIndex end_index;  ///< The log's end when the scrub reached the store.
  };

  Volume(std::shared_ptr<File> file, const VolumeOptions& options, RecoveredVolume recovered);

  static Result<void> create_file(FileSystem& files, const VolumeOptions& options);
  /// Finds the free extents, and starts an empty journal.
  Result<void> prepare_file(const std::vector<ExtentNumber>& used_extents);
  Result<void> write_and_sync(const WriteSet& writes);
  Result<void> check_attachment();
  Result<std::vector<Batch>> read_chunks(std::unique_lock<std::mutex>& lock, StoreHandle handle,
                                         const ReadRequest& request, bool& is_outdated);
  /// Returns nothing if both copies are damaged.
  Result<std::optional<Snapshot>> read_snapshot(StoreHandle handle);
  void record_unrecovered_tail(StoreHandle handle, DiscardTail tail);

  // These require `mutex_`.
  [[nodiscard]] StoreSession* find_session(StoreHandle handle);
  [[nodiscard]] StoreSession* find_store_session(StoreNumber number) const;
  /// Writes back all batches and writes a checkpoint, without journal entries.
  Result<void> write_blocking_checkpoint();
  void queue_session(StoreSession& session);
  /// Has the next flush report the whole state.
  void request_report(StoreSession& session);
  void queue_report(StoreSession& session);
  [[nodiscard]] bool is_busy() const;
  /// Omits the batches of the flush that syncs.
  [[nodiscard]] LogPosition get_readable_end(const StoreSession& session) const;
  void review_space();
  StorageState create_state(StoreSession& session);
  void take_reports(FlushResult& result);

  const std::shared_ptr<File> file_;
  const VolumeOptions options_;
  const VolumeLayout layout_;
  const bool was_journal_damaged_;  ///< A store that is missing may have been lost.

  /// A flush waits for each read in front of it, so beside commits the reads that can wait take turns.
  std::mutex read_mutex_;

  // Only for the flushing thread.
  std::unique_ptr<FlushPlanner> prepared_flush_;  ///< Null if it has nothing to write.
  FlushResult started_result_;

  /// Guards the members below it. Only `write_blocking_checkpoint` holds it during I/O. Only the flushing
  /// thread changes `table_`, which includes the flush that syncs.
  mutable std::mutex mutex_;
  VolumeTable table_;
  Journal journal_;
  ExtentAllocator allocator_;
  CheckpointWriter checkpoint_writer_;
  SpaceManager space_;
  FlushShares shares_;
  DeferralBudget deferral_budget_;
  std::optional<PreviousEntry> entry_summary_;  ///< Of the last journal entry.
  uint64_t file_bytes_ = 0;
  uint64_t syncing_flush_number_ = 0;           ///< Or 0. Only the flushing thread changes it.
  std::map<LogId, StoreNumber> store_numbers_;  ///< Without the stores whose deletion is pending.
  boost::unordered_flat_map<StoreHandle, std::unique_ptr<StoreSession>> sessions_;
  std::map<StoreNumber, StoreSession*> store_sessions_;

  /// Each element goes into one flush, before any command that is submitted later.
  struct PendingChange {
    std::vector<VolumeRecord> records;
    bool is_reported = false;  ///< In `FlushResult::change_count`.
  };
  std::deque<PendingChange> pending_changes_;
  std::vector<StoreSession*> queue_;  ///< The sessions with commands or a repair, longest waiting first.
  std::list<StorageCommand> unused_commands_;  ///< Nodes for the sessions' lists, the last used first.
  std::vector<StoreSession*> report_queue_;
  std::vector<StoreNumber> write_back_queue_;  ///< The checkpoint in progress may wait for these.
  bool has_new_work_ = false;                  ///< Since the last flush, or that flush has left some.
  uint64_t unsynced_growth_bytes_ = 0;
  bool is_checkpoint_requested_ = false;
  uint64_t append_flush_number_ = 0;  ///< The last flush with a batch of commits.

  ScrubCursor scrub_cursor_;
  VolumeChunkCache chunk_cache_;
};

}  // namespace rwal
