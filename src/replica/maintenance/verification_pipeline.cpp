#include "replica/maintenance/verification_pipeline.h"

#include <algorithm>

namespace rwal {
namespace {

/// Each one holds a chunk in memory. It makes three requests, so it takes twice as long as the upload of its
/// object.
constexpr size_t kMaxConcurrentVerificationCount = 24;

}  // namespace

void VerificationPipeline::submit_jobs(const ChainPoint& head, const std::optional<UploadRun>& run) {
  for (; !ranges_.empty() && ranges_.front().job.end.get_index() <= head.get_index(); ranges_.pop_front())
    rejection_ = {};
  // Another verifier has recorded a part of the range.
  if (!ranges_.empty() && ranges_.front().job.start != head)
    ranges_.front() = {{head, ranges_.front().job.end}};
  if (run && run->id != rejected_run_id_) add_ranges(head, *run);
  for (Range& range : ranges_) {
    if (jobs_.poll_progress(range.task)) ++progress_count_;
    if (!range.record && jobs_.can_submit(range.task) &&
        jobs_.get_running_count<VerificationJob>() < kMaxConcurrentVerificationCount)
      jobs_.submit_job(range.task, range.job);
  }
}

void VerificationPipeline::add_ranges(const ChainPoint& head, const UploadRun& run) {
  if (std::exchange(run_id_, run.id) != run.id) remove_incomplete_ranges();
  // Repeated rejections back off like other failures.
  if (!jobs_.can_submit(rejection_)) return;
  const auto add_range = [&](const ChainPoint& end) {
    const ChainPoint start = ranges_.empty() ? head : ranges_.back().job.end;
    if (end.get_index() > start.get_index())
      ranges_.push_back({.job = {start, end}, .task = {.failure_count = rejection_.failure_count}});
  };
  std::ranges::for_each(run.earlier_ends, add_range);
  add_range(run.end);
}

void VerificationPipeline::handle_job_result(uint64_t job_id, const ArchiveJobResult& result) {
  const auto range = std::ranges::find(ranges_, job_id, [](const Range& entry) { return entry.task.job_id; });
  if (range == ranges_.end()) return;
  const auto& record = std::get<Result<ArchiveRecord>>(result);
  if (jobs_.finish_job(range->task, result)) {
    range->record = *record;
    ++progress_count_;
  } else if (record.error().code == ErrorCode::kCorruption) {
    rejected_run_id_ = run_id_;
    rejection_ = range->task;
    // The earlier objects may be intact, and are then recorded.
    ranges_.erase(range, ranges_.end());
  }
}

void VerificationPipeline::remove_incomplete_ranges() {
  ranges_.erase(std::ranges::find_if(ranges_, [](const Range& range) { return !range.record; }),
                ranges_.end());
}

void VerificationPipeline::cancel_jobs() {
  ranges_.clear();
  rejection_ = {};
}

std::optional<VerifiedRange> VerificationPipeline::create_report() const {
  std::optional<VerifiedRange> verified;
  for (const Range& range : ranges_) {
    if (!range.record) break;
    ArchiveRecord record = *range.record;
    if (verified && !record.last_gap) record.last_gap = verified->record.last_gap;
    verified = {ranges_.front().job.start, record};
  }
  return verified;
}

std::optional<Error> VerificationPipeline::find_error() const {
  for (const Range& range : ranges_) {
    if (range.task.error) return range.task.error;
  }
  return rejection_.error;
}

}  // namespace rwal
