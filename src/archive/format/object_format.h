#pragma once

#include <span>
#include <string>
#include <vector>

#include "archive/format/digest.h"
#include "archive/format/envelope.h"
#include "format/storage_messages.h"

// A data object is a header followed by chunks. A chunk is consecutive batches, exactly as the log holds
// them, and is the unit of compression and download. See docs/archive-format.md.

namespace rwal {

/// An object of the full size has this many chunks.
inline constexpr uint64_t kChunksPerObject = 8;
/// Bounds the memory that a header can request.
inline constexpr uint64_t kMaxChunkBytes = 8 * kMiB;

enum class Compression : uint8_t { kNone = 0, kZstd = 1 };

struct ChunkDescriptor {
  ChainPoint end;
  uint64_t stored_bytes = 0;
  uint32_t stored_checksum = 0;  ///< CRC32C.
  Compression compression = Compression::kNone;
};

/// The end of an earlier object of the same chain.
struct ObjectLink {
  uint64_t object_number = 0;  ///< 0 for the point before the first object.
  ChainPoint end;
};

/// Format 1 has only `log_id` and the positions.
struct ObjectHeader {
  LogId log_id;
  ChainPoint start;
  std::vector<ChunkDescriptor> chunks;  ///< Never empty.
  /// A skip list, in ascending order. The last link names the preceding object, which ends before `start` if
  /// the object follows a gap.
  std::vector<ObjectLink> links;
  ArchiveExtent extent;
  std::vector<TimeRunStart> time_runs;  ///< The latest runs of the log. They can start after the object.
  /// After a gap: the time of its last batch, if the log has recorded it.
  std::optional<Duration> gap_unix_time;
  uint32_t version = kArchiveFormatVersion;
  size_t encoded_bytes = 0;

  [[nodiscard]] const ChainPoint& get_end() const { return chunks.back().end; }
  [[nodiscard]] const ChainPoint& get_previous() const { return links.empty() ? start : links.back().end; }
  [[nodiscard]] const ChainPoint& get_chunk_start(size_t chunk_index) const {
    return chunk_index == 0 ? start : chunks.at(chunk_index - 1).end;
  }
  [[nodiscard]] uint64_t get_chunk_offset(size_t chunk_index) const;
  /// Returns the index of the first chunk that ends at or after `target`.
  [[nodiscard]] size_t find_chunk(const ReadStart& target) const;
};

using Chunk = std::vector<HashedBatch>;
/// The bytes of a chunk.
using ChunkParts = std::vector<SharedBytes>;

/// Turns the links of the object that ends at `end` into those of its successor.
void advance_links(std::vector<ObjectLink>& links, const ChainPoint& end);

std::string encode_object_header(const ObjectHeader& header);
Result<ObjectHeader> decode_object_header(std::string_view bytes);

/// Replaces the batches in `chunks` by their stored form. Sets the members of `header.chunks` other than
/// `end`.
void encode_chunks(ObjectHeader& header, std::span<ChunkParts> chunks);
/// Like `encode_chunks`, but returns the whole object in one buffer.
std::string encode_object(ObjectHeader& header, std::span<const Batch> batches);
/// Verifies every checksum and the digest of the stored `bytes` of one chunk.
Result<Chunk> decode_chunk(const ObjectHeader& header, size_t chunk_index, std::string bytes);

}  // namespace rwal
