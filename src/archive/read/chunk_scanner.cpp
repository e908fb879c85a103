#include "archive/read/chunk_scanner.h"

namespace rwal {

ChunkScanner::ChunkScanner(ObjectLocator& locator, const ArchiveView& view, const ReadStart& start,
                           BatchIndex last_index, size_t concurrency)
    : locator_(locator),
      view_(view),
      last_index_(last_index),
      concurrency_(concurrency),
      next_start_(is_within(start, view.extent.expired.position) ? view.extent.expired.get_index() + 1
                                                                 : start) {}

Result<Chunk> ChunkScanner::read_next_chunk() {
  for (;;) {
    // An error is returned only when it recurs after all earlier chunks.
    const Result<void> started = start_downloads();
    if (downloads_.empty()) return started ? Result<Chunk>() : make_error(started.error());
    Download download = std::move(downloads_.front());
    downloads_.pop_front();
    Result<Chunk> chunk = download.chunk.get();
    if (is_damage(chunk) || is_object_unreadable(chunk)) {
      damaged_.emplace(download.object->name.format_data_key(), chunk.error());
      downloads_.clear();
      next_start_ = download.start;
      next_object_.reset();
      continue;
    }
    RWAL_RETURN_IF_ERROR(chunk);
    damaged_.clear();
    returned_object_ = std::move(download.object);
    const BatchIndex end_index = std::min(returned_object_->last_index, view_.head.get_index());
    std::erase_if(*chunk, [&](const HashedBatch& entry) {
      return entry.batch.get_index() <= view_.extent.expired.get_index() ||
             entry.batch.get_index() > end_index;
    });
    return chunk;
  }
}

Result<void> ChunkScanner::start_downloads() {
  while (next_start_ && is_within(*next_start_, view_.head.position) && downloads_.size() < concurrency_) {
    if (!next_object_) {
      RWAL_ASSIGN_OR_RETURN(auto found, locator_.find_object(view_, *next_start_, damaged_));
      if (!found) break;
      next_object_ = std::make_shared<LocatedObject>(std::move(*found));
    }
    const size_t chunk_index = next_object_->header.find_chunk(*next_start_);
    const BatchIndex end_index =
        std::min(next_object_->header.chunks.at(chunk_index).end.get_index(), next_object_->last_index);
    downloads_.push_back(
        {*next_start_, next_object_, workers_.submit_call([object = next_object_, chunk_index] {
           return object->read_chunk(chunk_index);
         })});
    if (end_index == next_object_->last_index) next_object_.reset();
    next_start_ = end_index < last_index_ ? std::optional<ReadStart>(end_index + 1) : std::nullopt;
  }
  return {};
}

}  // namespace rwal
