#pragma once

#include "archive/read/archive_reader.h"
#include "rwal/utc_time.h"

namespace rwal {

/// Returns the lsn of the first archived commit at or after `time`, in the run of times that a cluster would
/// search, or the lsn after that run. Fails with kTrimmed if that commit may have expired or be in a gap.
Result<Lsn> find_archived_lsn(ArchiveReader& reader, UtcTime time);

/// The first batch and the first commit at or after a time.
struct TimeBoundary {
  BatchIndex batch_index;
  Lsn lsn;
};

/// Like `find_archived_lsn`. The batch may have no commit.
Result<TimeBoundary> find_archived_boundary(ArchiveReader& reader, UtcTime time);

}  // namespace rwal
