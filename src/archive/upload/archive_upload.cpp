#include "archive/upload/archive_upload.h"

#include <algorithm>

#include "archive/format/archive_snapshot.h"
#include "archive/read/object_locator.h"

namespace rwal {

struct ObjectContent {
  ObjectHeader header;
  std::optional<Snapshot> snapshot;
  std::vector<ChunkParts> chunks;
  std::string encoded_header;  ///< Empty until `chunks` have their stored form.
};

namespace {

/// Returns the header of the object that ends at `job.previous`, if that is readable.
Result<std::optional<ObjectHeader>> find_previous_header(ObjectStore& store, LogId log_id,
                                                         const UploadJob& job) {
  if (job.previous_header) return *job.previous_header;
  RWAL_RETURN_IF_ERROR(check_archive_marker(store, log_id));
  DamagedObjects damaged;
  const auto objects = ObjectLocator(store, log_id).list_objects_at(job.previous, damaged);
  if (objects) return objects->empty() ? std::nullopt : std::optional(objects->front().header);
  // A copy continues to archive if the archive of its source has been removed.
  if (objects.error().code != ErrorCode::kLogMismatch && !is_in_cold_storage(objects) &&
      !is_object_unreadable(objects))
    return make_error(objects.error());
  return std::nullopt;
}

/// Returns the header of the object of `job`, without chunks.
ObjectHeader create_header(LogId log_id, const UploadJob& job, const std::optional<ObjectHeader>& previous) {
  ObjectHeader header{.log_id = log_id,
                      .start = job.previous,
                      .links = {{0, job.previous}},
                      .extent = job.extent,
                      .time_runs = job.time_runs,
                      .gap_unix_time = job.gap_unix_time};
  header.start.position = job.start;
  if (previous) {
    header.links = previous->links;
    advance_links(header.links, job.previous);
    header.extent.gap_end = select_later(header.extent.gap_end, previous->extent.gap_end);
  }
  if (job.previous.position.lsn != job.start.lsn) header.extent.gap_end = job.start;
  return header;
}

/// Collects the batches of `job` into chunks, and computes their digests.
class ChunkCollector {
 public:
  ChunkCollector(const ChainPoint& start, uint64_t object_end_offset, const UploadJob& job,
                 const BatchSource& read_local_batches)
      : point_(start),
        object_end_offset_(object_end_offset),
        job_(job),
        read_local_batches_(read_local_batches),
        next_batches_(job.cached_batches) {}

  [[nodiscard]] const ChainPoint& get_end() const { return point_; }

  /// The chunk ends with the batch that reaches `end_offset`.
  Result<ChunkParts> collect_chunk(uint64_t end_offset) {
    // A batch from the disk shares its buffer with the padding of flushes, and a small batch takes much more
    // memory than its size. Copying those two kinds bounds the memory of an object.
    constexpr size_t kMinSharedBytes = 4 * kKiB;
    ChunkParts parts;
    std::string copies;
    while (point_.position.offset < end_offset) {
      const uint64_t remaining_bytes = end_offset - point_.position.offset;
      RWAL_ASSIGN_OR_RETURN(const Batch batch, take_batch());
      RWAL_RETURN_IF_ERROR(extend_chain(point_, HashedBatch(batch)));
      const bool is_cached = read_batches_.empty();
      const bool is_shared = is_cached && batch.size() >= kMinSharedBytes;
      if (!copies.empty() && (is_shared || batch.size() > remaining_bytes))
        parts.emplace_back(std::exchange(copies, {}));
      if (!is_cached && copies.empty()) copies.reserve(remaining_bytes);
      if (is_shared) {
        parts.push_back(batch.get_bytes());
      } else {
        copies += batch.get_bytes().view();
      }
    }
    parts.emplace_back(std::move(copies));
    return parts;
  }

 private:
  Result<Batch> take_batch() {
    const BatchIndex index = point_.get_index() + 1;
    if (next_batches_.empty()) {
      const ReadRequest request{
          .start = index,
          .max_bytes = std::clamp(object_end_offset_ - point_.position.offset, kMinIoBytes, kMaxIoBytes),
          .last_batch_index = job_.end.batch_index,
          .max_io_bytes = job_.max_io_bytes};
      RWAL_ASSIGN_OR_RETURN(read_batches_, read_local_batches_(request));
      next_batches_ = read_batches_;
    }
    RWAL_ASSERT(!next_batches_.empty() && next_batches_.front().get_index() == index,
                "the local log did not return batch_index={}", index);
    return std::exchange(next_batches_, next_batches_.subspan(1)).front();
  }

