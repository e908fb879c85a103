#pragma once

#include <optional>
#include <span>
#include <vector>

#include "format/batch.h"
#include "format/schema.h"
#include "platform/file_system.h"

// A segment file is a sequence of flushes. A flush is one or more frames, padded with zeros to a block
// boundary. A frame is a header and consecutive batches.

namespace rwal {

/// The version of the frames, the identity and the snapshot files that this release writes. It reads all
/// earlier ones. The log's `format_version` governs what batches and snapshot states hold.
inline constexpr uint32_t kStorageFormatVersion = 2;
/// A frame, and the distance between index entries, is about this large.
inline constexpr uint64_t kExtentBytes = 256 * kKiB;
inline constexpr uint64_t kFrameHeaderSize = 81;

/// One use of a segment file.
struct SegmentId {
  uint64_t sequence = 0;  ///< Increases with each segment that the node starts.
  uint64_t nonce = 0;     ///< Random, so that neither stale bytes nor a payload can pass as a frame.

  friend bool operator==(const SegmentId&, const SegmentId&) = default;
};

RWAL_DEFINE_LAYOUT(SegmentId, sequence, nonce);

/// Stored after its CRC32C. Every version has this layout, so that any release can recognize a frame.
struct FrameHeader {
  uint32_t version = kStorageFormatVersion;
  SegmentId segment;
  uint64_t file_offset = 0;
  uint64_t flush_offset = 0;  ///< Of the flush's first frame, which proves all earlier flushes durable.
  /// The batches continue the log from here. A position before the log's end truncates the log.
  LogPosition start;
  uint32_t payload_bytes = 0;
  bool ends_flush = false;

  [[nodiscard]] uint64_t get_next_offset() const;
  /// Returns the `LogPosition::offset` after the frame's batches.
  [[nodiscard]] uint64_t get_end_log_offset() const { return start.offset + payload_bytes; }
};

struct SegmentFrame {
  FrameHeader header;
  std::vector<Batch> batches;

  [[nodiscard]] LogPosition get_end() const {
    return batches.empty() ? header.start : batches.back().get_end();
  }
};

/// Divides a prefix of `batches` into the frames of one flush of at most `max_bytes` at `file_offset`.
/// There is always a frame, but it is empty if the first batch does not fit.
std::vector<SegmentFrame> plan_flush(const SegmentId& segment, uint64_t file_offset, uint64_t max_bytes,
                                     const LogPosition& start, std::span<const Batch> batches);
uint64_t get_flush_size(std::span<const SegmentFrame> flush);

/// The bytes of a flush, which refer to its batches.
class EncodedFlush {
 public:
  explicit EncodedFlush(std::span<const SegmentFrame> flush);

  /// Takes file offsets. The result refers to this object.
  [[nodiscard]] FileWrite select_range(uint64_t start_offset, uint64_t end_offset) const;

 private:
  std::span<const SegmentFrame> flush_;
  std::vector<std::string> headers_;
};

/// Durably writes the `size` bytes of `flush` that start `offset` bytes into it.
Result<void> write_flush_part(File& file, std::span<const SegmentFrame> flush, uint64_t offset,
                              uint64_t size);

/// Such data is intact, so it must be neither repaired nor overwritten.
template <typename Value>
bool is_unsupported(const Result<Value>& result) {
  return !result && result.error().code == ErrorCode::kUnsupportedVersion;
}

/// Fails with kUnsupportedVersion unless this release reads `version`.
Result<void> check_storage_version(uint32_t version);

/// Returns the header at the start of `bytes`, of any version, if it is intact and belongs at `file_offset`.
std::optional<FrameHeader> parse_frame_header(std::string_view bytes, uint64_t file_offset);

/// Verifies the frame at the start of `bytes`, which were read at `file_offset` of `segment`.
Result<SegmentFrame> parse_frame(const SharedBytes& bytes, const SegmentId& segment, uint64_t file_offset);

/// Reads the flushes of a segment in file order, with read-ahead.
class FlushScanner {
 public:
  /// `file` is null if the segment's file is lost.
  FlushScanner(File* file, const SegmentId& segment, uint64_t segment_bytes)
      : file_(file), segment_(segment), segment_bytes_(segment_bytes) {}

  /// Fails with kCorruption unless a whole, valid flush starts at `flush_offset`, and with
  /// kUnsupportedVersion if it has valid checksums and unknown content.
  Result<std::vector<SegmentFrame>> read_flush(uint64_t flush_offset);
  /// Like `read_flush`, but skips the payloads, so the frames have no batches.
  Result<std::vector<SegmentFrame>> read_flush_headers(uint64_t flush_offset);
  Result<bool> has_flush_header(uint64_t flush_offset);

 private:
  Result<SharedBytes> read_bytes(uint64_t offset, uint64_t size, uint64_t min_read_bytes = 8 * kExtentBytes);

  File* file_;
  SegmentId segment_;
  uint64_t segment_bytes_;
  SharedBytes buffer_;
  uint64_t buffer_offset_ = 0;
  uint64_t small_frame_bytes_ = 0;  ///< That `read_flush_headers` has passed since the last large frame.
};

}  // namespace rwal
