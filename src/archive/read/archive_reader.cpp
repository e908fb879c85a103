#include "archive/read/archive_reader.h"

#include <algorithm>

#include "archive/format/archive_head.h"
#include "archive/format/archive_snapshot.h"
#include "archive/format/fork_mark.h"
#include "archive/read/chunk_cache.h"

namespace rwal {

ArchiveReader::ArchiveReader(ObjectStore& store, LogId log_id, uint64_t max_cache_bytes,
                             size_t max_scan_count)
    : store_(store),
      log_id_(log_id),
      locator_(store, log_id),
      cache_(std::make_shared<ChunkCache>(max_cache_bytes, max_scan_count)) {}

Result<ArchiveView> ArchiveReader::get_view() {
  RWAL_ASSIGN_OR_RETURN(ArchiveView view, get_indexed_view());
  if (!should_extend_view_) return view;
  RWAL_ASSIGN_OR_RETURN(const ContinuingObjects later, list_continuing_objects(store_, log_id_, view.head));
  RWAL_RETURN_IF_ERROR(later.completeness);
  for (const StoredObject& object : later.objects) {
    // Format 1 has no links, so only an index key leads to such an object.
    if (object.name.is_format1()) break;
    unindexed_objects_.push_back(object.name);
    view = create_object_view(object.header);
  }
  set_view(view);
  return view;
}

Result<ArchiveView> ArchiveReader::get_indexed_view() {
  if (view_) return *view_;
  RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(store_, log_id_));
  if (fork_index) {
    return make_error(
        ErrorCode::kLogMismatch,
        "a copied cluster has written a second branch of log_id={:016x} to the archive; select one "
        "with --digest and a token from `rwal archive digest` or `rwal inspect`",
        log_id_);
  }
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, find_last_view(store_, log_id_));
  locator_.allow_unlinked_objects();
  return view_.emplace(view);
}

Result<ArchiveView> ArchiveReader::get_view_at(BatchIndex last_index) {
  RWAL_ASSIGN_OR_RETURN(ArchiveView view, get_view());
  if (last_index == view.head.get_index()) return view;
  if (last_index == view.extent.expired.get_index()) {
    view.extent.gap_end = {};
    return last_index == BatchIndex{} ? ArchiveView{} : ArchiveView{view.extent.expired, view.extent};
  }
  RWAL_ASSIGN_OR_RETURN(const auto batches, read_batches({last_index}));
  if (last_index <= view.extent.legacy_end.batch_index) return create_legacy_view(batches.front().get_end());
  RWAL_ASSIGN_OR_RETURN(const LocatedObject object, search_chain([&](const ChainPoint& point) {
                          return point.get_index() >= last_index;
                        }));
  RWAL_ASSIGN_OR_RETURN(view.head, object.read_point(last_index));
  view.extent.gap_end = object.header.extent.gap_end;
  return view;
}

Result<Chunk> ArchiveReader::read_chunk(const ReadStart& start) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, get_view());
  return ChunkScanner(locator_, view, start, view.head.get_index(), 1).read_next_chunk();
}

Result<std::shared_ptr<const Chunk>> ArchiveReader::load_chunk(const ReadStart& start) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, get_view());
  const bool selects_first_batch = start == ReadStart(Lsn{0});
  if (const LogPosition& expired = view.extent.expired.position;
      !selects_first_batch && is_within(start, expired)) {
    return make_error(ErrorCode::kTrimmed, "{} has expired: the archive continues at lsn={}",
                      format_read_start(start), expired.lsn + 1);
  }
  RWAL_ASSIGN_OR_RETURN(auto chunk, cache_->load_chunk(locator_, view, start));
  if (chunk->empty())
    return make_error(ErrorCode::kTrimmed, "the archive has no object at or after {}",
                      format_read_start(start));
  if (!selects_first_batch && !is_in_chunk(start, *chunk)) {
    return make_error(ErrorCode::kTrimmed, "{} is not in the archive, which continues at lsn={}",
                      format_read_start(start), chunk->front().batch.get_header().first_lsn);
  }
  return chunk;
}

Result<std::vector<Batch>> ArchiveReader::read_batches(const ReadRequest& request) {
  if (request.min_unix_time) {
    RWAL_ASSIGN_OR_RETURN(const auto batch,
                          find_batch_at_time(*request.min_unix_time, std::get<BatchIndex>(request.start),
                                             request.last_batch_index));
    return batch ? std::vector{*batch} : std::vector<Batch>{};
  }
  RWAL_ASSIGN_OR_RETURN(const auto chunk, load_chunk(request.start));
  std::vector<Batch> batches;
  uint64_t byte_count = 0;
  for (const auto& [batch, hash] : *chunk) {
    if (!is_within(request.start, batch.get_end())) continue;
    batches.push_back(batch);
    byte_count += batch.size();
    if (byte_count >= request.max_bytes) break;
  }
  return batches;
}

Result<void> ArchiveReader::scan_batches(BatchIndex first_index,
                                         const std::function<Result<void>(const Batch&)>& handle_batch,
                                         BatchIndex last_index) {
  return scan_chunks(first_index, last_index, [&](const LocatedObject&, const Chunk& chunk) -> Result<void> {
    for (const auto& [batch, hash] : chunk) RWAL_RETURN_IF_ERROR(handle_batch(batch));
    return {};
  });
}

