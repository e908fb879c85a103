#include "replica/maintenance/recycling_check_pipeline.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr size_t kMaxRecyclingCheckCount = 4;
/// The primary normally trims with the next heartbeat. A result waits longer only for an earlier range, or
/// for a failover.
constexpr int kIntervalsPerCheckValidity = 4;

}  // namespace

void RecyclingCheckPipeline::submit_jobs(const LogState& state, BatchIndex requested_index) {
  const LogPosition live_start = state.archive.find_live_start(state.trimmed);
  while (!ranges_.empty() && ranges_.front().end.get_index() <= live_start.batch_index) ranges_.pop_front();
  for (bool has_grown = true; has_grown && ranges_.size() < kMaxRecyclingCheckCount;)
    has_grown = add_range(state, requested_index);
  for (Range& range : ranges_) {
    if (jobs_.poll_progress(range.task)) ++progress_count_;
    if (now_ < range.expiry_time || !jobs_.can_submit(range.task) ||
        jobs_.get_running_count<RecyclingCheckJob>() >= kMaxRecyclingCheckCount)
      continue;
    jobs_.submit_job(range.task, RecyclingCheckJob{state.get_archive_view(),
                                                   select_later(range.start, live_start), range.end});
  }
}

bool RecyclingCheckPipeline::add_range(const LogState& state, BatchIndex requested_index) {
  const LogPosition start =
      ranges_.empty() ? state.archive.find_live_start(state.trimmed) : ranges_.back().end.position;
  const std::vector<ChainPoint>& points = state.archive.points;
  if (points.empty() || start.batch_index >= std::min(requested_index, points.back().get_index()))
    return false;
  const uint64_t end_offset = start.offset + kObjectsPerRecyclingCheck * options_.archive_object_bytes -
                              start.offset % options_.archive_object_bytes;
  const auto end = std::find_if(points.begin(), points.end() - 1, [&](const ChainPoint& point) {
    return point.get_index() >= requested_index || point.position.offset >= end_offset;
  });
  ranges_.push_back({start, *end});
  return true;
}

void RecyclingCheckPipeline::handle_job_result(uint64_t job_id, const ArchiveJobResult& result) {
  const auto range = std::ranges::find(ranges_, job_id, [](const Range& entry) { return entry.task.job_id; });
  if (range == ranges_.end()) return;
  if (jobs_.finish_job(range->task, result)) {
    range->missing_index = std::get<Result<RecyclingCheck>>(result)->missing_index;
    if (!range->missing_index) {
      range->expiry_time =
          now_ + kIntervalsPerCheckValidity * options_.archive_interval + options_.failure_timeout;
      ++progress_count_;
      return;
    }
    range->task.retry_time = now_ + options_.archive_interval;
  } else {
    last_error_ = range->task.error;
    failed_end_index_ = range->end.get_index();
  }
  // The fault may have reached the objects of the later ranges since their check.
  for (auto later = range; later != ranges_.end(); ++later) later->expiry_time = {};
}

RecyclingCheckReport RecyclingCheckPipeline::create_report() const {
  RecyclingCheckReport report{.progress_count = progress_count_};
  for (const Range& range : ranges_) {
    if (now_ >= range.expiry_time) break;
    report.checked_index = range.end.get_index();
  }
  return report;
}

std::optional<BatchIndex> RecyclingCheckPipeline::find_missing_index() const {
  for (const Range& range : ranges_) {
    if (range.missing_index) return range.missing_index;
  }
  return std::nullopt;
}

std::optional<Error> RecyclingCheckPipeline::find_error(BatchIndex trimmed_index) const {
  return trimmed_index < failed_end_index_ ? last_error_ : std::nullopt;
}

}  // namespace rwal
