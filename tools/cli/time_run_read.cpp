#include "cli/time_run_read.h"

#include <fmt/ranges.h>

namespace rwal {

Result<void> print_time_runs(const TimeRuns& runs, const ReadRange& range,
                             const std::function<Result<void>(const TimeRun&)>& print_run) {
  RWAL_ASSIGN_OR_RETURN(const auto selected, runs.select_runs(range.from_time, range.to_time));
  std::vector<std::string> failures;
  for (const TimeRun& run : selected) {
    const Result<void> result = print_run(run);
    if (result) continue;
    if (result.error().code != ErrorCode::kTrimmed)
      return make_error(create_time_run_error(run, result.error()));
    failures.push_back(create_time_run_error(run, result.error()).message);
  }
  if (failures.empty()) return {};
  return make_error(ErrorCode::kTrimmed, "{}", fmt::join(failures, "; "));
}

}  // namespace rwal