Result<void> ArchiveReader::scan_chunks(BatchIndex first_index, BatchIndex last_index,
                                        const ChunkHandler& handle_chunk) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, get_view());
  ChunkScanner scanner(locator_, view, first_index, last_index, scan_concurrency_);
  for (BatchIndex next_index = first_index; next_index <= last_index;) {
    RWAL_ASSIGN_OR_RETURN(Chunk chunk, scanner.read_next_chunk());
    std::erase_if(chunk, [&](const HashedBatch& entry) {
      return entry.batch.get_index() < next_index || entry.batch.get_index() > last_index;
    });
    if (chunk.empty()) break;
    RWAL_RETURN_IF_ERROR(handle_chunk(scanner.get_object(), chunk));
    next_index = chunk.back().batch.get_index() + 1;
  }
  return {};
}

Result<LocatedObject> ArchiveReader::search_chain(const ObjectLocator::PointPredicate& is_reached) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, get_view());
  DamagedObjects damaged;
  RWAL_ASSIGN_OR_RETURN(ChainBoundary boundary, locator_.find_boundary(view, is_reached, damaged));
  if (boundary.object) return std::move(*boundary.object);
  if (!damaged.empty()) return make_error(damaged.begin()->second);
  return make_error(ErrorCode::kCorruption,
                    "loss: an archive object of log_id={:016x} is missing; `rwal verify` names it", log_id_);
}

Result<ChainPoint> ArchiveReader::find_last_end_before(const ObjectLocator::PointPredicate& is_reached) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, get_view());
  DamagedObjects damaged;
  RWAL_ASSIGN_OR_RETURN(const ChainBoundary boundary, locator_.find_boundary(view, is_reached, damaged));
  return boundary.previous.value_or(view.extent.expired);
}

Result<std::optional<Batch>> ArchiveReader::find_batch_at_time(Duration unix_time, BatchIndex first_index,
                                                               BatchIndex last_index) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, get_view());
  first_index = std::max(first_index, view.extent.legacy_end.batch_index + 1);
  // Expired batches that have only control records cannot hold the first commit of a time.
  if (const LogPosition& expired = view.extent.expired.position; expired.lsn <= view.extent.legacy_end.lsn)
    first_index = std::max(first_index, expired.batch_index + 1);
  const auto is_reached = [&](const ChainPoint& point) {
    return point.get_index() > last_index ||
           (point.get_index() >= first_index && point.unix_time >= unix_time);
  };
  if (first_index > last_index || !is_reached(view.head)) return std::nullopt;
  if (is_reached(view.extent.expired)) {
    return make_error(ErrorCode::kTrimmed,
                      "the commits of that time have expired: the archive continues at lsn={}",
                      view.extent.expired.position.lsn + 1);
  }
  RWAL_ASSIGN_OR_RETURN(const LocatedObject object, search_chain(is_reached));
  const ObjectHeader& header = object.header;
  const auto chunk_index =
      std::ranges::find_if(header.chunks, is_reached, &ChunkDescriptor::end) - header.chunks.begin();
  RWAL_ASSIGN_OR_RETURN(const Chunk chunk,
                        object.read_chunk(std::min<size_t>(chunk_index, header.chunks.size() - 1)));
  for (const auto& [batch, hash] : chunk) {
    if (!is_reached({.position = batch.get_end(), .unix_time = Duration(batch.get_header().unix_time_ns)}))
      continue;
    if (batch.is_successor_of(header.start.position) && batch.get_index() > first_index &&
        header.get_previous().position.lsn != header.start.position.lsn &&
        is_reached({.position = header.start.position,
                    .unix_time = header.gap_unix_time.value_or(Duration::max())})) {
      return make_error(ErrorCode::kTrimmed,
                        "that time is in a gap of the archive, which continues at lsn={}",
                        header.start.position.lsn + 1);
    }
    return batch.get_index() <= last_index ? std::optional(batch) : std::nullopt;
  }
  return make_error(ErrorCode::kCorruption, "times decrease in archive object key={}",
                    object.name.format_data_key());
}

Result<std::optional<Snapshot>> ArchiveReader::find_snapshot(BatchIndex max_index) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, get_view());
  const auto is_in_history = [&](const Snapshot& snapshot) -> Result<bool> {
    const LogPosition& position = snapshot.applied;
    if (position == view.extent.expired.position) return true;
    const auto batches = read_batches({position.batch_index});
    if (!batches && batches.error().code != ErrorCode::kTrimmed) return make_error(batches.error());
    return batches && batches->front().get_end() == position;
  };
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store_, log_id_));
  for (const ArchivedLog& log : lineage) {
    const BatchIndex last_index = std::min({max_index, view.head.get_index(), log.end.batch_index});
    RWAL_ASSIGN_OR_RETURN(auto snapshot,
                          find_stored_snapshot(*log.store, log.log_id, last_index, is_in_history));
    if (snapshot) return snapshot;
  }
  return std::nullopt;
}

}  // namespace rwal
