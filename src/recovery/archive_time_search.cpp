#include "recovery/archive_time_search.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "replica/log/log_state.h"

namespace rwal {
namespace {

/// Returns nothing if the batch has expired, is in a gap, or is lost or in cold storage.
Result<std::optional<BatchHeader>> read_archived_header(ArchiveReader& reader, BatchIndex index) {
  const auto batches = reader.read_batches({index});
  if (!batches &&
      (batches.error().code == ErrorCode::kTrimmed || is_damage(batches) || is_in_cold_storage(batches)))
    return std::nullopt;
  RWAL_RETURN_IF_ERROR(batches);
  return batches->front().get_header();
}

/// Compares the start of `run` with the batches on both sides, and sets the last time of the `previous` run.
Result<void> verify_run_start(ArchiveReader& reader, const TimeRun& run, TimeRun* previous) {
  RWAL_ASSIGN_OR_RETURN(const auto first, read_archived_header(reader, run.first_batch_index));
  bool is_valid =
      !first || (first->first_lsn == run.first_lsn && Duration(first->unix_time_ns) == run.first_unix_time);
  if (run.first_batch_index > BatchIndex{1}) {
    RWAL_ASSIGN_OR_RETURN(const auto last, read_archived_header(reader, run.first_batch_index - 1));
    if (last && previous != nullptr) previous->last_unix_time = Duration(last->unix_time_ns);
    if (last && previous == nullptr) is_valid &= last->unix_time_ns == 0;
  }
  if (previous != nullptr) {
    is_valid &=
        previous->first_batch_index < run.first_batch_index && previous->last_unix_time > run.first_unix_time;
  }
  if (is_valid) return {};
  return make_error(ErrorCode::kCorruption, "an archive object lists {}, which differs from batch_index={}",
                    format_time_run(run), run.first_batch_index);
}

/// A header lists only the starts of the latest runs. A snapshot has the earlier runs, and their last times.
Result<void> merge_snapshot_runs(ArchiveReader& reader, std::vector<TimeRun>& runs) {
  auto found = reader.find_snapshot(runs.back().last_batch_index);
  const bool has_all_runs = runs.front().first_batch_index == BatchIndex{1};
  if (has_all_runs && (is_in_cold_storage(found) || is_damage(found))) return {};
  RWAL_ASSIGN_OR_RETURN(const auto snapshot, std::move(found));
  if (!snapshot) return {};
  RWAL_ASSIGN_OR_RETURN(const LogState state, decode_log_state(snapshot->state));
  const std::vector<TimeRun>& earlier = state.time_runs.runs;
  if (earlier.empty()) return {};
  const auto shared = std::ranges::find(runs, earlier.back().first_batch_index, &TimeRun::first_batch_index);
  if (shared == runs.end()) {
    return make_error(ErrorCode::kCorruption, "the last archive object does not list {}",
                      format_time_run(earlier.back()));
  }
  runs.insert(runs.erase(runs.begin(), shared), earlier.begin(), earlier.end() - 1);
  return {};
}

Result<TimeBoundary> find_run_boundary(ArchiveReader& reader, const TimeRun& run, UtcTime time) {
  const TimeBoundary end{run.last_batch_index + 1, run.last_lsn + 1};
  if (time > UtcTime(run.last_unix_time)) return end;
  RWAL_ASSIGN_OR_RETURN(
      const auto batch,
      reader.find_batch_at_time(time.time_since_epoch(), run.first_batch_index, run.last_batch_index));
  return batch ? TimeBoundary{batch->get_index(), batch->get_header().first_lsn} : end;
}

}  // namespace

Result<TimeRuns> load_time_runs(ArchiveReader& reader) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  const LogPosition& end = view.head.position;
  if (end == view.extent.legacy_end) return TimeRuns{};
  RWAL_ASSIGN_OR_RETURN(const LocatedObject last, reader.search_chain([&](const ChainPoint& point) {
    return point.get_index() >= end.batch_index;
  }));
  std::vector<TimeRun> runs;
  for (const TimeRunStart& start : last.header.time_runs) {
    if (start.batch_index > end.batch_index) break;
    if (!runs.empty())
      std::tie(runs.back().last_batch_index, runs.back().last_lsn) =
          std::pair(start.batch_index - 1, start.lsn - 1);
    runs.push_back(
        {start.batch_index, end.batch_index, start.lsn, end.lsn, start.unix_time, Duration::max()});
  }
  // The search of a run that is the whole history needs no further request.
  if (runs.empty() || (runs.size() == 1 && runs.front().first_batch_index == BatchIndex{1} &&
                       runs.front().first_lsn == Lsn{1}))
    return TimeRuns{runs};
  RWAL_RETURN_IF_ERROR(merge_snapshot_runs(reader, runs));
  TimeRun* previous = nullptr;
  for (TimeRun& run : runs)
    RWAL_RETURN_IF_ERROR(verify_run_start(reader, run, std::exchange(previous, &run)));
  return TimeRuns{runs};
}

Result<LsnRange> find_archived_range(ArchiveReader& reader, const TimeRun& run,
                                     std::optional<UtcTime> from_time, std::optional<UtcTime> to_time) {
  LsnRange range{run.first_lsn, run.last_lsn};
  if (from_time) {
    RWAL_ASSIGN_OR_RETURN(const TimeBoundary first, find_run_boundary(reader, run, *from_time));
    range.first = first.lsn;
  }
  if (to_time) {
    RWAL_ASSIGN_OR_RETURN(const TimeBoundary next, find_run_boundary(reader, run, *to_time + Duration(1)));
    range.last = next.lsn - 1;
  }
  return range;
}

Result<TimeBoundary> find_archived_boundary(ArchiveReader& reader, UtcTime time) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  const LogPosition& end = view.head.position;
  if (end.lsn == Lsn{}) return TimeBoundary{BatchIndex{1}, Lsn{1}};
  RWAL_ASSIGN_OR_RETURN(const TimeRuns time_runs, load_time_runs(reader));
  RWAL_RETURN_IF_ERROR(time_runs.select_runs(time, std::nullopt));
  std::optional<TimeBoundary> result;
  bool is_ambiguous = false;
  std::vector<std::string> candidates;
  for (const TimeRun& run : time_runs.runs) {
    const auto boundary = find_run_boundary(reader, run, time);
    if (!boundary) return make_error(create_time_run_error(run, boundary.error()));
    if (boundary->lsn > run.first_lsn) {
      is_ambiguous |= result && result->lsn < run.first_lsn;
      result.reset();
    }
    if (!result && boundary->batch_index <= run.last_batch_index) result = *boundary;
    candidates.push_back(fmt::format("{} reaches it after lsn={}", format_time_run(run), boundary->lsn - 1));
  }
  if (!is_ambiguous) return result.value_or(TimeBoundary{end.batch_index + 1, end.lsn + 1});
  return make_error(ErrorCode::kInvalidArgument,
                    "the time is ambiguous after `rwal time reset`, so use --to-lsn: {}",
                    fmt::join(candidates, "; "));
}

}  // namespace rwal
