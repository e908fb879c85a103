#include "format/batch_compaction.h"
#include "storage/volume/volume.h"

namespace rwal {
namespace {

/// The chunks of a volume with the smallest extents are below this, unless one batch is larger.
constexpr uint64_t kMinCachedChunkBytes = 768 * kKiB;

void erase_batches_after(std::vector<Batch>& batches, BatchIndex end_index) {
  while (!batches.empty() && batches.back().get_index() > end_index) batches.pop_back();
}

/// Removes the batches before `request.start` and beyond `request.max_bytes`. They occupy `buffer_bytes`.
Result<std::vector<Batch>> select_requested_batches(std::vector<Batch> batches, const ReadRequest& request,
                                                    uint64_t buffer_bytes) {
  std::erase_if(batches, [&](const Batch& batch) { return !is_within(request.start, batch.get_end()); });
  const uint64_t start_offset = batches.front().get_header().start_offset;
  while (request.max_bytes > 0 &&
         batches.back().get_header().start_offset - start_offset >= request.max_bytes)
    batches.pop_back();
  if (batches.back().get_end().offset - start_offset < buffer_bytes / 2) return compact_batches(batches);
  return batches;
}

/// Returns the chunk that holds `request.start`, and those after it that are within the request's limits.
std::vector<ChunkBounds> select_chunks(const VolumeLayout& layout, const StoreSession& session,
                                       const ReadRequest& request) {
  const StoreState& store = session.store;
  size_t index = store.find_chunk(request.start);
  std::vector chunks{get_chunk_bounds(layout, session.number, store, index)};
  for (++index; index < store.chunks.size(); ++index) {
    if (store.chunks[index].start.batch_index >= request.last_batch_index ||
        store.get_chunk_end_offset(index) - chunks.front().offset > request.max_bytes)
      break;
    chunks.push_back(get_chunk_bounds(layout, session.number, store, index));
  }
  return chunks;
}

tl::unexpected<Error> make_closed_store_error() {
  return make_error(ErrorCode::kNotFound, "the store is closed");
}

}  // namespace

LogPosition Volume::get_readable_end(const StoreSession& session) const {
  const bool is_syncing = syncing_flush_number_ != 0 && session.written_flush_number == syncing_flush_number_;
  return is_syncing ? select_earlier(session.previous_end, session.get_end()) : session.get_end();
}

Result<std::vector<Batch>> Volume::read_batches(StoreHandle handle, const ReadRequest& request) {
  // The loop repeats if the store was trimmed, truncated or repaired during a read that failed.
  for (std::unique_lock lock(mutex_);;) {
    const StoreSession* session = find_session(handle);
    if (session == nullptr) return make_closed_store_error();
    const StoreState& store = session->store;
    const LogPosition end = get_readable_end(*session);
    if (!is_within(request.start, end)) {
      return make_error(ErrorCode::kNotFound, "the durable log ends at batch_index={} lsn={}",
                        end.batch_index, end.lsn);
    }
    if (const LogPosition trimmed = store.get_trimmed(); is_within(request.start, trimmed)) {
      return make_error(ErrorCode::kTrimmed, "the requested batch has been recycled: first_batch_index={}",
                        trimmed.batch_index + 1);
    }
    if (!is_within(request.start, store.written_end)) {
      std::vector<Batch> batches = store.journaled_batches;
      lock.unlock();
      erase_batches_after(batches, end.batch_index);
      return select_requested_batches(std::move(batches), request, /*buffer_bytes=*/0);
    }
    bool is_outdated = false;
    Result<std::vector<Batch>> batches = read_chunks(lock, handle, request, is_outdated);
    if (!is_outdated) return batches;
  }
}

Result<std::vector<Batch>> Volume::read_chunks(std::unique_lock<std::mutex>& lock, StoreHandle handle,
                                               const ReadRequest& request, bool& is_outdated) {
  StoreSession* session = find_session(handle);
  const uint64_t version = session->store.version;
  const BatchIndex end_index = get_readable_end(*session).batch_index;
  const std::vector<ChunkBounds> chunks = select_chunks(layout_, *session, request);
  const bool uses_cache = request.max_bytes > 0 &&
                          chunks.front().byte_count > std::max(request.max_bytes, kMinCachedChunkBytes) &&
                          !session->unrecovered_tail;
  if (const std::vector<Batch>* cached = uses_cache ? chunk_cache_.find_batches(chunks.front()) : nullptr) {
    std::vector<Batch> batches = *cached;
    lock.unlock();
    erase_batches_after(batches, end_index);
    return select_requested_batches(std::move(batches), request, chunks.front().byte_count);
  }
  const uint64_t start_offset = chunks.front().offset;
  const uint64_t size = chunks.back().offset + chunks.back().byte_count - start_offset;
  const std::vector<FileRange> ranges = session->store.map_range(layout_, start_offset, size);
  const std::vector<FileRange> first_ranges =
      session->store.map_range(layout_, start_offset, chunks.front().byte_count);
  const bool takes_turn = request.priority != ReadPriority::kCommitPath && session->is_started && is_busy();
  lock.unlock();

  std::unique_lock read_lock(read_mutex_, std::defer_lock);
  if (takes_turn) read_lock.lock();
  Result<SharedBytes> bytes = read_ranges(*file_, ranges, request.max_io_bytes);
  // The first chunk may be intact.
  if (!bytes && chunks.size() > 1) bytes = read_ranges(*file_, first_ranges, request.max_io_bytes);
  if (takes_turn) read_lock.unlock();
  Result<void> result = bytes ? Result<void>() : make_error(bytes.error());
  std::vector<Batch> batches;
  auto chunk = chunks.begin();
  while (result && chunk != chunks.end() && chunk->offset - start_offset < bytes->size()) {
    result = parse_chunk(*chunk, bytes->slice(chunk->offset - start_offset, chunk->byte_count), batches);
    if (result) ++chunk;
  }
  if (!result) {
    lock.lock();
    session = find_session(handle);
    is_outdated = session == nullptr || session->store.version != version;
    if (is_outdated) return make_error(result.error());
    const bool is_supported = result.error().code != ErrorCode::kUnsupportedVersion;
    if (is_supported && session->damaged_offsets.insert(chunk->offset).second) request_report(*session);
    lock.unlock();
  } else if (uses_cache) {
    const std::lock_guard cache_lock(mutex_);
    chunk_cache_.add_batches(chunks.front(), batches);
  }
  erase_batches_after(batches, end_index);
  if (!batches.empty() && is_within(request.start, batches.back().get_end()))
    return select_requested_batches(std::move(batches), request, size);
  return make_error(result.error().code, "cannot read batch_index={} to {} from the volume: {}",
                    chunk->range.start.batch_index + 1, chunk->range.end.batch_index, result.error().message);
}

Result<std::optional<Snapshot>> Volume::read_snapshot(StoreHandle handle) {
  std::unique_lock lock(mutex_);
  StoreSession* session = find_session(handle);
  if (session == nullptr) return make_closed_store_error();
  if (!session->store.snapshot) return std::nullopt;
  const StoredBlobSnapshot stored = *session->store.snapshot;
  const uint64_t version = session->store.version;
  lock.unlock();
  const Result<BlobContent> content = read_blob(*file_, layout_, stored.state);
  lock.lock();
  session = find_session(handle);
  if ((!content || content->has_damaged_copy) && session != nullptr && session->store.version == version &&
      !std::exchange(session->is_snapshot_damaged, true))
    request_report(*session);
  if (!content) return make_error(content.error());
  return Snapshot{stored.applied, stored.trimmed, content->bytes};
}

Result<void> Volume::replay_store(StoreHandle handle, RecoveryHandler& handler) {
  const Result<std::optional<Snapshot>> snapshot = read_snapshot(handle);
  // A read error is not the end of the log.
  if (!snapshot && snapshot.error().code != ErrorCode::kCorruption) return make_error(snapshot.error());
  if (!snapshot) {
    record_unrecovered_tail(handle, {.discards_snapshot = true});
    return {};
  }
  if (*snapshot) RWAL_RETURN_IF_ERROR(handler.restore_snapshot(**snapshot));
  for (LogPosition end = snapshot->value_or(Snapshot{}).applied;;) {
    const Result<std::vector<Batch>> batches = read_batches(handle, {end.batch_index + 1, 2 * kMiB});
    if (!batches && batches.error().code == ErrorCode::kCorruption) record_unrecovered_tail(handle, {end});
    if (!batches &&
        (batches.error().code == ErrorCode::kCorruption || batches.error().code == ErrorCode::kNotFound))
      return {};
    if (!batches) return make_error(batches.error());
    for (const Batch& batch : *batches) handler.replay_batch(batch);
    end = batches->back().get_end();
  }
}

void Volume::record_unrecovered_tail(StoreHandle handle, DiscardTail tail) {
  std::unique_lock lock(mutex_);
  StoreSession& session = *sessions_.at(handle);
  const BatchIndex end_index = session.store.end.batch_index;
  tail.commit_batch_index = std::max(session.store.get_applied().batch_index,
                                     session.store.tail_damage.value_or(TailDamage{}).commit_batch_index);
  lock.unlock();
  const auto last_batches = read_batches(handle, {end_index});
  if (last_batches)
    tail.commit_batch_index =
        std::max(tail.commit_batch_index, last_batches->back().get_header().commit_batch_index);
  lock.lock();
  // The replay has read what remains after the snapshot, and the scrub finds damage before it.
  session.damaged_offsets.clear();
  session.is_snapshot_damaged &= !tail.discards_snapshot;
  session.unrecovered_tail = tail;
}

Result<void> Volume::scrub_step() {
  std::unique_lock lock(mutex_);
  if (store_sessions_.empty()) return {};
  ScrubCursor& cursor = scrub_cursor_;
  const StoreSession* session = find_store_session(cursor.store);
  if (session != nullptr) {
    cursor.batch_index = std::max(cursor.batch_index, session->store.get_trimmed().batch_index);
    cursor.end_index = std::min(cursor.end_index, session->store.written_end.batch_index);
  }
  if (session == nullptr || cursor.batch_index >= cursor.end_index) {
    const auto next = store_sessions_.upper_bound(cursor.store);
    session = (next == store_sessions_.end() ? store_sessions_.begin() : next)->second;
    cursor = {session->number};
    if (!session->is_started || session->unrecovered_tail) return {};
    cursor.end_index = session->store.written_end.batch_index;
    const StoreHandle handle = session->handle;
    lock.unlock();
    // A failed read marks the snapshot as damaged.
    std::ignore = read_snapshot(handle);
    return {};
  }
  const StoreHandle handle = session->handle;
  const BatchIndex index = cursor.batch_index + 1;
  cursor.batch_index = session->store.get_chunk_end(session->store.find_chunk(index)).batch_index;
  lock.unlock();
  // A failed read marks its chunk as damaged.
  const auto batches = read_batches(handle, {index});
  if (!batches && batches.error().code == ErrorCode::kUnsupportedVersion) return make_error(batches.error());
  return {};
}

}  // namespace rwal
