#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <random>
#include <span>

#include "storage/log/flush_writer.h"
#include "storage/log/segment_pool.h"

namespace rwal {

struct LogStoreOptions {
  LogId log_id;
  uint64_t log_budget = 0;
  /// For a new data directory. 0 derives it from `log_budget`.
  uint64_t segment_bytes = 0;
  uint64_t random_seed = 0;  ///< Differs at each process start.
  SpaceReserve reserve;
  StagingSync staging_sync{};  ///< See `FlushWriter`.
};

/// Returns the space that a new data directory has for the commits of another node.
uint64_t derive_catch_up_capacity(const LogStoreOptions& options);

/// Moves a snapshot that splits the leading appends of `commands` behind those within `max_bytes`.
void postpone_snapshot(std::span<StorageCommand> commands, uint64_t max_bytes);

/// Returns how many segments a store with `options` can keep open.
uint64_t derive_max_segment_count(const LogStoreOptions& options);

/// The log in one data directory. All calls block. Each of the three groups of
/// methods may be used by one thread at a time; `get_state` by any.
class LogStore {
 public:
  /// Initializes an empty directory, or recovers the log in it into `handler`.
  static Result<std::unique_ptr<LogStore>> open(FileSystem& files, const LogStoreOptions& options,
                                                RecoveryHandler& handler);

  [[nodiscard]] const std::optional<TailDamage>& get_tail_damage() const { return tail_damage_; }
  [[nodiscard]] StorageState get_state() const;

  // Flushing.

  /// Reorders `commands`, so that a snapshot does not split one flush into two.
  void order_commands(std::span<StorageCommand> commands) const;
  /// Executes a nonempty prefix of `commands` and returns its length. If `is_resource_exhausted`, the call
  /// may be repeated. After any other error, the process must end.
  Result<size_t> execute_commands(std::span<const StorageCommand> commands);
  /// Saves `snapshot` and removes all batches after its `applied` position, even committed ones, in one
  /// atomic step. The store must be reopened afterwards.
  Result<void> rewind_log(const Snapshot& snapshot);

  // Reading. Any number of threads may read.

  /// Fails with kTrimmed before the log and kNotFound after it. Other failures mark the segment as damaged.
  Result<std::vector<Batch>> read_batches(const ReadRequest& request);

  // Maintenance.

  /// Prewrites up to `max_bytes` of an unused segment, or else compacts one segment if the log needs that.
  /// Returns false if there is nothing to do for now.
  /// With `may_allocate`, it allocates a whole segment instead, whose flushes then take longer.
  Result<bool> prepare_step(uint64_t max_bytes, bool may_allocate = false);
  /// Looks for detached files, and verifies the identity, the snapshot and the next log extent in a cycle.
  Result<void> scrub_step();
  /// See `StoragePort::repair_range`.
  Result<void> repair_range(const DamagedRange& range, std::span<const Batch> batches);

 private:
  static constexpr const char* kRepairName = "segment.repair";

  struct SegmentRead {
    std::vector<Batch> batches;
    uint64_t file_bytes = 0;
    bool reaches_segment_end = false;
  };

  LogStore(FileSystem& files, const LogStoreOptions& options, uint64_t segment_bytes);

  /// Writes a prefix of `batches`, which continue the log from `start`, as one flush. Returns its length.
  Result<size_t> write_flush(LogPosition start, std::span<const Batch> batches);
  /// Returns nothing if the segment's file is detached. The next call then selects another file.
  Result<std::optional<size_t>> try_write_flush(LogPosition start, std::span<const Batch> batches);
  /// Returns false unless the file is attached after the write.
  Result<bool> write_attached_file(const SegmentPool::Entry& entry, std::span<const SegmentFrame> flush,
                                   std::span<const Batch> later_batches);
  [[nodiscard]] Result<bool> has_full_size(File& file) const;
  /// Returns false if the file was deleted, replaced or shortened, so that a recovery would not read it.
  [[nodiscard]] Result<bool> is_attached(const SegmentPool::Entry& entry) const;
  /// Marks the file's segment as damaged, or has an unused file prewritten again. Requires `write_mutex_`.
  Result<void> discard_detached_file(const SegmentPool::Entry& entry);
  Result<void> begin_modification();
  Result<void> probe_disk();
  /// With its first flush, the new segment supersedes all that start at or after `start`.
  Result<Segment> create_segment(const LogPosition& start);
  [[nodiscard]] bool must_leave_current_segment() const;
  /// Returns true if a full file system leaves room for commits only after the current segment is recycled.
  [[nodiscard]] bool must_recycle_current_segment() const;
  [[nodiscard]] bool has_damaged_trimmed_segment() const;
  Result<void> save_snapshot();
  Result<void> discard_unrecovered_tail();
  /// Such a tail is kept until the first command. A snapshot would discard it.
  [[nodiscard]] bool has_unrecovered_tail() const { return tail_damage_ && !is_modified_; }

