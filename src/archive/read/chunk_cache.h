#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "archive/read/chunk_scanner.h"

namespace rwal {

/// The recent chunks of one branch, and the downloads ahead of those who read it in order. Thread-safe.
class ChunkCache {
 public:
  using ChunkPointer = std::shared_ptr<const Chunk>;

  /// Reads ahead for at most `max_scan_count` readers. 0 starts no thread.
  ChunkCache(uint64_t max_bytes, size_t max_scan_count)
      : max_bytes_(max_bytes), max_scan_count_(max_scan_count) {}

  /// Returns the chunk that holds `start`, or else the first one after it, or else no batches.
  Result<ChunkPointer> load_chunk(ObjectLocator& locator, const ArchiveView& view, const ReadStart& start);

 private:
  struct Scan {
    Scan(ObjectLocator source, const ArchiveView& view, const ReadStart& start);

    ObjectLocator locator;
    ChunkScanner scanner;
    LogPosition end;          ///< Of the last returned chunk.
    uint64_t miss_count = 0;  ///< `miss_count_` at that time.
  };

  ChunkPointer find_chunk(const ReadStart& start);
  /// Returns the scan that continues with `start`, or a new one if `start` follows a cached chunk, or null.
  std::unique_ptr<Scan> take_scan(const ObjectLocator& locator, const ArchiveView& view,
                                  const ReadStart& start);
  /// Returns no batches if the scan has reached the end of its view.
  Result<Chunk> continue_scan(std::unique_ptr<Scan> scan, const ReadStart& start);
  void add_chunk(const ChunkPointer& chunk);

  const uint64_t max_bytes_;
  const size_t max_scan_count_;
  std::mutex mutex_;
  std::list<ChunkPointer> chunks_;               ///< Most recently used first. No chunk is empty.
  std::list<std::unique_ptr<Scan>> idle_scans_;  ///< Most recently used first.
  size_t active_scan_count_ = 0;
  uint64_t miss_count_ = 0;
};

/// `chunk` must not be empty.
bool is_in_chunk(const ReadStart& start, const Chunk& chunk);

}  // namespace rwal
