#include "node/maintenance/upload_planner.h"

#include <span>

#include "node/log/retention.h"

namespace rwal {
namespace {

// A restore downloads the objects after the last snapshot.
constexpr uint64_t kFullObjectsPerSnapshot = 16;
constexpr uint64_t kUploadsPerSnapshot = 32;
/// Bounds the duration of one verification.
constexpr uint64_t kMaxUnverifiedObjectCount = 16;

}  // namespace

std::optional<UploadJob> UploadPlanner::plan_upload(const ChainPoint& previous, bool starts_run) {
  const LogState& state = log_.get_state();
  const LogPosition& start = select_later(previous.position, state.trimmed);
  const LogPosition& end = select_earlier(log_.get_committed_end(), log_.get_durable_end());
  if (!is_upload_due(start, end)) return std::nullopt;
  UploadJob job{previous, start, end, state.archive.extent};
  add_snapshot_if_due(job, starts_run);
  add_cached_batches(job);
  const std::span runs = state.time_runs.runs;
  for (const TimeRun& run : runs.last(std::min(runs.size(), kMaxHeaderTimeRunCount)))
    job.time_runs.push_back({run.first_batch_index, run.first_lsn, run.first_unix_time});
  return job;
}

void UploadPlanner::record_success() {
  partial_upload_time_ = now_ + options_.archive_interval;
  uploads_since_snapshot_ = pending_snapshot_position_ ? 0 : uploads_since_snapshot_ + 1;
  snapshot_position_ = pending_snapshot_position_.value_or(snapshot_position_);
}

bool UploadPlanner::is_upload_due(const LogPosition& start, const LogPosition& end) {
  const LogState& state = log_.get_state();
  // Each upload causes a control record, so those alone are uploaded only when they could fill a segment.
  const bool has_change = end.lsn > start.lsn || std::max(state.archive.last_change_index,
                                                          snapshot_position_.batch_index) > start.batch_index;
  if (end.batch_index <= start.batch_index ||
      (!has_change && estimate_remaining_space(log_.get_storage().segment_bytes, start, end) > 0)) {
    partial_upload_time_ = now_ + options_.archive_interval;
    return false;
  }
  const uint64_t unverified_bytes = start.offset - select_later(state.archived, state.trimmed).offset;
  return unverified_bytes < kMaxUnverifiedObjectCount * options_.archive_object_bytes &&
         (end.offset >= start.offset + options_.archive_object_bytes || now_ >= partial_upload_time_ ||
          state.archive.expiry_index > start.batch_index);
}

void UploadPlanner::add_snapshot_if_due(UploadJob& job, bool starts_run) {
  const LogState& state = log_.get_state();
  // A replay cannot cross a gap or expired history.
  const bool is_required =
      starts_run || job.previous.position != job.start || state.archive.expiry_index > job.start.batch_index;
  pending_snapshot_position_.reset();
  if (is_required || uploads_since_snapshot_ >= kUploadsPerSnapshot ||
      state.end.offset - snapshot_position_.offset >=
          kFullObjectsPerSnapshot * options_.archive_object_bytes) {
    job.snapshot = create_snapshot(state);
    pending_snapshot_position_ = state.end;
  }
}

void UploadPlanner::add_cached_batches(UploadJob& job) const {
  for (BatchIndex index = job.start.batch_index + 1; index <= job.end.batch_index; index = index + 1) {
    const Batch* batch = log_.find_cached_batch(index);
    if (batch == nullptr) return;
    job.cached_batches.push_back(*batch);
  }
}

}  // namespace rwal