  ChainPoint point_;
  uint64_t object_end_offset_;
  const UploadJob& job_;
  const BatchSource& read_local_batches_;
  std::vector<Batch> read_batches_;      ///< The result of the last local read.
  std::span<const Batch> next_batches_;  ///< Start with the successor of `point_`.
};

/// Uploads the first object of `job`, and removes it from `job`.
Result<void> upload_first_object(ObjectStore& store, LogId log_id, UploadJob& job,
                                 const BatchSource& read_local_batches, uint64_t object_bytes) {
  RWAL_ASSIGN_OR_RETURN(const PreparedObject object,
                        prepare_object(store, log_id, job, read_local_batches, object_bytes));
  RWAL_ASSIGN_OR_RETURN(const IndexJob index_job,
                        put_prepared_object(store, *object.content, ignore_progress));
  RWAL_RETURN_IF_ERROR(store_index_entry(store, *index_job.name));
  job.previous = object.end;
  job.previous_header = object.header;
  job.start = object.end.position;
  job.snapshot.reset();
  job.gap_unix_time.reset();
  std::erase_if(job.cached_batches,
                [&](const Batch& batch) { return batch.get_index() <= job.start.batch_index; });
  return {};
}

}  // namespace

Result<PreparedObject> prepare_object(ObjectStore& store, LogId log_id, const UploadJob& job,
                                      const BatchSource& read_local_batches, uint64_t object_bytes) {
  if (job.end.offset <= job.start.offset) {
    return make_error(ErrorCode::kInvalidArgument, "upload end_offset={} does not exceed start_offset={}",
                      job.end.offset, job.start.offset);
  }
  RWAL_ASSIGN_OR_RETURN(const auto previous, find_previous_header(store, log_id, job));
  ObjectContent content{create_header(log_id, job, previous), job.snapshot};
  const uint64_t end_offset = std::min(get_object_end_offset(job.start, object_bytes), job.end.offset);
  ChunkCollector collector(content.header.start, end_offset, job, read_local_batches);
  const LogPosition& position = collector.get_end().position;
  while (position.offset < end_offset) {
    const uint64_t chunk_end_offset = position.offset + object_bytes / kChunksPerObject + 1;
    RWAL_ASSIGN_OR_RETURN(content.chunks.emplace_back(),
                          collector.collect_chunk(std::min(chunk_end_offset, end_offset)));
    content.header.chunks.push_back({collector.get_end()});
  }
  if (position.offset >= job.end.offset && position != job.end) {
    return make_error(
        ErrorCode::kCorruption,
        "the local log reaches batch_index={} crc32c={:#010x}, expected batch_index={} crc32c={:#010x}",
        position.batch_index, position.checksum, job.end.batch_index, job.end.checksum);
  }
  auto header = std::make_shared<const ObjectHeader>(content.header);
  return PreparedObject{collector.get_end(), std::move(header),
                        std::make_shared<ObjectContent>(std::move(content))};
}

Result<IndexJob> put_prepared_object(ObjectStore& store, ObjectContent& content,
                                     const ProgressHandler& report_progress) {
  if (content.snapshot) {
    RWAL_RETURN_IF_ERROR(
        ignore_cold_storage(store_snapshot(store, content.header.log_id, *content.snapshot)));
    content.snapshot.reset();
  }
  if (content.encoded_header.empty()) {
    encode_chunks(content.header, content.chunks);
    content.encoded_header = encode_object_header(content.header);
  }
  std::vector<std::string_view> parts{content.encoded_header};
  for (const ChunkParts& chunk : content.chunks)
    std::ranges::transform(chunk, std::back_inserter(parts), &SharedBytes::view);
  RWAL_ASSIGN_OR_RETURN(ObjectName name, store_object(store, content.header, parts, report_progress));
  return IndexJob{std::make_shared<const ObjectName>(std::move(name))};
}

Result<ChainPoint> upload_archive_range(ObjectStore& store, LogId log_id, UploadJob job,
                                        const BatchSource& read_local_batches, const UploadOptions& options) {
  RWAL_RETURN_IF_ERROR(upload_first_object(store, log_id, job, read_local_batches, options.object_bytes));
  // A partial object, or a persistent error, is left to the next call.
  for (size_t count = 1; count < options.max_object_count; ++count) {
    if (get_object_end_offset(job.start, options.object_bytes) > job.end.offset ||
        !upload_first_object(store, log_id, job, read_local_batches, options.object_bytes))
      break;
  }
  return job.previous;
}

}  // namespace rwal
