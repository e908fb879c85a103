#pragma once

#include "archive/audit/archive_audit.h"
#include "archive/read/archive_reader.h"
#include "replica/log/time_runs.h"

namespace rwal {

/// Returns the runs of times of the archived history. A `last_unix_time` that the archive does not show is
/// `Duration::max()`. Fails with kCorruption if the stored start of a run differs from its batch.
Result<TimeRuns> load_time_runs(ArchiveReader& reader);

/// Returns the commits of `run` from `from_time` through `to_time`; `last` is below `first` if there is none.
/// Fails with kTrimmed if either end may have expired or be in a gap.
Result<LsnRange> find_archived_range(ArchiveReader& reader, const TimeRun& run,
                                     std::optional<UtcTime> from_time, std::optional<UtcTime> to_time);

/// The first batch and the first commit at or after a time.
struct TimeBoundary {
  BatchIndex batch_index;
  Lsn lsn;
};

/// Returns the position that has all commits before `time` on one side, and all others on the other side.
/// Fails with kInvalidArgument, and names the runs, if there is none. Also fails like `find_archived_range`.
Result<TimeBoundary> find_archived_boundary(ArchiveReader& reader, UtcTime time);

}  // namespace rwal
