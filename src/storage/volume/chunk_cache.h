#pragma once

#include <algorithm>
#include <deque>

#include "storage/volume/chunk.h"

namespace rwal {

/// The last few chunks that were much larger than their read. In a large volume, a sequential reader would
/// otherwise read each chunk many times.
class VolumeChunkCache {
 public:
  /// Returns null unless the cache has exactly the present batches of `chunk`.
  [[nodiscard]] const std::vector<Batch>* find_batches(const ChunkBounds& chunk) const {
    const auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
      return other.store == chunk.key.store && other.range == chunk.range;
    });
    return entry == entries_.end() ? nullptr : &entry->batches;
  }

  void add_batches(const ChunkBounds& chunk, std::vector<Batch> batches) {
    if (entries_.size() == kMaxChunkCount) entries_.pop_front();
    entries_.push_back({chunk.key.store, chunk.range, std::move(batches)});
  }

 private:
  static constexpr size_t kMaxChunkCount = 8;

  struct Entry {
    StoreNumber store = 0;
    DamagedRange range;
    std::vector<Batch> batches;
  };

  std::deque<Entry> entries_;
};

}  // namespace rwal
