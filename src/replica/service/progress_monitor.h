#pragma once

#include "replica/log/retention.h"

namespace rwal {

/// Measures how fast the log fills, and for how long commits and archiving have not advanced.
class ProgressMonitor {
 public:
  ProgressMonitor(const ReplicaOptions& options, const TimePoint& now, const Retention& retention,
                  const LocalLog& log)
      : options_(options), now_(now), retention_(retention), log_(log) {}

  /// `is_commit_waiting` says that a commit waits for its confirmation, or would if there were one.
  void handle_tick(bool is_synchronized, bool is_commit_waiting);

  /// Returns the segment space that the log consumes per second, with framing and padding.
  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }
  /// Returns true if commits have waited for longer than it takes to replace a member.
  /// A member has completed no flush for `time_without_flush`, so a commit could have waited that long.
  [[nodiscard]] bool are_commits_stalled(Duration time_without_flush) const;
  /// Returns true if commits have waited from one tick to the next, and none was confirmed.
  [[nodiscard]] bool has_commit_waited() const {
    return commit_wait_time_ && *commit_wait_time_ < tick_time_;
  }
  [[nodiscard]] bool is_archive_stalled() const;

 private:
  void sample_space(bool is_synchronized);
  /// Returns the used space of the current segment, and of those that end after `segment_end_index_`.
  [[nodiscard]] uint64_t get_recent_bytes() const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const Retention& retention_;
  const LocalLog& log_;

  BatchIndex segment_end_index_;
  uint64_t recent_bytes_ = 0;
  uint64_t consumed_bytes_ = 0;  ///< Since `rate_sample_time_`.
  TimePoint rate_sample_time_;
  double bytes_per_second_ = 0;

  TimePoint tick_time_;
  BatchIndex commit_index_;
  std::optional<TimePoint> commit_wait_time_;
  Lsn archived_lsn_;
  std::optional<TimePoint> archive_wait_time_;
};

}  // namespace rwal
