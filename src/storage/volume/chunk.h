#pragma once

#include "storage/volume/table.h"

// A run is a header and consecutive batches, padded with zeros to a block boundary. One flush writes it.

namespace rwal {

inline constexpr uint64_t kRunHeaderBytes = 12;

constexpr uint64_t get_run_bytes(uint64_t payload_bytes) {
  return round_up_to_block(kRunHeaderBytes + payload_bytes);
}

/// What the header of a run is valid for, besides its offset.
struct ChunkKey {
  uint64_t nonce = 0;
  StoreNumber store = 0;
  uint64_t flush_number = 0;
};

/// The next run starts `run_bytes` after the stream `offset`.
std::string encode_run_header(const ChunkKey& key, uint64_t offset, uint64_t payload_bytes,
                              uint64_t run_bytes);

/// A chunk as the table describes it.
struct ChunkBounds {
  ChunkKey key;
  uint64_t offset = 0;
  uint64_t byte_count = 0;
  DamagedRange range;  ///< Its retained batches.
};

ChunkBounds get_chunk_bounds(const VolumeLayout& layout, StoreNumber number, const StoreState& store,
                             size_t index);

/// Appends the retained batches in `bytes`, the content of `chunk`, to `batches`. They refer to `bytes`.
/// After kCorruption, the batches before the damage have been appended.
Result<void> parse_chunk(const ChunkBounds& chunk, const SharedBytes& bytes, std::vector<Batch>& batches);

}  // namespace rwal
