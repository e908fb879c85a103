#include "archive/upload/upload_verification.h"

#include <algorithm>
#include <map>

#include "archive/format/archive_marker.h"
#include "archive/format/fork_mark.h"
#include "archive/read/object_stream.h"

namespace rwal {
namespace {

class RangeVerifier {
 public:
  RangeVerifier(ObjectStore& store, LogId log_id, const VerificationJob& job,
                const ProgressHandler& report_progress, VerifiedObjects* verified_objects)
      : store_(store),
        log_id_(log_id),
        job_(job),
        report_progress_(report_progress),
        verified_objects_(verified_objects) {}

  /// Lists the objects that may overlap the range.
  Result<void> list_names() {
    size_t later_count = 0;
    return visit_objects(store_, log_id_, job_.start.get_index() + 1, [&](const ObjectName& name) {
      names_.push_back(name);
      return name.last_batch_index <= job_.end.get_index() || ++later_count < kObjectsPerListing;
    });
  }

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
    for (const ObjectName& name : names_) {
      const Result<bool> is_different = has_different_batch(name);
      if (!is_damage(is_different)) RWAL_RETURN_IF_ERROR(ignore_cold_storage(is_different));
      if (!is_different.value_or(false)) continue;
      RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(store_, log_id_));
      return fork_index && *fork_index <= first_index ? Result<void>()
                                                      : write_fork_mark(store_, log_id_, first_index);
    }
    return {};
  }

 private:
  Result<StoredObject> verify_object_at(const ChainPoint& end) {
    Result<StoredObject> object = make_error(
        ErrorCode::kCorruption,
        "the archive has no object of log_id={:016x} that ends at batch_index={} with digest={}; check that "
        "archive_url names the same store on all nodes",
        log_id_, end.get_index(), format_digest(end.digest));
    for (const ObjectName& name : names_) {
      if (name.ends_at(end) && is_damage(object)) object = verify_object(name, end);
    }
    return object;
  }

  Result<StoredObject> verify_object(const ObjectName& name, const ChainPoint& end) {
    const auto record_checksums = [&](const Chunk& chunk) {
      std::vector<uint32_t>& checksums = checksums_[chunk.back().batch.get_index()];
      checksums.clear();
      for (const auto& [batch, hash] : chunk) checksums.push_back(batch.get_header().checksum);
    };
    std::optional<ObjectFingerprinter> fingerprinter;
    if (verified_objects_ != nullptr) fingerprinter.emplace();
    auto streamed = stream_chunks(store_, name, record_checksums, [&](std::string_view bytes) {
      report_progress_(downloaded_bytes_ += bytes.size());
      if (fingerprinter) fingerprinter->add_bytes(bytes);
    });
    // The live log still has these batches, so they are uploaded again.
    if (is_in_cold_storage(streamed))
      return make_error(ErrorCode::kCorruption, "{}", streamed.error().message);
    RWAL_ASSIGN_OR_RETURN(StoredObject object, std::move(streamed));
    if (object.header.get_end() != end) {
      return make_error(ErrorCode::kCorruption, "archive object key={} does not end with digest={}",
                        name.format_data_key(), format_digest(end.digest));
    }
    verified_names_.push_back(name);
    if (fingerprinter)
      verified_objects_->add_object(name,
                                    {fingerprinter->finish_fingerprint(), object.header.get_previous()});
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
  const ProgressHandler& report_progress_;
  VerifiedObjects* verified_objects_;
  uint64_t downloaded_bytes_ = 0;
  std::vector<ObjectName> names_;
  std::vector<ObjectName> verified_names_;
  std::map<BatchIndex, std::vector<uint32_t>> checksums_;  ///< Of the batches of each chunk, by its end.
};

}  // namespace

Result<ArchiveRecord> verify_archive_range(ObjectStore& store, LogId log_id, const VerificationJob& job,
                                           const ProgressHandler& report_progress,
                                           VerifiedObjects* verified_objects) {
  RWAL_RETURN_IF_ERROR(check_archive_marker(store, log_id));
  RangeVerifier verifier(store, log_id, job, report_progress, verified_objects);
  RWAL_RETURN_IF_ERROR(verifier.list_names());
  RWAL_ASSIGN_OR_RETURN(ArchiveRecord record, verifier.verify_chain());
  RWAL_RETURN_IF_ERROR(verifier.mark_other_branch());
  return record;
}

}  // namespace rwal
