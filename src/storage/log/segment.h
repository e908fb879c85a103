#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "format/storage_messages.h"
#include "storage/log/frame.h"

namespace rwal {

/// The frame at `file_offset` continues the log from `start`. Its batches, and those of later frames, are
/// part of the log only up to the `start` of the next entry.
struct IndexEntry {
  uint64_t file_offset = 0;
  LogPosition start;
  bool starts_flush = true;  ///< Reads can start at any frame, but a scan only at the first of a flush.
};

/// What a snapshot records about a segment.
struct SegmentRecord {
  uint64_t file_number = 0;
  SegmentId id;
  LogPosition start;              ///< The segment ends where the next one starts.
  std::vector<IndexEntry> index;  ///< Empty until the segment has been written or scanned.
};

struct Segment : SegmentRecord {
  std::shared_ptr<File> file;  ///< Null if the file is lost.
  /// All frames are before this offset. The next flush of the current segment goes here.
  uint64_t end_offset = 0;
  bool is_damaged = false;
  /// The segment's successor was lost or torn. It takes no flush, because `end_offset` may be unknown.
  bool is_sealed = false;
  bool is_detached = false;  ///< `file` was deleted, replaced or shortened, so a recovery would not read it.
  bool is_compact = false;   ///< The last batch of its predecessor does not fit in it.

  /// Adds `flush`, which followed the log's end `previous_end`, to the index.
  void index_flush(std::span<const SegmentFrame> flush, const LogPosition& previous_end);
  /// Removes the index entries that start after `end`.
  void truncate_index(const LogPosition& end);
};

/// A part of a segment that can be read and verified by itself.
struct Extent {
  std::shared_ptr<File> file;
  SegmentId segment;
  IndexEntry first;
  IndexEntry next;
  // Frames of truncated batches can precede and follow the extent's own. A scan must be able to pass them.
  uint64_t scan_start_offset = 0;
  uint64_t scan_end_offset = 0;
};

/// Returns the extent that holds `request.start`, and those after it that are within the request's limits.
/// `segment` must be indexed, hold that start and end at `end`.
std::vector<Extent> find_extents(const Segment& segment, const LogPosition& end, const ReadRequest& request);
/// Returns the size of the blocks from the start of `first` to the end of `last`.
uint64_t get_file_bytes(const Extent& first, const Extent& last);
/// Reads adjacent extents into one buffer. Fails unless the batches form the checksum chain from each
/// extent's start to its end, and the adjacent truncated frames are intact.
Result<std::vector<Batch>> read_extents(std::span<const Extent> extents, uint64_t max_io_bytes);

enum class ScanDepth : uint8_t {
  kBatches,  ///< Verifies all of the segment.
  kHeaders,  ///< Leaves the batches to the reads.
};

/// Scans `segment`, which is not the current one and ends at `end`, and sets its index.
Result<void> build_index(Segment& segment, const LogPosition& end, uint64_t segment_bytes,
                         ScanDepth depth = ScanDepth::kBatches);

std::string format_segment_name(uint64_t file_number);
std::optional<uint64_t> parse_segment_name(std::string_view name);

}  // namespace rwal
