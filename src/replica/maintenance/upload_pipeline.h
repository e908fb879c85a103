#pragma once

#include <deque>

#include "protocol/archive_report.h"
#include "replica/maintenance/archive_job_table.h"
#include "replica/maintenance/upload_planner.h"

namespace rwal {

/// The uploader's objects that the log has not recorded yet. They are hashed in order, and then stored and
/// indexed concurrently. A failed step is repeated for its object alone. See journal/archive-pipeline.md.
class UploadPipeline {
 public:
  UploadPipeline(const ReplicaOptions& options, const TimePoint& now, const LocalLog& log,
                 StorageScheduler& scheduler, ArchiveJobTable& jobs)
      : options_(options), log_(log), jobs_(jobs), planner_(options, now, log, scheduler) {}

  /// Forgets the objects that the log has recorded, or has recycled before they were stored.
  void remove_obsolete_objects();
  void submit_jobs();
  /// Ignores the jobs of other components.
  void handle_job_result(uint64_t job_id, const ArchiveJobResult& result);
  /// Keeps the complete objects, from which a later `submit_jobs` continues.
  void cancel_jobs();
  /// Starts a new run, which uploads all unrecorded objects again without waiting for `archive_interval`.
  void restart_run();

  /// Returns the consecutive objects that are stored and indexed, if there are any.
  [[nodiscard]] std::optional<UploadRun> create_report() const;
  [[nodiscard]] uint64_t get_run_id() const { return run_id_; }
  [[nodiscard]] uint64_t get_progress_count() const { return progress_count_; }
  [[nodiscard]] std::optional<Error> find_error() const;

 private:
  struct Object {
    PreparedObject prepared;  ///< Its `content` is null once it is stored.
    IndexJob index_job;
    bool is_indexed = false;
    ArchiveTask task;
  };

  void submit_transfers();
  void prepare_next_object();

  const ReplicaOptions& options_;
  const LocalLog& log_;
  ArchiveJobTable& jobs_;
  UploadPlanner planner_;
  uint64_t run_id_ = options_.random_seed | 1U;
  uint64_t progress_count_ = 0;
  bool requires_snapshot_ = true;
  ArchiveTask preparation_;
  std::deque<Object> objects_;
  PreparedObject last_recorded_;  ///< Its header saves the requests for that of the head.
};

}  // namespace rwal
