#pragma once

#include <deque>

#include "protocol/archive_report.h"
#include "replica/log/log_state.h"
#include "replica/maintenance/archive_job_table.h"

namespace rwal {

/// On the checker: verifies concurrently the objects whose batches the primary is about to recycle.
class RecyclingCheckPipeline {
 public:
  RecyclingCheckPipeline(const ReplicaOptions& options, const TimePoint& now, ArchiveJobTable& jobs)
      : options_(options), now_(now), jobs_(jobs) {}

  /// Checks the live batches of `state` through the first archive point at or after `requested_index`.
  void submit_jobs(const LogState& state, BatchIndex requested_index);
  /// Ignores the jobs of other components.
  void handle_job_result(uint64_t job_id, const ArchiveJobResult& result);
  /// Also discards the results.
  void cancel_jobs() { ranges_.clear(); }

  [[nodiscard]] RecyclingCheckReport create_report() const;
  /// Returns a live batch for which the last check found no intact object.
  [[nodiscard]] std::optional<BatchIndex> find_missing_index() const;
  /// Returns the last error until its range is trimmed, also after another node has become the checker.
  [[nodiscard]] std::optional<Error> find_error(BatchIndex trimmed_index) const;

 private:
  struct Range {
    LogPosition start;
    ChainPoint end;
    TimePoint expiry_time;  ///< Its objects count as intact until then.
    std::optional<BatchIndex> missing_index;
    ArchiveTask task;
  };

  /// Returns false if the ranges already reach `requested_index`, or the head of the archive.
  bool add_range(const LogState& state, BatchIndex requested_index);

  const ReplicaOptions& options_;
  const TimePoint& now_;
  ArchiveJobTable& jobs_;
  std::deque<Range> ranges_;  ///< Consecutive. The first one starts with the live log.
  uint64_t progress_count_ = 0;
  std::optional<Error> last_error_;
  BatchIndex failed_end_index_;  ///< Of the range with `last_error_`.
};

}  // namespace rwal
