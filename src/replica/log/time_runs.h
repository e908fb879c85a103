#pragma once

#include <optional>
#include <vector>

#include "format/archive_chain.h"
#include "format/batch.h"
#include "rwal/utc_time.h"

namespace rwal {

/// The times of a log's batches. There is one run, and one more for each reset that moved the time back.
struct TimeRuns {
  std::vector<TimeRun> runs;

  /// Also discards what it knows of batches from `header` on, which `rwal recover` may have removed.
  void apply_batch(const BatchHeader& header);

  /// Returns zero if no batch has a time.
  [[nodiscard]] Duration get_last_time() const {
    return runs.empty() ? Duration{} : runs.back().last_unix_time;
  }
  /// Returns, in lsn order, each run that may have a commit from `from_time` through `to_time`, and the last
  /// run, which can still grow. Without `from_time`, that includes the first run if commits without a time
  /// precede it. Fails with kNotFound if such commits may be on either side of a given time.
  [[nodiscard]] Result<std::vector<TimeRun>> select_runs(std::optional<UtcTime> from_time,
                                                         std::optional<UtcTime> to_time) const;
  /// Returns the first run that may have a commit at or after `unix_time`, or else the last run. Omits the
  /// runs that end before `min_lsn`. Fails like `select_runs`.
  [[nodiscard]] Result<TimeRun> select_run(Duration unix_time, Lsn min_lsn = {}) const;
};

/// Returns the lsns and the times of `run`, for an error message.
std::string format_time_run(const TimeRun& run);
/// Returns `cause`, with a message that names the run whose search has failed.
Error create_time_run_error(const TimeRun& run, const Error& cause);

}  // namespace rwal
