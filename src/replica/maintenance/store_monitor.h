#pragma once

#include "format/archive_jobs.h"
#include "replica/log/local_log.h"

namespace rwal {

/// Checks that this node's store holds what the log has recorded: at the start, periodically, and when
/// some node misses a live batch.
class StoreMonitor {
 public:
  StoreMonitor(const ReplicaOptions& options, const TimePoint& now, const LocalLog& log)
      : options_(options), now_(now), log_(log) {}

  /// `suspect_index` is a live batch that some node did not find. `has_failure` is true while another job
  /// for the store fails.
  std::optional<StoreCheckJob> plan_check(std::optional<BatchIndex> suspect_index, bool has_failure = false);
  void record_success(const StoreCheck& check);
  /// Call when the log has rewound its archive.
  void restart_checks();
  void request_full_check();
  /// Returns true if the last check found no fault, and nothing has been archived since. Only the initial log
  /// repeats its checks in that state.
  [[nodiscard]] bool is_idle() const;
  void add_problems(std::vector<Problem>& problems) const;

 private:
  [[nodiscard]] bool is_check_due(bool has_failure) const;
  [[nodiscard]] bool has_found_no_fault() const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const LocalLog& log_;
  StoreCheck last_check_;
  TimePoint check_time_;
  TimePoint full_check_time_;
  TimePoint busy_check_time_;
  bool is_full_check_ = false;
  bool has_scanned_history_ = false;  ///< The first pass of the loss scan has ended.
  std::optional<BatchIndex> suspect_index_;
  std::optional<BatchIndex> checked_index_;  ///< The archived end when the last successful check started.
  BatchIndex planned_index_;
};

}  // namespace rwal
