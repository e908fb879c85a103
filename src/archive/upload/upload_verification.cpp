#include "archive/upload/upload_verification.h"

#include <algorithm>
#include <future>
#include <map>

#include "archive/format/archive_marker.h"
#include "archive/format/fork_mark.h"
#include "archive/format/object_catalog.h"

namespace rwal {
namespace {

Result<std::vector<uint32_t>> read_batch_checksums(const StoredObject& object, size_t chunk_index) {
  RWAL_ASSIGN_OR_RETURN(const Chunk chunk, object.read_chunk(chunk_index));
  std::vector<uint32_t> checksums;
  checksums.reserve(chunk.size());
  for (const auto& [batch, hash] : chunk) checksums.push_back(batch.get_header().checksum);
  return checksums;
}

class RangeVerifier {
 public:
  RangeVerifier(ObjectStore& store, LogId log_id, const VerificationJob& job, std::launch policy)
      : store_(store), log_id_(log_id), job_(job), policy_(policy) {}

  /// Keys are ordered by the end of their object, so the chain is followed backward.
  Result<ArchiveRecord> verify_chain() {
    ArchiveRecord record{job_.end.position, job_.end.digest, job_.end.unix_time};
    ChainPoint point = job_.end;
    while (point.get_index() > job_.start.get_index()) {
      RWAL_ASSIGN_OR_RETURN(const StoredObject object, verify_object_at(point));
      const LogPosition& start = object.header.start.position;
      if (start.batch_index < job_.start.get_index()) {
        RWAL_ASSIGN_OR_RETURN(point, object.read_point(job_.start.get_index()));
      } else {
        point = object.header.get_previous();
        if (point.position.lsn != start.lsn && !record.last_gap) record.last_gap = {point, start};
      }
    }
    if (point == job_.start) return record;
    return make_error(
        ErrorCode::kCorruption,
        "the uploaded objects continue batch_index={} digest={}, expected batch_index={} digest={}",
        point.get_index(), format_digest(point.digest), job_.start.get_index(),
        format_digest(job_.start.digest));
  }

  /// Compares the other objects that overlap the range with the verified ones.
  Result<void> mark_other_branch() {
    const BatchIndex first_index = job_.start.get_index() + 1;
    RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(store_, log_id_));
    if (fork_index && *fork_index <= first_index) return {};
    size_t later_count = 0;
    return visit_objects(store_, log_id_, first_index, [&](const ObjectName& name) -> Result<bool> {
      const Result<bool> is_different = has_different_batch(name);
      if (!is_different && !is_damage(is_different)) return make_error(is_different.error());
      if (!is_different.value_or(false))
        return name.last_batch_index <= job_.end.get_index() || ++later_count < kObjectsPerListing;
      RWAL_RETURN_IF_ERROR(write_fork_mark(store_, log_id_, first_index));
      return false;
    });
  }

 private:
  Result<StoredObject> verify_object_at(const ChainPoint& end) {
    Result<StoredObject> object = make_error(
        ErrorCode::kCorruption,
        "the archive has no object of log_id={:016x} that ends at batch_index={} with digest={}; check that "
        "archive_url names the same store on all nodes",
        log_id_, end.get_index(), format_digest(end.digest));
    RWAL_ASSIGN_OR_RETURN(const auto names, list_objects(store_, log_id_, end.get_index()));
    for (const ObjectName& name : names) {
      if (name.ends_at(end) && is_damage(object)) object = verify_object(name, end);
    }
    return object;
  }

  Result<StoredObject> verify_object(const ObjectName& name, const ChainPoint& end) {
    RWAL_ASSIGN_OR_RETURN(StoredObject object, StoredObject::open(store_, name));
    if (object.header.get_end() != end) {
      return make_error(ErrorCode::kCorruption, "archive object key={} does not end with digest={}",
                        name.format_data_key(), format_digest(end.digest));
    }
    std::vector<std::future<Result<std::vector<uint32_t>>>> downloads(object.header.chunks.size());
    for (size_t index = 0; index < downloads.size(); ++index)
      downloads[index] = std::async(policy_, read_batch_checksums, std::cref(object), index);
    for (size_t index = 0; index < downloads.size(); ++index) {
      RWAL_ASSIGN_OR_RETURN(checksums_[object.header.chunks[index].end.get_index()], downloads[index].get());
    }
    verified_names_.push_back(name);
    return object;
  }

  /// A batch's checksum covers all earlier batches, so one comparison suffices.
  [[nodiscard]] Result<bool> has_different_batch(const ObjectName& name) const {
    const BatchIndex index = std::min(name.last_batch_index, job_.end.get_index());
    const auto& [chunk_end, checksums] = *checksums_.lower_bound(index);
    const bool is_in_gap = chunk_end - index >= checksums.size();
    if (is_in_gap || name.first_batch_index > index || std::ranges::count(verified_names_, name) != 0)
      return false;
    RWAL_ASSIGN_OR_RETURN(const StoredObject object, StoredObject::open(store_, name));
    RWAL_ASSIGN_OR_RETURN(const ChainPoint point, object.read_point(index));
    return point.position.checksum != checksums[checksums.size() - 1 - (chunk_end - index)];
  }

  ObjectStore& store_;
  LogId log_id_;
  const VerificationJob& job_;
  std::launch policy_;
  std::vector<ObjectName> verified_names_;
  std::map<BatchIndex, std::vector<uint32_t>> checksums_;  ///< Of the batches of each chunk, by its end.
};

}  // namespace

Result<ArchiveRecord> verify_archive_range(ObjectStore& store, LogId log_id, const VerificationJob& job,
                                           bool uses_threads) {
  RWAL_RETURN_IF_ERROR(read_archive_marker(store, log_id));
  RangeVerifier verifier(store, log_id, job, uses_threads ? std::launch::async : std::launch::deferred);
  RWAL_ASSIGN_OR_RETURN(ArchiveRecord record, verifier.verify_chain());
  RWAL_RETURN_IF_ERROR(verifier.mark_other_branch());
  return record;
}

}  // namespace rwal
