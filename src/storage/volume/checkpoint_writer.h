#pragma once

#include <array>

#include "storage/volume/extent_allocator.h"
#include "storage/volume/table.h"

namespace rwal {

using Superblocks = std::array<std::optional<Superblock>, 2>;

/// Makes a copy of the table the start of a recovery, in steps that are parts of flushes: the table, then one
/// superblock, then the other. Each step starts after the previous one is durable.
class CheckpointWriter {
 public:
  CheckpointWriter(const VolumeLayout& layout, Superblocks stored, ExtentAllocator& allocator)
      : layout_(layout), allocator_(allocator), stored_(std::move(stored)) {}

  /// `table` is the state before the flush at `position`. Replaces a checkpoint in progress. Returns false if
  /// too few extents are free.
  bool start_checkpoint(const VolumeTable& table, const JournalPosition& position);
  /// Returns where the journal starts after the checkpoint in progress, or null if there is none. The batches
  /// that are only in earlier entries need their write-back.
  [[nodiscard]] const JournalPosition* find_journal_start() const {
    return next_ ? &next_->journal_start : nullptr;
  }

  /// Returns the size of both copies of the table, or 0 once they are durable.
  [[nodiscard]] uint64_t get_table_bytes() const { return get_mirrored_bytes(table_.size()); }
  /// Writes up to `max_bytes` of the table. `is_table_written` counts them after `complete_flush`.
  void write_table_part(uint64_t max_bytes, WriteSet& writes);
  [[nodiscard]] bool is_table_written() const { return next_ && table_.empty(); }
  /// Requires `is_table_written`, and that all write-backs are in the flushes through `durable_flush_number`.
  void write_next_superblock(uint64_t durable_flush_number, WriteSet& writes);
  /// Call when the writes have returned; those of the next step must wait for their sync. Appends the extents
  /// of replaced tables to `released`, and releases the journal when the checkpoint is complete.
  void complete_flush(Journal& journal, std::vector<ExtentNumber>& released);

 private:
  [[nodiscard]] uint64_t get_checkpoint_number(size_t index) const {
    return stored_[index] ? stored_[index]->checkpoint_number : 0;
  }

  const VolumeLayout& layout_;
  ExtentAllocator& allocator_;
  Superblocks stored_;
  std::optional<Superblock> next_;
  std::string table_;  ///< Until both copies are durable.
  uint64_t written_bytes_ = 0;
  std::optional<size_t> written_index_;          ///< Of the superblock in the current flush.
  std::vector<ExtentNumber> abandoned_extents_;  ///< Of a checkpoint that no superblock names.
};

}  // namespace rwal
