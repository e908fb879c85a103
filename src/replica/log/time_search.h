#pragma once

#include "replica/log/batch_cursor.h"

namespace rwal {

/// Finds the first commit of `run` at or after a time, by bisection of the committed log.
class TimeSearch {
 public:
  TimeSearch(const LocalLog& log, BatchLoader& loader, const TimeRun& run, Duration unix_time);

  /// Returns the commit's lsn, or the one after the searched range if there is none. Returns nothing while a
  /// read is pending. Fails with kTrimmed if the commit may be one that is no longer retained, and with
  /// kUnavailable if it may also be one that this node has not received.
  Result<std::optional<Lsn>> advance();
  /// Returns the read for which `advance` waits, or null.
  [[nodiscard]] const BatchLoader::PendingRead& get_pending_read() const {
    return probe_ ? probe_->get_pending_read() : archive_read_;
  }

 private:
  Result<std::optional<Lsn>> bisect_run();
  Result<std::optional<Lsn>> search_trimmed_batches();

  const LocalLog* log_;
  BatchLoader* loader_;
  TimeRun run_;
  Duration unix_time_;
  LogPosition trimmed_;
  Lsn low_lsn_;      ///< The live commits of the run below it are too early.
  Lsn high_lsn_;     ///< The searched commits from here on are late enough.
  bool is_bounded_;  ///< False while the result may exceed `high_lsn_`.
  std::optional<BatchCursor> probe_;
  BatchLoader::PendingRead archive_read_;
  Lsn archived_lsn_;  ///< When `archive_read_` started.
};

}  // namespace rwal
