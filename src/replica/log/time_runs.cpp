#include "replica/log/time_runs.h"

#include <algorithm>

#include "format/untimed_commits.h"

namespace rwal {

void TimeRuns::apply_batch(const BatchHeader& header) {
  const Duration unix_time(header.unix_time_ns);
  if (unix_time == Duration{}) return;
  while (!runs.empty() && runs.back().first_batch_index >= header.batch_index) runs.pop_back();
  if (runs.empty() || unix_time < get_last_time()) {
    if (!runs.empty()) {
      runs.back().last_batch_index = header.batch_index - 1;
      runs.back().last_lsn = header.first_lsn - 1;
    }
    runs.push_back({.first_batch_index = header.batch_index,
                    .first_lsn = header.first_lsn,
                    .first_unix_time = unix_time});
  }
  TimeRun& run = runs.back();
  run.last_batch_index = header.batch_index;
  run.last_lsn = header.first_lsn + header.commit_count - 1;
  run.last_unix_time = unix_time;
}

Result<std::vector<TimeRun>> TimeRuns::select_runs(std::optional<UtcTime> from_time,
                                                   std::optional<UtcTime> to_time) const {
  if (runs.empty())
    return make_error(ErrorCode::kNotFound, "no commit has a time: release 0.1 wrote them all");
  const TimeRun& first = runs.front();
  const bool has_untimed_commits = first.first_lsn > Lsn{1};
  const UtcTime max_time = to_time.value_or(UtcTime::max());
  if (const UtcTime time = from_time.value_or(max_time);
      has_untimed_commits && time < UtcTime(first.first_unix_time)) {
    return make_error(create_untimed_commit_error(time, UtcTime(first.first_unix_time), first.first_lsn - 1));
  }
  std::vector<TimeRun> selected;
  std::ranges::copy_if(runs, std::back_inserter(selected), [&](const TimeRun& run) {
    if (&run == &runs.back() || (&run == &first && has_untimed_commits && !from_time)) return true;
    return run.first_lsn <= run.last_lsn && UtcTime(run.first_unix_time) <= max_time &&
           UtcTime(run.last_unix_time) >= from_time.value_or(UtcTime::min());
  });
  return selected;
}

Result<TimeRun> TimeRuns::select_run(Duration unix_time, Lsn min_lsn) const {
  RWAL_ASSIGN_OR_RETURN(const auto selected, select_runs(UtcTime(unix_time), std::nullopt));
  return *std::find_if(selected.begin(), selected.end() - 1,
                       [&](const TimeRun& run) { return run.last_lsn >= min_lsn; });
}

std::string format_time_run(const TimeRun& run) {
  return fmt::format("the run of times from lsn={} to {} with first_time={}", run.first_lsn, run.last_lsn,
                     format_utc_time(UtcTime(run.first_unix_time)));
}

Error create_time_run_error(const TimeRun& run, const Error& cause) {
  constexpr std::string_view kPrefix = "cannot search";
  if (cause.message.starts_with(kPrefix)) return cause;
  return format_error(cause.code, "{} {}: {}", kPrefix, format_time_run(run), cause.message);
}

}  // namespace rwal
