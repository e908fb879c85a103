#pragma once

#include "format/archive_jobs.h"
#include "replica/log/local_log.h"

namespace rwal {

/// Plans the jobs that give a log from `rwal restore --source` its own objects, and reports its dependence on
/// the source. The uploader copies; the other nodes only read the progress from the store.
class HistoryCopyPlanner {
 public:
  HistoryCopyPlanner(const ReplicaOptions& options, const TimePoint& now) : options_(options), now_(now) {}

  std::optional<HistoryCopyJob> plan_job(const LogState& state, bool is_uploader);
  void record_progress(const HistoryCopyProgress& progress);
  void add_problems(const LogState& state, std::vector<Problem>& problems) const;

 private:
  const ReplicaOptions& options_;
  const TimePoint& now_;
  std::optional<HistoryCopyProgress> progress_;
  HistoryCopyJob last_job_;
  /// The first loss of the current pass over the inherited history.
  std::optional<std::pair<BatchIndex, Error>> loss_;
  TimePoint job_time_;
};

}  // namespace rwal
