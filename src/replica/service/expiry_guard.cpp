#include "replica/service/expiry_guard.h"

namespace rwal {

Result<void> check_archive_retention(const LogState& state, const ChainPoint& end, Duration min_retention,
                                     Duration unix_time) {
  const BatchIndex first_index = state.archive.extent.expired.get_index() + 1;
  for (const TimeRun& run : state.time_runs.runs) {
    if (std::max(run.first_batch_index, first_index) > std::min(run.last_batch_index, end.get_index()))
      continue;
    Duration last_time = run.last_batch_index <= end.get_index()
                             ? run.last_unix_time
                             : std::max(run.first_unix_time, end.unix_time);
    // A time in the future is wrong. The true one precedes the reset that corrected it.
    for (const TimeRun& later : state.time_runs.runs) {
      if (last_time > unix_time && later.first_batch_index > run.first_batch_index)
        last_time = later.first_unix_time;
    }
    if (last_time > unix_time - min_retention) {
      return make_error(ErrorCode::kInvalidArgument,
                        "expiry through lsn={} includes time={}, but min_archive_retention keeps the history "
                        "after time={}",
                        end.position.lsn, format_utc_time(UtcTime(last_time)),
                        format_utc_time(UtcTime(unix_time - min_retention)));
    }
  }
  return {};
}

}  // namespace rwal
