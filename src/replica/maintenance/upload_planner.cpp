#include "replica/maintenance/upload_planner.h"

#include <algorithm>
#include <span>

#include "replica/log/retention.h"

namespace rwal {
namespace {

// A restore downloads the objects after the last snapshot.
constexpr uint64_t kFullObjectsPerSnapshot = 16;
constexpr uint64_t kUploadsPerSnapshot = 32;

/// Returns true if the segments with batches after `start` take over a third of the capacity.
/// An archived log keeps another half.
bool is_nearly_full(const StorageState& storage, const LogPosition& start) {
  const auto first = std::ranges::upper_bound(storage.segment_ends, start.offset, {}, &LogPosition::offset);
  const uint64_t segment_count = storage.segment_ends.end() - first + 1;
  return segment_count * storage.segment_bytes > storage.capacity_bytes / 3;
}

}  // namespace

std::optional<UploadJob> UploadPlanner::plan_upload(const ChainPoint& previous, bool requires_snapshot) {
  const LogState& state = log_.get_state();
  const LogPosition& start = select_later(previous.position, state.trimmed);
  const LogPosition& end = select_earlier(log_.get_committed_end(), log_.get_durable_end());
  if (!is_upload_due(start, end)) return std::nullopt;
  UploadJob job{previous, start, end, state.archive.extent};
  if (previous.position != start) job.gap_unix_time = state.find_trim_time(start);
  add_snapshot_if_due(job, requires_snapshot);
  add_cached_batches(job);
  planned_time_ = now_;
  planned_start_ = start;
  planned_log_offset_ = state.end.offset;
  reads_disk_ = job.cached_batches.empty();
  job.max_io_bytes = io_bytes_ =
      std::clamp(io_bytes_, scheduler_.get_io_bytes(ReadPriority::kBackground), kMaxIoBytes);
  const std::span runs = state.time_runs.runs;
  for (const TimeRun& run : runs.last(std::min(runs.size(), kMaxHeaderTimeRunCount)))
    job.time_runs.push_back({run.first_batch_index, run.first_lsn, run.first_unix_time});
  return job;
}

void UploadPlanner::record_success(const PreparedObject& object) {
  const uint64_t object_bytes = object.end.position.offset - planned_start_.offset;
  pacer_.record_object(now_, planned_log_offset_, object_bytes, object.core_wait_time);
  // If no commit waits for this disk, the scheduler derives larger reads from their rate.
  if (reads_disk_) scheduler_.record_transfer(object_bytes, planned_time_);
  // A disk alternates between one read and one flush, so the size of a read sets the archive's share. It
  // grows until the archive reads a quarter faster than the log is written.
  const uint64_t written_bytes = subtract_saturating(log_.get_state().end.offset, planned_log_offset_);
  if (!reads_disk_ || 2 * written_bytes < object_bytes) {
    io_bytes_ /= 2;
  } else if (written_bytes + written_bytes / 4 > object_bytes) {
    io_bytes_ *= 2;
  }
  partial_upload_time_ = get_next_upload_time();
  uploads_since_snapshot_ = pending_snapshot_position_ ? 0 : uploads_since_snapshot_ + 1;
  snapshot_position_ = pending_snapshot_position_.value_or(snapshot_position_);
}

TimePoint UploadPlanner::get_next_upload_time() const {
  const Duration interval = options_.archive_interval;
  if (!options_.shares_connections) return now_ + interval;
  // Logs that start together must not upload together. Each has its own phase.
  const Duration phase(options_.random_seed % static_cast<uint64_t>(interval.count()));
  return now_ + interval - (now_.time_since_epoch() + phase) % interval;
}

bool UploadPlanner::is_upload_due(const LogPosition& start, const LogPosition& end) {
  const LogState& state = log_.get_state();
  // Each upload causes a control record, so those alone are uploaded only when they could fill a segment.
  const bool has_change = end.lsn > start.lsn || std::max(state.archive.last_change_index,
                                                          snapshot_position_.batch_index) > start.batch_index;
  if (end.batch_index <= start.batch_index ||
      (!has_change && estimate_remaining_space(log_.get_storage().segment_bytes, start, end) > 0)) {
    partial_upload_time_ = get_next_upload_time();
    return false;
  }
  // A full log is worse than slow commits.
  if (pacer_.is_delayed(now_, state.end.offset) && !is_nearly_full(log_.get_storage(), start)) return false;
  return end.offset >= get_object_end_offset(start, options_.archive_object_bytes) ||
         now_ >= partial_upload_time_ || state.archive.expiry_index > start.batch_index;
}

void UploadPlanner::add_snapshot_if_due(UploadJob& job, bool requires_snapshot) {
  const LogState& state = log_.get_state();
  // A replay cannot cross a gap or expired history.
  const bool is_required = requires_snapshot || job.previous.position != job.start ||
                           state.archive.expiry_index > snapshot_position_.batch_index;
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
    if (batch == nullptr ||
        batch->get_header().start_offset >= get_object_end_offset(job.start, options_.archive_object_bytes))
      return;
    job.cached_batches.push_back(*batch);
  }
}

}  // namespace rwal
