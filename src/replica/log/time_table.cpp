#include "replica/log/time_table.h"

#include <algorithm>

namespace rwal {

std::vector<TimeTableEntry> create_time_table(const TimeRuns& time_runs) {
  // An entry has at most 35 bytes, and the sequencer reserves 1 KiB for a record.
  constexpr size_t kMaxEntryCount = 16;
  std::vector<TimeTableEntry> table;
  const auto add_earlier_entry = [&](const TimeTableEntry& entry) {
    if (table.size() < kMaxEntryCount) return table.push_back(entry);
    TimeTableEntry& merged = table.back();
    merged = {merged.last_lsn, std::min(merged.min_unix_time, entry.min_unix_time),
              std::max(merged.max_unix_time, entry.max_unix_time)};
  };
  const std::vector<TimeRun>& runs = time_runs.runs;
  std::for_each(runs.rbegin(), runs.rend(), [&](const TimeRun& run) {
    if (run.first_lsn <= run.last_lsn)
      add_earlier_entry({run.last_lsn, run.first_unix_time, run.last_unix_time, /*is_ordered=*/true});
  });
  if (!runs.empty() && runs.front().first_lsn > Lsn{1})
    add_earlier_entry({runs.front().first_lsn - 1, {}, runs.front().first_unix_time - Duration(1)});
  std::ranges::reverse(table);
  return table;
}

}  // namespace rwal
