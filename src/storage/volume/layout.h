#pragma once

#include <optional>

#include "format/schema.h"
#include "storage/journal/journal.h"

// The volume is two superblocks, the journal, and extents of one size. See docs/disk-format.md.

namespace rwal {

inline constexpr uint32_t kVolumeFormatVersion = 1;
inline constexpr uint64_t kSuperblockBytes = 64 * kKiB;

using ExtentNumber = uint32_t;

/// Fixed when the volume is created.
struct VolumeLayout {
  uint64_t nonce = 0;
  uint64_t extent_bytes = 0;
  uint64_t journal_bytes = 0;

  [[nodiscard]] JournalLayout get_journal() const { return {nonce, 2 * kSuperblockBytes, journal_bytes}; }
  [[nodiscard]] uint64_t get_extent_offset(uint64_t number) const {
    return 2 * kSuperblockBytes + journal_bytes + number * extent_bytes;
  }
  /// Returns how many extents a file of `file_bytes` has.
  [[nodiscard]] uint64_t get_extent_count(uint64_t file_bytes) const {
    return subtract_saturating(file_bytes, get_extent_offset(0)) / extent_bytes;
  }
  /// Returns how many extents hold `byte_count`.
  [[nodiscard]] uint64_t count_extents(uint64_t byte_count) const {
    return (byte_count + extent_bytes - 1) / extent_bytes;
  }
  /// A store's batches are written back when they have this size.
  [[nodiscard]] uint64_t get_write_back_bytes() const { return std::min(extent_bytes, 64 * kKiB); }
  /// A chunk is closed when it has this size.
  [[nodiscard]] uint64_t get_chunk_bytes() const { return 2 * extent_bytes; }
  /// Returns the parts of the file that hold `size` bytes at `offset` in the concatenation of `extents`.
  [[nodiscard]] std::vector<FileRange> map_range(std::span<const ExtentNumber> extents, uint64_t offset,
                                                 uint64_t size) const;
};

/// Metadata in extents of its own: two copies, each padded to a block boundary.
struct MirroredBlob {
  std::vector<ExtentNumber> extents;
  uint64_t byte_count = 0;
  uint32_t checksum = 0;
};
RWAL_DEFINE_LAYOUT(MirroredBlob, extents, byte_count, checksum);

/// Returns the space that a `MirroredBlob` of `byte_count` takes.
constexpr uint64_t get_mirrored_bytes(uint64_t byte_count) { return 2 * round_up_to_block(byte_count); }

/// Adds the `size` bytes at `offset` of the two copies of `bytes` to `writes`. Both are whole blocks.
void write_blob_part(const VolumeLayout& layout, const MirroredBlob& blob, std::string_view bytes,
                     uint64_t offset, uint64_t size, WriteSet& writes);

struct BlobContent {
  SharedBytes bytes;
  bool has_damaged_copy = false;
};

/// Fails with kCorruption if both copies have a wrong checksum.
Result<BlobContent> read_blob(File& file, const VolumeLayout& layout, const MirroredBlob& blob);

/// Names the checkpoint from which a recovery starts.
struct Superblock {
  VolumeLayout layout;
  uint64_t checkpoint_number = 0;
  MirroredBlob table;
  JournalPosition journal_start;      ///< The table is the state before this flush.
  uint64_t durable_flush_number = 0;  ///< The journal is damaged if it ends before this flush.
};

/// Returns nothing if copy `index` is damaged or torn.
Result<std::optional<Superblock>> read_superblock(File& file, size_t index);
void write_superblock(const Superblock& superblock, size_t index, WriteSet& writes);

}  // namespace rwal
