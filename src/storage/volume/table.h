#pragma once

#include "storage/volume/records.h"

namespace rwal {

/// Consecutive runs of a store: the unit of reading, of damage and of repair. It ends where the next one
/// starts.
struct StreamChunk {
  LogPosition start;
  uint64_t offset = 0;  ///< In the store's stream.
  uint64_t flush_number =
      0;  ///< Of its first run. Runs of an earlier chunk at the same place do not validate.
};

/// The log of one replica. Its batches are a stream of runs, which is laid over a list of extents.
struct StoreState {
  StoreDescription description;
  std::vector<ExtentNumber> extents;
  uint64_t first_offset = 0;  ///< The stream offset of the first extent.
  uint64_t end_offset = 0;    ///< The next run goes here.
  std::vector<StreamChunk> chunks;
  bool is_last_chunk_truncated = false;  ///< Its last batches are not part of the log, so it takes no run.
  LogPosition written_end;               ///< Of the batches in the extents.
  std::optional<StoredBlobSnapshot> snapshot;
  std::optional<TailDamage> tail_damage;  ///< Until the next batch.

  // A checkpoint omits the remaining members.

  LogPosition end;
  std::vector<Batch> journaled_batches;  ///< After `written_end`. The extents always have room for them.
  uint64_t journaled_bytes = 0;
  uint64_t journaled_flush_number = 0;  ///< Of the first of them.
  uint64_t version = 0;  ///< Increases when chunks are removed or overwritten, or the snapshot changes.

  /// Applies a `JournalBatch`.
  void append_journaled_batch(Batch batch, uint64_t flush_number);

  [[nodiscard]] LogPosition get_trimmed() const { return snapshot ? snapshot->trimmed : LogPosition{}; }
  [[nodiscard]] LogPosition get_applied() const { return snapshot ? snapshot->applied : LogPosition{}; }
  [[nodiscard]] const LogPosition& get_chunk_end(size_t index) const {
    return index + 1 < chunks.size() ? chunks[index + 1].start : written_end;
  }
  [[nodiscard]] uint64_t get_chunk_end_offset(size_t index) const {
    return index + 1 < chunks.size() ? chunks[index + 1].offset : end_offset;
  }
  /// Returns the index of the chunk that holds `start`, which must be retained and written.
  [[nodiscard]] size_t find_chunk(ReadStart start) const;
  /// Returns the stream offset of the oldest retained chunk.
  [[nodiscard]] uint64_t get_start_offset() const {
    return chunks.empty() ? end_offset : chunks.front().offset;
  }
  [[nodiscard]] uint64_t get_used_bytes() const { return end_offset - get_start_offset() + journaled_bytes; }
  /// Returns the room after `end_offset` in the store's extents.
  [[nodiscard]] uint64_t get_unwritten_bytes(const VolumeLayout& layout) const {
    return first_offset + extents.size() * layout.extent_bytes - end_offset;
  }
  [[nodiscard]] std::vector<FileRange> map_range(const VolumeLayout& layout, uint64_t offset,
                                                 uint64_t size) const {
    return layout.map_range(extents, offset - first_offset, size);
  }
};

/// The allocation table: all metadata of a volume. A flush and a recovery change it by the same records.
struct VolumeTable {
  std::map<StoreNumber, StoreState> stores;
  StoreNumber last_store_number = 0;
  VolumeProperties properties;

  /// Appends the extents that the record releases to `released`.
  void apply_record(const VolumeLayout& layout, const VolumeRecord& record, uint64_t flush_number,
                    std::vector<ExtentNumber>& released);
  /// Frees the memory of the stores that have become quiet.
  void shrink_buffers();
  /// Returns an upper bound on the size of `encode_table`.
  [[nodiscard]] uint64_t estimate_encoded_bytes() const;
};

std::string encode_table(const VolumeTable& table);
Result<VolumeTable> decode_table(SharedBytes bytes);
Result<std::vector<VolumeRecord>> decode_records(SharedBytes payload);

}  // namespace rwal
