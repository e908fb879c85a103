#pragma once

#include <boost/mp11/algorithm.hpp>
#include <random>

#include "replica/log/environment.h"
#include "replica/log/replica_options.h"

namespace rwal {

/// A piece of archive work, which is submitted again until it succeeds. The result of a job whose task has
/// been destroyed or reset is ignored.
struct ArchiveTask {
  uint64_t job_id = 0;         ///< 0 while no job runs.
  std::optional<Error> error;  ///< Of the last job.
  unsigned failure_count = 0;
  TimePoint retry_time;
  uint64_t max_transferred_bytes = 0;  ///< Of any of its jobs.
};

/// Submits the jobs of archive tasks, counts those that run, and spaces their retries.
class ArchiveJobTable {
 public:
  ArchiveJobTable(const ReplicaOptions& options, const TimePoint& now, ArchivePort* archive,
                  ReplicaObserver& observer)
      : options_(options), now_(now), archive_(archive), observer_(observer), random_(options.random_seed) {}

  [[nodiscard]] bool can_submit(const ArchiveTask& task) const {
    return task.job_id == 0 && now_ >= task.retry_time;
  }
  void submit_job(ArchiveTask& task, ArchiveJob job);
  /// Call for each result, also if its task no longer exists.
  void remove_job(const ArchiveJobResult& result) { --running_counts_.at(result.index()); }
  /// Returns true if the job of `task` has succeeded.
  bool finish_job(ArchiveTask& task, const ArchiveJobResult& result);
  /// Returns true if the job of `task` has transferred more than at the last call, and than each earlier job
  /// of `task`.
  bool poll_progress(ArchiveTask& task) const;

  [[nodiscard]] bool is_empty() const { return running_counts_ == decltype(running_counts_){}; }
  /// Includes the jobs of canceled tasks, which still use memory.
  template <typename Job>
  [[nodiscard]] size_t get_running_count() const {
    return std::get<boost::mp11::mp_find<ArchiveJob, Job>::value>(running_counts_);
  }

 private:
  const ReplicaOptions& options_;
  const TimePoint& now_;
  ArchivePort* archive_;
  ReplicaObserver& observer_;
  std::minstd_rand random_;
  uint64_t last_job_id_ = 0;
  TimePoint next_warning_time_;
  std::array<size_t, std::variant_size_v<ArchiveJob>> running_counts_{};
};

}  // namespace rwal
