#pragma once

#include <deque>

#include "protocol/archive_report.h"
#include "replica/maintenance/archive_job_table.h"

namespace rwal {

/// Verifies the objects of the uploader's run concurrently, and reports those that continue the archive's
/// head.
class VerificationPipeline {
 public:
  explicit VerificationPipeline(ArchiveJobTable& jobs) : jobs_(jobs) {}

  /// `head` is the end of the archive that the log has recorded.
  void submit_jobs(const ChainPoint& head, const std::optional<UploadRun>& run);
  /// Ignores the jobs of other components.
  void handle_job_result(uint64_t job_id, const ArchiveJobResult& result);
  /// Also discards the results.
  void cancel_jobs();

  [[nodiscard]] std::optional<VerifiedRange> create_report() const;
  [[nodiscard]] uint64_t get_rejected_run_id() const { return rejected_run_id_; }
  [[nodiscard]] uint64_t get_progress_count() const { return progress_count_; }
  [[nodiscard]] std::optional<Error> find_error() const;

 private:
  struct Range {
    VerificationJob job;
    std::optional<ArchiveRecord> record;  ///< Set once it is verified.
    ArchiveTask task;
  };

  void add_ranges(const ChainPoint& head, const UploadRun& run);
  /// Keeps the consecutive verified ranges.
  void remove_incomplete_ranges();

  ArchiveJobTable& jobs_;
  std::deque<Range> ranges_;  ///< Consecutive. The first one starts at the head.
  uint64_t run_id_ = 0;
  uint64_t rejected_run_id_ = 0;
  ArchiveTask rejection_;  ///< The task that caused the last rejection, until the head advances.
  uint64_t progress_count_ = 0;
};

}  // namespace rwal
