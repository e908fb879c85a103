#pragma once

#include "storage/volume/volume.h"

namespace rwal {

/// Selects the content of one flush, and updates the volume when that is written. Both require the volume's
/// mutex.
///
/// Each store has at most one *turn* in a flush, which is planned against its state after the previous one.
class Volume::FlushPlanner {
 public:
  FlushPlanner(Volume& volume, const FlushLimits& limits);

  /// Returns false if there is nothing to write.
  bool plan_flush();
  /// Returns the writes that precede the journal entry. No recovery reads their blocks without that entry.
  std::span<const FileWrite> take_early_writes() {
    return get_writes().get_writes().first(taken_write_count_ = early_write_count_);
  }
  [[nodiscard]] std::span<const FileWrite> get_remaining_writes() {
    return get_writes().get_writes().subspan(taken_write_count_);
  }
  /// Sets the counts of `result`.
  void complete_flush(FlushResult& result);

 private:
  /// A prefix of a store's commands: a truncation, a reseed, or batches and at most one snapshot.
  struct Turn {
    StoreSession* session = nullptr;
    size_t command_count = 0;
    uint64_t batch_bytes = 0;
    uint64_t urgent_count = 0;
    bool has_commits = false;
    const Snapshot* snapshot = nullptr;
    const TruncateLog* truncation = nullptr;
    bool discards_tail = false;
  };

  [[nodiscard]] const WriteSet& get_writes() { return builder_.get_writes(); }
  void start_checkpoint_if_due();
  void add_pending_changes();
  void start_deferral_budget();
  void add_turns();
  void add_large_turns(std::vector<StoreSession*>& sessions, uint64_t reserved_bytes);
  void add_background_turns(std::span<StoreSession* const> sessions);
  /// Takes batches up to `max_bytes`, but at least one.
  void add_turn(StoreSession& session, uint64_t max_bytes);
  /// Returns false if the batches go to the journal.
  bool select_direct_write(const StoreState& store, uint64_t batch_bytes);
  /// Also sets `batches_`.
  Turn select_commands(StoreSession& session, uint64_t max_bytes);
  /// The same turn takes `snapshot_count` extents for a snapshot.
  [[nodiscard]] bool has_space_for(const StoreSession& session, uint64_t batch_bytes,
                                   uint64_t snapshot_count) const;
  /// Returns how many more extents `store` needs for `batch_bytes`.
  [[nodiscard]] uint64_t count_missing_extents(const StoreState& store, uint64_t batch_bytes) const;
  void add_extents(StoreSession& session, uint64_t count);
  void add_snapshot(StoreNumber number, const Snapshot& snapshot);
  void add_write_backs();
  /// Returns true if the checkpoint in progress waits for a write-back of `store`.
  [[nodiscard]] bool holds_journal(const StoreState& store) const;
  void charge_write_back(const StoreState& store);
  void add_repairs();
  void complete_turn(const Turn& turn);

  Volume& volume_;
  const VolumeLayout& layout_;
  const uint64_t flush_number_;
  const uint64_t max_bytes_;
  const uint64_t growth_bytes_;  ///< Prewrites that this flush syncs.
  const uint64_t max_record_bytes_;
  FlushBuilder builder_;
  DeferralBudget& deferral_budget_;
  uint64_t charged_write_back_bytes_ = 0;
  bool has_work_ = false;
  size_t change_count_ = 0;
  size_t early_write_count_ = 0;
  size_t taken_write_count_ = 0;
  std::vector<Turn> turns_;
  std::vector<Batch*> batches_;
  std::vector<std::pair<StoreSession*, uint64_t>> repaired_chunks_;  ///< With their offsets.
};

}  // namespace rwal
