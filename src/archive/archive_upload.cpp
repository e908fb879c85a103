#include "archive/archive_upload.h"

#include <deque>
#include <future>

#include "archive/object_catalog.h"

namespace rwal {
namespace {

/// Small, so that a flush never waits long behind a read of the same disk.
constexpr uint64_t kLocalReadBytes = 256 * kKiB;

uint64_t get_next_multiple(uint64_t offset, uint64_t step) { return (offset / step + 1) * step; }

struct EncodedObject {
  ObjectHeader header;
  std::string bytes;
};

/// Cuts a range of the local log into objects. The cuts depend only on log offsets, so a retry or a second
/// uploader produces the same objects, except for the first and the last.
class ObjectEncoder {
 public:
  ObjectEncoder(LogId log_id, const LogPosition& start, const LogPosition& end,
                const BatchSource& read_local_batches, uint64_t object_bytes)
      : log_id_(log_id),
        position_(start),
        end_(end),
        read_local_batches_(read_local_batches),
        object_bytes_(object_bytes) {}

  [[nodiscard]] bool has_full_object() const {
    return get_next_multiple(position_.offset, object_bytes_) <= end_.offset;
  }

  Result<EncodedObject> encode_next_object() {
    const uint64_t end_offset = std::min(get_next_multiple(position_.offset, object_bytes_), end_.offset);
    EncodedObject object{.header = {.log_id = log_id_, .start = position_}};
    object.bytes.reserve(kObjectHeaderBytes + std::min(end_offset + kMaxBatchBytes, end_.offset) -
                         position_.offset);
    object.bytes.resize(kObjectHeaderBytes);
    while (position_.offset < end_offset) {
      const uint64_t chunk_end_offset = position_.offset + object_bytes_ / kChunksPerObject + 1;
      RWAL_RETURN_IF_ERROR(append_batches(std::min(chunk_end_offset, end_offset), object.bytes));
      object.header.chunk_ends.push_back(position_);
    }
    if (position_.offset >= end_.offset) RWAL_RETURN_IF_ERROR(check_position(position_, end_));
    object.bytes.replace(0, kObjectHeaderBytes, encode_object_header(object.header));
    return object;
  }

 private:
  Result<void> append_batches(uint64_t end_offset, std::string& bytes) {
    while (position_.offset < end_offset) {
      if (next_index_ == batches_.size()) {
        RWAL_ASSIGN_OR_RETURN(batches_, read_local_batches_({position_.batch_index + 1, kLocalReadBytes}));
        next_index_ = 0;
      }
      const Batch& batch = batches_.at(next_index_++);
      RWAL_RETURN_IF_ERROR(advance_position(position_, batch));
      bytes.append(batch.get_bytes().view());
    }
    return {};
  }

  LogId log_id_;
  LogPosition position_;
  LogPosition end_;
  const BatchSource& read_local_batches_;
  uint64_t object_bytes_;
  std::vector<Batch> batches_;  ///< The result of the last local read.
  size_t next_index_ = 0;       ///< In `batches_`, of the successor of `position_`.
};

/// Yields the end of an object.
using Upload = std::shared_future<Result<LogPosition>>;

/// `previous` is the upload of the preceding object, unless that has already succeeded.
Result<LogPosition> upload_object(ObjectStore& store, Result<EncodedObject> object, const Upload& previous) {
  // The bytes are moved so that they are freed now, and not with the last copy of the future.
  RWAL_ASSIGN_OR_RETURN(const EncodedObject encoded, std::move(object));
  RWAL_RETURN_IF_ERROR(store_object(store, encoded.header, encoded.bytes));
  if (previous.valid()) RWAL_RETURN_IF_ERROR(previous.get());
  RWAL_RETURN_IF_ERROR(store_index_entry(store, encoded.header));
  return encoded.header.get_end();
}

/// Advances `durable_end` past each object that is stored, as long as all objects before it are stored too.
Result<void> store_objects(ObjectStore& store, ObjectEncoder& encoder, const UploadOptions& options,
                           LogPosition& durable_end) {
  const std::launch policy = options.max_objects_in_flight > 1 ? std::launch::async : std::launch::deferred;
  std::deque<Upload> uploads;
  size_t remaining_count = options.max_object_count;
  while (remaining_count > 0 || !uploads.empty()) {
    if (remaining_count > 0 && uploads.size() < options.max_objects_in_flight) {
      auto object = encoder.encode_next_object();
      // A partial object is left to the next call, whose range may complete it.
      remaining_count = object && encoder.has_full_object() ? remaining_count - 1 : 0;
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

Result<LogPosition> upload_archive_range(ObjectStore& store, LogId log_id, const LogPosition& start,
                                         const LogPosition& end, const BatchSource& read_local_batches,
                                         const UploadOptions& options) {
  if (end.offset <= start.offset) {
    return make_error(ErrorCode::kInvalidArgument, "upload end_offset={} does not exceed start_offset={}",
                      end.offset, start.offset);
  }
  RWAL_RETURN_IF_ERROR(read_archive_marker(store, log_id));
  ObjectEncoder encoder(log_id, start, end, read_local_batches, options.object_bytes);
  LogPosition durable_end = start;
  const auto result = store_objects(store, encoder, options, durable_end);
  // After partial progress, a persistent error is reported by the next call.
  if (durable_end == start) return make_error(result.error());
  return durable_end;
}

Result<void> verify_archive_range(ObjectStore& store, LogId log_id, const LogPosition& start,
                                  const LogPosition& end) {
  RWAL_RETURN_IF_ERROR(read_archive_marker(store, log_id));
  // Keys are ordered by the end of their object, so the chain is followed backward.
  LogPosition position = end;
  while (position.batch_index > start.batch_index) {
    RWAL_ASSIGN_OR_RETURN(const auto name, find_object(store, log_id, position.batch_index));
    if (!name || name->last_batch_index != position.batch_index) {
      return make_error(ErrorCode::kNotFound,
                        "the archive has no object of log_id={:016x} that ends at batch_index={}", log_id,
                        position.batch_index);
    }
    RWAL_ASSIGN_OR_RETURN(const ObjectHeader header, read_object_header(store, *name));
    RWAL_RETURN_IF_ERROR(check_position(header.get_end(), position));
    RWAL_RETURN_IF_ERROR(check_object_size(store, header));
    position = header.start;
  }
  if (position.batch_index < start.batch_index) return {};
  return check_position(position, start);
}

}  // namespace rwal
