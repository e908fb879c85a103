#pragma once

#include <list>

#include "storage/volume/flush_shares.h"
#include "storage/volume/space_manager.h"

namespace rwal {

/// Identifies one use of a store. Never reused while the volume is open.
using StoreHandle = uint64_t;

/// The batches that will replace a damaged chunk.
struct ChunkRepair {
  DamagedRange range;
  std::vector<Batch> batches;
  /// Set when `batches` is complete. The chunk may be overwritten after this flush, because the flush before
  /// it may have written to the chunk.
  std::optional<uint64_t> preceding_flush_number;
};

/// Returns false if `command` and those before it may wait for the commands of other stores.
inline bool is_urgent_command(const StorageCommand& command) {
  const auto* append = std::get_if<AppendBatch>(&command);
  return append != nullptr ? !append->is_background : !std::holds_alternative<SaveSnapshot>(command);
}

/// What a volume holds in memory for a store that a replica has open.
struct StoreSession {
  StoreSession(StoreHandle handle, StoreNumber number, StoreState& store, uint64_t log_budget)
      : handle(handle), number(number), store(store), account{log_budget} {}

  /// Returns the end of the log as the replica knows it.
  [[nodiscard]] const LogPosition& get_end() const {
    return unrecovered_tail ? unrecovered_tail->end : store.end;
  }
  [[nodiscard]] bool is_last_chunk_damaged() const {
    return !damaged_offsets.empty() && damaged_offsets.contains(store.chunks.back().offset);
  }
  /// Returns the index of the damaged chunk whose retained part is `range`.
  [[nodiscard]] std::optional<size_t> find_damaged_chunk(const DamagedRange& range) const;
  /// Call after records have changed the store.
  void handle_store_change();
  /// Sets the fields of `state` that do not describe space.
  void describe_log(const VolumeLayout& layout, StorageState& state);
  /// Call with each whole `state` that is reported. With `has_base_grant`, its writable space omits the rest
  /// of the store's last extent, so appends do not reduce it.
  void record_report(const StorageState& state, bool has_base_grant, uint64_t store_count);
  /// Returns nothing if the last whole state is outdated. Otherwise the result counts as reported.
  std::optional<DurableProgress> take_durable_progress();

  // Each turn uses the members through `repair`.
  const StoreHandle handle;
  const StoreNumber number;
  StoreState& store;
  SpaceAccount account;

  std::list<StorageCommand> commands;
  uint64_t pending_bytes = 0;         ///< Of the batches in `commands`.
  uint64_t pending_edit_count = 0;    ///< Truncations and snapshots in `commands`.
  uint64_t pending_urgent_count = 0;  ///< See `is_urgent_command`.
  ShareBucket bucket;
  uint64_t turn_flush_number = 0;     ///< The last flush in which the store had its turn.
  uint64_t written_flush_number = 0;  ///< The last such flush that the store includes,
  LogPosition previous_end;           ///< and `get_end` before it.
  uint64_t flush_count = 0;
  uint64_t completed_count = 0;  ///< Since the last report.
  bool is_started = false;
  bool is_queued = false;
  bool is_report_due = false;
  bool needs_whole_report = true;
  bool is_snapshot_damaged = false;

  /// The last whole state holds while the store has this grant and these chunks, and is within this offset.
  uint64_t reported_granted_count = 0;
  size_t reported_chunk_count = 0;
  uint64_t max_reported_offset = 0;
  LogPosition acknowledged_end;  ///< The last reported end that followed no `ReplayGap`.

  /// The part of the log that the replica could not replay. It is kept until the first change.
  std::optional<DiscardTail> unrecovered_tail;
  std::set<uint64_t> damaged_offsets;  ///< Of chunks.
  std::unique_ptr<ChunkRepair> repair;

  std::optional<Result<void>> repair_result;  ///< For the next report.
  StorageState reported_space;

 private:
  [[nodiscard]] size_t find_chunk_at(uint64_t offset) const;
  [[nodiscard]] DamagedRange get_retained_range(size_t index) const;
  [[nodiscard]] std::optional<BatchIndex> find_gap_end() const;
  void update_segment_ends(const VolumeLayout& layout);

  uint64_t segment_bytes_ = 0;
  std::vector<LogPosition> segment_ends_;
  uint64_t segment_version_ = 0;    ///< `segment_ends_` covers the chunks of this version of the store,
  size_t segment_chunk_count_ = 0;  ///< through this many.
};

}  // namespace rwal
