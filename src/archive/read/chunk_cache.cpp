#include "archive/read/chunk_cache.h"

#include <algorithm>

namespace rwal {
namespace {

/// A scan that this many downloads have not used is given to another reader. Fewer would discard more chunks
/// than the readers use.
constexpr uint64_t kMissesPerAbandonedScan = 2 * kChunksPerObject;

bool is_next_after(const ReadStart& start, const LogPosition& end) {
  return start == ReadStart(end.lsn + 1) || start == ReadStart(end.batch_index + 1);
}

}  // namespace

bool is_in_chunk(const ReadStart& start, const Chunk& chunk) {
  const BatchHeader& first = chunk.front().batch.get_header();
  return !is_within(start, {.batch_index = first.batch_index - 1, .lsn = first.first_lsn - 1}) &&
         is_within(start, chunk.back().batch.get_end());
}

ChunkCache::Scan::Scan(ObjectLocator source, const ArchiveView& view, const ReadStart& start)
    : locator(std::move(source)), scanner(locator, view, start, view.head.get_index(), kChunksPerObject) {
  locator.enable_object_cache();
}

Result<ChunkCache::ChunkPointer> ChunkCache::load_chunk(ObjectLocator& locator, const ArchiveView& view,
                                                        const ReadStart& start) {
  if (ChunkPointer cached = find_chunk(start)) return cached;
  Chunk chunk;
  if (auto scan = take_scan(locator, view, start)) {
    RWAL_ASSIGN_OR_RETURN(chunk, continue_scan(std::move(scan), start));
  }
  if (chunk.empty()) {
    RWAL_ASSIGN_OR_RETURN(chunk,
                          ChunkScanner(locator, view, start, view.head.get_index(), 1).read_next_chunk());
  }
  auto loaded = std::make_shared<const Chunk>(std::move(chunk));
  if (!loaded->empty()) add_chunk(loaded);
  return loaded;
}

ChunkCache::ChunkPointer ChunkCache::find_chunk(const ReadStart& start) {
  const std::scoped_lock lock(mutex_);
  const auto cached =
      std::ranges::find_if(chunks_, [&](const ChunkPointer& chunk) { return is_in_chunk(start, *chunk); });
  if (cached == chunks_.end()) return nullptr;
  chunks_.splice(chunks_.begin(), chunks_, cached);
  return chunks_.front();
}

std::unique_ptr<ChunkCache::Scan> ChunkCache::take_scan(const ObjectLocator& locator, const ArchiveView& view,
                                                        const ReadStart& start) {
  std::unique_ptr<Scan> abandoned;  // Its destructor waits for its downloads, so it runs without the lock.
  const std::scoped_lock lock(mutex_);
  ++miss_count_;
  const auto idle =
      std::ranges::find_if(idle_scans_, [&](const auto& scan) { return is_next_after(start, scan->end); });
  if (idle != idle_scans_.end()) {
    std::unique_ptr<Scan> scan = std::move(*idle);
    idle_scans_.erase(idle);
    ++active_scan_count_;
    return scan;
  }
  if (std::ranges::none_of(chunks_, [&](const ChunkPointer& chunk) {
        return is_next_after(start, chunk->back().batch.get_end());
      }))
    return nullptr;
  if (active_scan_count_ + idle_scans_.size() >= max_scan_count_) {
    if (idle_scans_.empty() || miss_count_ - idle_scans_.back()->miss_count < kMissesPerAbandonedScan)
      return nullptr;
    abandoned = std::move(idle_scans_.back());
    idle_scans_.pop_back();
    for (const auto& scan : idle_scans_) scan->miss_count = miss_count_;
  }
  ++active_scan_count_;
  return std::make_unique<Scan>(locator, view, start);
}

Result<Chunk> ChunkCache::continue_scan(std::unique_ptr<Scan> scan, const ReadStart& start) {
  Result<Chunk> chunk = scan->scanner.read_next_chunk();
  // A start at an lsn skips the chunks without a commit.
  while (chunk && !chunk->empty() && !is_within(start, chunk->back().batch.get_end()))
    chunk = scan->scanner.read_next_chunk();
  const std::scoped_lock lock(mutex_);
  --active_scan_count_;
  if (chunk && !chunk->empty()) {
    scan->end = chunk->back().batch.get_end();
    scan->miss_count = miss_count_;
    idle_scans_.push_front(std::move(scan));
  }
  return chunk;
}

void ChunkCache::add_chunk(const ChunkPointer& chunk) {
  const std::scoped_lock lock(mutex_);
  chunks_.push_front(chunk);
  uint64_t byte_count = 0;
  chunks_.remove_if([&](const ChunkPointer& entry) {
    byte_count += entry->back().batch.get_end().offset - entry->front().batch.get_header().start_offset;
    return byte_count > max_bytes_ && entry != chunk;
  });
}

}  // namespace rwal
