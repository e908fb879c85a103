#pragma once

#include "replica/log/time_runs.h"

namespace rwal {

/// Returns the value of `ArchiveRecord::time_table`. It merges the oldest runs to bound the size of the
/// record.
std::vector<TimeTableEntry> create_time_table(const TimeRuns& time_runs);

}  // namespace rwal