  /// Builds the index of the segment `id`, which ends at `end`, unless it has one or is gone.
  Result<void> index_segment(const SegmentId& id, const LogPosition& end);
  /// Reads whole extents of the segment that holds `request.start`.
  Result<SegmentRead> read_segment(ReadRequest request);
  Result<void> replace_segment(const DamagedRange& range, std::span<const Batch> batches);
  /// Writes `batches` as the only flush of a file that is not yet part of the log.
  Result<Segment> write_replacement(SegmentRecord record, std::span<const Batch> batches);
  /// Rewrites one segment without padding, and with as many batches of its predecessor as fit.
  Result<bool> compact_segment();
  /// Returns the longest suffix of the batches after `start` through `end` that fits in one segment.
  Result<std::vector<Batch>> read_fitting_suffix(const LogPosition& start, const LogPosition& end,
                                                 LogPosition& suffix_start);
  Result<void> install_compacted_segment(Segment compacted, const SegmentId& old_id, const LogPosition& end);
  Result<void> scrub_snapshot();
  /// Reads the batch that ended the log in the previous scrub step, which an older copy of its file lacks.
  void scrub_previous_end();
  /// After damage was found, reads the last batch of each closed segment, because older copies may have
  /// overwritten several files. Each call continues backwards from the log's end.
  void scrub_segment_ends();
  Result<void> find_deleted_files();
  [[nodiscard]] Result<bool> are_metadata_files_linked() const;
  Result<void> check_metadata_files();
  /// Checks the files that a recovery reads before the current segment. Requires `write_mutex_`.
  Result<void> check_replayed_files();
  Result<void> restore_metadata_files();

  // These require `mutex_`.
  Result<void> add_segment(Segment segment);
  /// Adds or cancels segments beyond the budget, as `reserve_` requires.
  void update_reserve();
  [[nodiscard]] uint64_t get_current_segment_space() const;
  /// Returns the space that remains if the log may have `segment_count` segments.
  [[nodiscard]] uint64_t get_space_within(uint64_t segment_count) const;
  /// Returns the space that remains within the bound on the directory's size.
  [[nodiscard]] uint64_t get_max_space() const;
  /// Returns the limit for `StorageState::excess_catch_up_bytes`, or 0 while a compaction can make room.
  [[nodiscard]] uint64_t get_max_excess_catch_up_bytes() const;
  [[nodiscard]] std::optional<ReplayGap> find_replay_gap() const;
  /// Returns the part of `reserve_` that the bound on the directory's size allows.
  [[nodiscard]] uint64_t get_reserve_bytes() const;
  [[nodiscard]] uint64_t get_max_catch_up_bytes() const;
  /// If the budget is used up, returns the index of the last segment of the shortest run whose padding takes
  /// a whole segment. That segment starts at or before `max_start_index`.
  [[nodiscard]] std::optional<size_t> select_padded_segment(BatchIndex max_start_index) const;
  Result<void> release_segments(std::span<const Segment> released);
  [[nodiscard]] const LogPosition& get_segment_end(size_t index) const;
  /// Returns the part of a segment that a repair restores. Other nodes may have recycled the trimmed part.
  [[nodiscard]] std::optional<DamagedRange> find_retained_range(size_t index) const;
  [[nodiscard]] Segment* find_segment(const SegmentId& id);

  FileSystem& files_;
  const LogId log_id_;
  const uint64_t segment_bytes_;
  const uint64_t budget_segment_count_;
  const uint64_t max_extra_segment_count_;
  SegmentPool pool_;
  std::optional<TailDamage> tail_damage_;

  /// Held during a command, and while a repair replaces a file. Guards the members below it.
  std::mutex write_mutex_;
  std::mt19937_64 random_;
  FlushWriter flush_writer_;
  SnapshotFiles snapshot_files_;
  std::optional<Snapshot> snapshot_;
  std::shared_ptr<File> probe_file_;
  std::optional<FileSystem::DirectoryStamp> checked_stamp_;  ///< Before the last `check_replayed_files`.
  uint64_t last_segment_sequence_ = 0;
  std::atomic<bool> is_modified_ = false;  ///< May be read without the mutex.
  Result<void> failure_;

  std::mutex index_mutex_;  ///< Held while a read builds the index of a segment. Precedes `mutex_`.

  /// Never held during I/O. Guards the members below it. Adding or removing a segment needs both mutexes.
  mutable std::mutex mutex_;
  std::deque<Segment> segments_;
  LogPosition trimmed_;
  LogPosition end_;
  BatchIndex replay_start_index_;  ///< A recovery from the newest snapshot replays the batches after it.
  LogPosition acknowledged_end_;   ///< The end of the last flush that followed no `ReplayGap`.
  std::shared_ptr<File> identity_file_;
  uint64_t flush_count_ = 0;
  SpaceReserve reserve_;
  bool lacks_snapshot_space_ = false;

  bool has_new_damage_ = false;  ///< Since `scrub_segment_ends` last started at the log's end.

  BatchIndex unchecked_end_index_;  ///< `scrub_segment_ends` has yet to read the ends up to this batch.
  BatchIndex scrub_index_;
  BatchIndex scrub_end_index_;     ///< The log's end when the current scrub cycle started.
  BatchIndex previous_end_index_;  ///< The log's end in the previous scrub step.
  std::vector<Batch> repair_batches_;
};

}  // namespace rwal
