#pragma once

#include <functional>

#include "cli/read_range.h"
#include "replica/log/time_runs.h"

namespace rwal {

/// Calls `print_run` for each of several `runs` that overlaps the times of `range`. If the history of a run
/// is trimmed, it prints the other runs and then fails with kTrimmed.
Result<void> print_time_runs(const TimeRuns& runs, const ReadRange& range,
                             const std::function<Result<void>(const TimeRun&)>& print_run);

}  // namespace rwal
