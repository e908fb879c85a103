#include "archive/archive_reader.h"

#include <algorithm>
#include <limits>

#include "archive/object_catalog.h"

namespace rwal {
namespace {

bool is_in_chunk(const ReadStart& start, const std::vector<Batch>& chunk) {
  const BatchHeader& first = chunk.front().get_header();
  return !is_within(start, {.batch_index = first.batch_index - 1, .lsn = first.first_lsn - 1}) &&
         is_within(start, chunk.back().get_end());
}

std::string format_read_start(const ReadStart& start) {
  return std::visit(Overloaded{[](BatchIndex index) { return fmt::format("batch_index={}", index); },
                               [](Lsn lsn) { return fmt::format("lsn={}", lsn); }},
                    start);
}

/// An object of a log or of one of its ancestors.
struct HistoryObject {
  ObjectName name;
  BatchIndex max_batch_index;  ///< Later batches of the object are not part of the log's history.
};

/// Applies `find_object` to a log and its ancestors.
Result<std::optional<HistoryObject>> find_history_object(ObjectStore& store, LogId log_id,
                                                         const ReadStart& start) {
  constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();
  LogPosition end{.batch_index = {kUnlimited}, .lsn = {kUnlimited}};
  std::optional<HistoryObject> first;
  while (is_within(start, end)) {
    RWAL_ASSIGN_OR_RETURN(const auto name, find_object(store, log_id, start));
    if (name && name->first_batch_index <= end.batch_index &&
        (!first || name->first_batch_index < first->name.first_batch_index)) {
      first = {*name, end.batch_index};
      if (!is_before_object(start, *name)) break;
    }
    // The marker also distinguishes an absent object from a missing mount.
    RWAL_ASSIGN_OR_RETURN(const ArchiveMarker marker, read_archive_marker(store, log_id));
    if (!marker.parent) break;
    log_id = marker.parent->log_id;
    end = std::ranges::min(end, marker.parent->end, {}, &LogPosition::batch_index);
  }
  return first;
}

}  // namespace

Result<ArchiveReader::Chunk> ArchiveReader::download_chunk(const ReadStart& start) {
  RWAL_ASSIGN_OR_RETURN(auto object, find_history_object(store_, log_id_, start));
  // The mount may have returned between the listing and the marker check. The second listing has a
  // successful marker check on both sides.
  if (!object || is_before_object(start, object->name)) {
    RWAL_ASSIGN_OR_RETURN(object, find_history_object(store_, log_id_, start));
  }
  if (!object) return Chunk();
  RWAL_ASSIGN_OR_RETURN(const ObjectHeader header, read_object_header(store_, object->name));
  const auto chunk_index = std::ranges::count_if(
      header.chunk_ends, [&](const LogPosition& end) { return !is_within(start, end); });
  RWAL_ASSIGN_OR_RETURN(Chunk chunk, read_object_chunk(store_, header, chunk_index));
  std::erase_if(chunk, [&](const Batch& batch) { return batch.get_index() > object->max_batch_index; });
  return chunk;
}

Result<void> ArchiveReader::load_chunk(const ReadStart& start) {
  const auto cached =
      std::ranges::find_if(cache_, [&](const Chunk& chunk) { return is_in_chunk(start, chunk); });
  if (cached != cache_.end()) {
    cache_.splice(cache_.begin(), cache_, cached);
    return {};
  }
  const bool selects_first_batch = start == ReadStart(Lsn{0});
  RWAL_ASSIGN_OR_RETURN(Chunk chunk, download_chunk(selects_first_batch ? BatchIndex{1} : start));
  if (chunk.empty())
    return make_error(ErrorCode::kTrimmed, "the archive has no object at or after {}",
                      format_read_start(start));
  if (!selects_first_batch && !is_in_chunk(start, chunk)) {
    return make_error(ErrorCode::kTrimmed, "{} is not in the archive, which continues at lsn={}",
                      format_read_start(start), chunk.front().get_header().first_lsn);
  }
  cache_.push_front(std::move(chunk));
  uint64_t cache_bytes = 0;
  cache_.remove_if([&](const Chunk& entry) {
    cache_bytes += entry.back().get_end().offset - entry.front().get_header().start_offset;
    return cache_bytes > max_cache_bytes_ && &entry != &cache_.front();
  });
  return {};
}

Result<std::vector<Batch>> ArchiveReader::read_batches(const ReadRequest& request) {
  RWAL_RETURN_IF_ERROR(load_chunk(request.start));
  std::vector<Batch> batches;
  uint64_t byte_count = 0;
  for (const Batch& batch : cache_.front()) {
    if (!is_within(request.start, batch.get_end())) continue;
    batches.push_back(batch);
    byte_count += batch.size();
    if (byte_count >= request.max_bytes) break;
  }
  return batches;
}

Result<void> ArchiveReader::scan_batches(BatchIndex first_index,
                                         const std::function<Result<void>(const Batch&)>& handle_batch) {
  for (BatchIndex next_index = first_index;;) {
    RWAL_ASSIGN_OR_RETURN(const Chunk chunk, download_chunk(next_index));
    if (chunk.empty()) return {};
    for (const Batch& batch : chunk) {
      if (batch.get_index() >= next_index) RWAL_RETURN_IF_ERROR(handle_batch(batch));
    }
    next_index = chunk.back().get_index() + 1;
  }
}

}  // namespace rwal
