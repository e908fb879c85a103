#include "recovery/trim_check.h"

#include <algorithm>

#include "archive/read/archive_reader.h"
#include "archive/upload/archive_upload.h"

namespace rwal {
namespace {

/// Advances `next_index` past each intact archived batch through `last_index`.
Result<void> scan_archived_range(ObjectStore& archive, const StoredLog& log, BatchIndex& next_index,
                                 BatchIndex last_index) {
  ArchiveReader reader(archive, log.identity.log_id);
  reader.set_view(log.state.get_archive_view());
  return reader.scan_batches(
      next_index,
      [&](const Batch& batch) {
        next_index = batch.get_index() + 1;
        return Result<void>();
      },
      last_index);
}

/// Requires an intact header, which has the digest from which the object's chain continues.
Result<std::optional<UploadJob>> plan_object_replacement(ObjectStore& archive, const StoppedReplica& replica,
                                                         const StoredLog& log, BatchIndex index) {
  RWAL_ASSIGN_OR_RETURN(const auto names, list_objects(archive, log.identity.log_id, index));
  for (const ObjectName& name : names) {
    if (name.first_batch_index > index) continue;
    const Result<StoredObject> object = StoredObject::open(archive, name);
    if (is_damage(object)) continue;
    RWAL_RETURN_IF_ERROR(object);
    const ObjectHeader& header = object->header;
    UploadJob job{header.get_previous(), header.start.position, header.get_end().position, header.extent,
                  replica.read_intact_batches(log, header.start.position, name.last_batch_index)};
    job.time_runs = header.time_runs;
    if (!job.cached_batches.empty() && job.cached_batches.back().get_end() == job.end) return job;
  }
  return std::nullopt;
}

}  // namespace

Result<TrimCheck> check_recovery_trim(ObjectStore& archive, const StoppedReplica& replica,
                                      const StoredLog& log, std::span<const SegmentDamage> damages,
                                      const LogPosition& trim_end) {
  TrimCheck check;
  for (BatchIndex index = log.state.trimmed.batch_index + 1; index <= trim_end.batch_index;) {
    const Result<void> scan = scan_archived_range(archive, log, index, trim_end.batch_index);
    if (scan) break;
    if (!is_damage(scan)) return make_error(scan.error());
    const auto damage = std::ranges::find_if(damages, [&](const SegmentDamage& entry) {
      return entry.range.start.batch_index < index && index <= entry.range.end.batch_index;
    });
    if (damage != damages.end()) {
      check.report += fmt::format("lost: part of lsn={} to lsn={}, which is damaged in the archive too: {}\n",
                                  damage->range.start.lsn + 1, damage->range.end.lsn, scan.error().message);
      index = damage->range.end.batch_index + 1;
      continue;
    }
    RWAL_ASSIGN_OR_RETURN(auto job, plan_object_replacement(archive, replica, log, index));
    if (!job) {
      return make_error(
          ErrorCode::kCorruption,
          "nothing was changed; the trim through lsn={} would remove the only intact copy of "
          "batch_index={}. Recover another node, or copy the object from a backup; to give that copy up, "
          "move its segment file away: {}",
          trim_end.lsn, index, scan.error().message);
    }
    index = job->end.batch_index + 1;
    check.uploads.push_back(std::move(*job));
  }
  return check;
}

Result<void> replace_damaged_objects(ObjectStore& archive, const StoredLog& log,
                                     std::span<const UploadJob> uploads) {
  for (const UploadJob& job : uploads) {
    RWAL_RETURN_IF_ERROR(upload_archive_range(archive, log.identity.log_id, job, {}, {}));
    BatchIndex index = job.start.batch_index + 1;
    RWAL_RETURN_IF_ERROR(scan_archived_range(archive, log, index, job.end.batch_index));
  }
  return {};
}

}  // namespace rwal
