#pragma once

#include "replica/log/local_log.h"
#include "replica/maintenance/storage_scheduler.h"
#include "replica/maintenance/upload_pacer.h"

namespace rwal {

/// Decides when the uploader starts an upload, and what that contains.
class UploadPlanner {
 public:
  UploadPlanner(const ReplicaOptions& options, const TimePoint& now, const LocalLog& log,
                StorageScheduler& scheduler)
      : options_(options), now_(now), log_(log), scheduler_(scheduler) {}

  /// Returns the upload of the object that is due after `previous`, the end of the chain so far.
  std::optional<UploadJob> plan_upload(const ChainPoint& previous, bool requires_snapshot);
  /// `object` is the result of the last planned upload.
  void record_success(const PreparedObject& object);
  /// The next upload does not wait for `archive_interval`.
  void skip_interval() { partial_upload_time_ = now_; }

 private:
  /// Returns when an object that is not full is due. That is within `archive_interval`.
  [[nodiscard]] TimePoint get_next_upload_time() const;
  [[nodiscard]] bool is_upload_due(const LogPosition& start, const LogPosition& end);
  void add_snapshot_if_due(UploadJob& job, bool requires_snapshot);
  void add_cached_batches(UploadJob& job) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const LocalLog& log_;
  StorageScheduler& scheduler_;
  UploadPacer pacer_{options_.failure_timeout};
  TimePoint partial_upload_time_;
  LogPosition snapshot_position_;
  std::optional<LogPosition> pending_snapshot_position_;
  uint64_t uploads_since_snapshot_ = 0;
  // Of the last planned upload.
  TimePoint planned_time_;
  LogPosition planned_start_;
  uint64_t planned_log_offset_ = 0;
  bool reads_disk_ = false;
  uint64_t io_bytes_ = 0;
};

}  // namespace rwal
