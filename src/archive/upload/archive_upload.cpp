#include "archive/upload/archive_upload.h"

#include <deque>
#include <future>

#include "archive/format/archive_snapshot.h"
#include "archive/read/object_locator.h"

namespace rwal {
namespace {

uint64_t get_next_multiple(uint64_t offset, uint64_t step) { return (offset / step + 1) * step; }

struct PlannedObject {
  ObjectHeader header;
  std::vector<Batch> batches;
};

/// Returns the header of the first object of `job`, without chunks.
Result<ObjectHeader> create_first_header(ObjectStore& store, LogId log_id, const UploadJob& job) {
  ObjectHeader header{.log_id = log_id,
                      .start = job.previous,
                      .links = {{0, job.previous}},
                      .extent = job.extent,
                      .time_runs = job.time_runs};
  header.start.position = job.start;
  DamagedObjects damaged;
  const auto objects = ObjectLocator(store, log_id).list_objects_at(job.previous, damaged);
  if (!objects) {
    // A copy continues to archive if the archive of its source has been removed.
    if (objects.error().code != ErrorCode::kLogMismatch) return make_error(objects.error());
    RWAL_RETURN_IF_ERROR(read_archive_marker(store, log_id));
  } else if (!objects->empty()) {
    const ObjectHeader& previous = objects->front().header;
    header.links = previous.links;
    advance_links(header.links, job.previous);
    header.extent.gap_end = select_later(header.extent.gap_end, previous.extent.gap_end);
  }
  if (job.previous.position.lsn != job.start.lsn) header.extent.gap_end = job.start;
  return header;
}

/// Cuts a range of the local log into objects, and computes their digests. The cuts depend only on log
/// offsets, so a retry or a second uploader produces the same objects, except for the first and the last.
class ObjectPlanner {
 public:
  ObjectPlanner(ObjectHeader first_header, const UploadJob& job, const BatchSource& read_local_batches,
                uint64_t object_bytes)
      : next_header_(std::move(first_header)),
        point_(next_header_.start),
        end_(job.end),
        read_local_batches_(read_local_batches),
        object_bytes_(object_bytes),
        max_io_bytes_(job.max_io_bytes),
        next_batches_(job.cached_batches) {}

  [[nodiscard]] bool has_full_object() const {
    return get_next_multiple(point_.position.offset, object_bytes_) <= end_.offset;
  }

  Result<PlannedObject> plan_next_object() {
    const LogPosition& position = point_.position;
    const uint64_t end_offset = std::min(get_next_multiple(position.offset, object_bytes_), end_.offset);
    PlannedObject object{next_header_};
    while (position.offset < end_offset) {
      const uint64_t chunk_end_offset = position.offset + object_bytes_ / kChunksPerObject + 1;
      RWAL_RETURN_IF_ERROR(append_batches(std::min(chunk_end_offset, end_offset), object.batches));
      object.header.chunks.push_back({point_});
    }
    if (position.offset >= end_.offset && position != end_) {
      return make_error(
          ErrorCode::kCorruption,
          "the local log reaches batch_index={} crc32c={:#010x}, expected batch_index={} crc32c={:#010x}",
          position.batch_index, position.checksum, end_.batch_index, end_.checksum);
    }
    next_header_.start = point_;
    advance_links(next_header_.links, point_);
    return object;
  }

 private:
  Result<void> append_batches(uint64_t end_offset, std::vector<Batch>& batches) {
    while (point_.position.offset < end_offset) {
      if (next_batches_.empty()) {
        const ReadRequest request{.start = point_.get_index() + 1,
                                  .max_bytes = kMaxIoBytes,
                                  .last_batch_index = end_.batch_index,
                                  .max_io_bytes = max_io_bytes_};
        RWAL_ASSIGN_OR_RETURN(read_batches_, read_local_batches_(request));
        next_batches_ = read_batches_;
      }
      RWAL_ASSERT(!next_batches_.empty() && next_batches_.front().get_index() == point_.get_index() + 1,
                  "the local log did not return batch_index={}", point_.get_index() + 1);
      RWAL_RETURN_IF_ERROR(extend_chain(point_, HashedBatch(batches.emplace_back(next_batches_.front()))));
      next_batches_ = next_batches_.subspan(1);
    }
    return {};
  }

  ObjectHeader next_header_;
  ChainPoint point_;
  LogPosition end_;
  const BatchSource& read_local_batches_;
  uint64_t object_bytes_;
  uint64_t max_io_bytes_;
  std::vector<Batch> read_batches_;      ///< The result of the last local read.
  std::span<const Batch> next_batches_;  ///< Start with the successor of `point_`.
};

/// Yields the end of an object.
using Upload = std::shared_future<Result<ChainPoint>>;

/// `previous` is the upload of the preceding object, unless that has already succeeded.
Result<ChainPoint> upload_object(ObjectStore& store, Result<PlannedObject> planned, const Upload& previous) {
  // The batches are moved so that they are freed now, and not with the last copy of the future.
  RWAL_ASSIGN_OR_RETURN(PlannedObject object, std::move(planned));
  const std::string bytes = encode_object(object.header, std::exchange(object.batches, {}));
  RWAL_ASSIGN_OR_RETURN(const ObjectName name, store_object(store, object.header, bytes));
  if (previous.valid()) RWAL_RETURN_IF_ERROR(previous.get());
  RWAL_RETURN_IF_ERROR(store_index_entry(store, name));
  return object.header.get_end();
}

/// Advances `durable_end` past each object that is stored, as long as all objects before it are stored too.
Result<void> store_objects(ObjectStore& store, ObjectPlanner& planner, const UploadOptions& options,
                           ChainPoint& durable_end) {
  const std::launch policy = options.max_objects_in_flight > 1 ? std::launch::async : std::launch::deferred;
  std::deque<Upload> uploads;
  size_t remaining_count = options.max_object_count;
  while (remaining_count > 0 || !uploads.empty()) {
    if (remaining_count > 0 && uploads.size() < options.max_objects_in_flight) {
      auto object = planner.plan_next_object();
      // A partial object is left to the next call, whose range may complete it.
      remaining_count = object && planner.has_full_object() ? remaining_count - 1 : 0;
      uploads.emplace_back(std::async(policy, upload_object, std::ref(store), std::move(object),
                                      uploads.empty() ? Upload() : uploads.back()));
    } else {
      RWAL_ASSIGN_OR_RETURN(durable_end, uploads.front().get());
      uploads.pop_front();
    }
  }
  return {};
}

}  // namespace

Result<ChainPoint> upload_archive_range(ObjectStore& store, LogId log_id, const UploadJob& job,
                                        const BatchSource& read_local_batches, const UploadOptions& options) {
  if (job.end.offset <= job.start.offset) {
    return make_error(ErrorCode::kInvalidArgument, "upload end_offset={} does not exceed start_offset={}",
                      job.end.offset, job.start.offset);
  }
  RWAL_ASSIGN_OR_RETURN(ObjectHeader first_header, create_first_header(store, log_id, job));
  if (job.snapshot) RWAL_RETURN_IF_ERROR(store_snapshot(store, log_id, *job.snapshot));
  ObjectPlanner planner(std::move(first_header), job, read_local_batches, options.object_bytes);
  ChainPoint durable_end = job.previous;
  const auto result = store_objects(store, planner, options, durable_end);
  // After partial progress, a persistent error is reported by the next call.
  if (durable_end == job.previous) return make_error(result.error());
  return durable_end;
}

}  // namespace rwal
