#pragma once

#include <boost/container/deque.hpp>
#include <optional>
#include <span>

#include "replica/log/command_queue.h"
#include "replica/log/environment.h"
#include "replica/log/log_state.h"
#include "replica/log/memory_budget.h"

namespace rwal {

/// A log with more is busy, so its state is in the CPU cache.
inline constexpr uint64_t kMaxPreloadedBatchCount = 8;

/// This node's log: its end, its durable and committed prefixes, and a cache of its latest batches.
/// The cache always holds every batch that is not both committed and durable.
class LocalLog final : public RecoveryHandler, private MemoryBudget::Cache {
 public:
  LocalLog(const ReplicaOptions& options, ReplicaObserver& observer, CommandQueue& disk)
      : options_(options), observer_(observer), disk_(disk) {}
  ~LocalLog() override;

  Result<void> restore_snapshot(const Snapshot& snapshot) override;
  void replay_batch(const Batch& batch) override;
  void finish_recovery(const StorageState& storage, std::optional<TailDamage> tail_damage);

  /// `batch` must be the successor of the log's end.
  void append_batch(Batch batch);
  /// Marks the log as committed through `batch_index`, or through its end if that is lower.
  void commit_through(BatchIndex batch_index);
  /// Truncates the log to the prefix that it shares with the log that `history` describes. Fails, and
  /// changes nothing, if that would remove a committed batch.
  Result<void> truncate_to_match(std::span<const EpochBoundary> history);
  /// Adopts a committed state of a log of which this log is a prefix.
  void install_state(LogState state);
  void handle_storage_progress(uint64_t command_count, StorageState storage);
  void handle_durable_progress(uint64_t command_count, const DurableProgress& progress);
  /// Call when the log again holds every committed batch.
  void clear_tail_damage() { tail_damage_.reset(); }

  /// Call when something outside this object may have changed the results of `Retention`.
  void advance_revision() { ++revision_; }
  /// Changes with everything but commits and `handle_durable_progress`. Until then, no space is released.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

  /// The other preloads follow this one.
  void preload_positions() const { Preloader::load_prefix(*this, state_.end); }
  void preload_durable_progress() const {
    Preloader::load_objects(storage_.durable_end, storage_.flush_count);
  }
  /// Loads what the admission of commits reads.
  void preload_space() const {
    Preloader::load_members(storage_.segment_bytes, storage_.unprepared_bytes);
    Preloader::load_objects(storage_.is_shared);
  }
  void preload_append(Preloader& preloader) const;
  /// Loads what `commit_through(batch_index)` uses.
  void preload_commit(Preloader& preloader, BatchIndex batch_index) const;
  /// Loads the batches after `index` that are in the cache, or the first few of them.
  void preload_batches(Preloader& preloader, BatchIndex index) const;

  [[nodiscard]] bool has_repaired_tail() const { return was_tail_damaged_ && !tail_damage_; }
  [[nodiscard]] const LogPosition& get_end() const { return end_; }
  [[nodiscard]] const LogPosition& get_durable_end() const { return durable_end_; }
  /// The state can be ahead of the log's end while the node catches up.
  [[nodiscard]] const LogState& get_state() const { return state_; }
  [[nodiscard]] const LogPosition& get_committed_end() const { return select_earlier(state_.end, end_); }
  [[nodiscard]] uint64_t get_uncommitted_bytes() const { return end_.offset - get_committed_end().offset; }
  [[nodiscard]] const StorageState& get_storage() const { return storage_; }
  /// Also checks the epoch, so `position` may come from a node whose log has diverged.
  [[nodiscard]] bool is_committed(const LogPosition& position) const;
  [[nodiscard]] LogReport get_report() const;
  /// Returns the state after all batches, committed or not.
  [[nodiscard]] LogState compute_tail_state() const;
  /// Returns true if a batch that recovery found, and that is not known to be committed yet, removes `node`.
  /// The last batch of a log is in that state after each restart, although it may have been confirmed.
  [[nodiscard]] bool is_removal_pending(const std::string& node) const;
  /// Returns the nodes whose removal is committed or pending, in ascending order.
  [[nodiscard]] std::vector<std::string> list_excluded_nodes() const;
  [[nodiscard]] std::vector<EpochBoundary> list_epoch_boundaries() const;

  /// Returns null unless the batch is in the cache.
  [[nodiscard]] const Batch* find_cached_batch(ReadStart start) const;

  [[nodiscard]] uint64_t get_truncation_count() const { return truncation_count_; }
  [[nodiscard]] uint64_t get_reseed_count() const { return reseed_count_; }

 private:
  struct CachedBatch {
    CachedBatch(const Batch& value, uint64_t cache_position,
                uint64_t first_generation)  // NOLINT(*-pass-by-value)
        : batch(value), position(cache_position), generation(first_generation) {}

    Batch batch;
    uint64_t position;    ///< See `MemoryBudget::allocate_cache_position`.
    uint64_t generation;  ///< Of its first entry, for `preload_commit`.
  };

  void cache_batch(const Batch& batch);
  void apply_through(BatchIndex batch_index);
  void evict_excess_batches();
  void evict_expired_batches() override;
  [[nodiscard]] bool can_evict_batch() const;
  void evict_batch();
  void reset_cache(const LogPosition& end);
  /// Call when `storage_` has changed.
  void update_segment_ends();
  void save_snapshot_if_due();
  [[nodiscard]] const Batch& get_cached_batch(BatchIndex index) const { return get_cache_entry(index).batch; }
  [[nodiscard]] const CachedBatch& get_cache_entry(BatchIndex index) const {
    // Counting from the end rarely reads the deque's table of blocks.
    return *(cache_.end() - static_cast<ptrdiff_t>(end_.batch_index - index + 1));
  }

  const ReplicaOptions& options_;
  ReplicaObserver& observer_;
  CommandQueue& disk_;
  MemoryBudget* budget_ = nullptr;  ///< Null during recovery, which can run on another thread.
  LogPosition end_;
  LogPosition durable_end_;
  uint64_t revision_ = 1;
  boost::container::deque<CachedBatch, void,
                          boost::container::deque_options_t<boost::container::block_size<8>>>
      cache_;
  LogPosition cache_start_;  ///< The cache holds the batches after this position.
  uint64_t cache_bytes_ = 0;

  BatchIndex snapshot_applied_index_;
  uint64_t snapshot_revision_ = 0;  ///< At this `revision_`, only `snapshot_due_index_` calls for a snapshot.
  BatchIndex snapshot_due_index_;   ///< A snapshot is outdated once the log is committed through here.
  /// Until this many more commands complete, the store's durable end may include truncated batches.
  uint64_t commands_until_truncated_ = 0;
  LogState state_;
  StorageState storage_;

  // The commit path does not use the remaining members.
  BatchIndex snapshot_trimmed_index_;
  bool is_snapshot_damaged_ = false;  ///< And no later one was submitted.
  BatchIndex closed_gap_index_;       ///< The last `ReplayGap::end_index` for which a snapshot was submitted.
  std::optional<TailDamage> tail_damage_;
  bool was_tail_damaged_ = false;
  BatchIndex recovered_end_index_;               ///< The last batch that recovery found and that remains.
  std::vector<std::string> recovered_removals_;  ///< The removed nodes as of that batch.
  uint64_t truncation_count_ = 0;
  uint64_t reseed_count_ = 0;
};

}  // namespace rwal
