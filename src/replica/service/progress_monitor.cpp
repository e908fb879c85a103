#include "replica/service/progress_monitor.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr Duration kRateSampleInterval = std::chrono::seconds(1);
/// The default timeout of a commit. A large `failure_timeout` must not hide a longer stall.
constexpr Duration kMaxCommitWait = std::chrono::seconds(3);

/// Keeps in `start_time` since when something has waited without progress.
void update_wait(std::optional<TimePoint>& start_time, TimePoint now, bool is_waiting, bool has_advanced) {
  if (!is_waiting) {
    start_time.reset();
  } else if (!start_time || has_advanced) {
    start_time = now;
  }
}

}  // namespace

void ProgressMonitor::handle_tick(bool is_synchronized, bool is_commit_waiting) {
  tick_time_ = now_;
  sample_space(is_synchronized);
  const LogState& state = log_.get_state();
  update_wait(commit_wait_time_, now_, is_commit_waiting,
              std::exchange(commit_index_, state.end.batch_index) != state.end.batch_index);
  update_wait(archive_wait_time_, now_,
              is_synchronized && (options_.has_archive || retention_.is_archive_required(state)) &&
                  state.archived.lsn < state.end.lsn,
              std::exchange(archived_lsn_, state.archived.lsn) != state.archived.lsn);
}

bool ProgressMonitor::are_commits_stalled(Duration time_without_flush) const {
  // The last tick of a steady log can be seconds ago.
  const bool has_advanced = log_.get_state().end.batch_index != commit_index_;
  const Duration wait_time = has_advanced ? Duration{} : now_ - commit_wait_time_.value_or(now_);
  return std::max(wait_time, time_without_flush) >= std::min(4 * options_.failure_timeout, kMaxCommitWait);
}

bool ProgressMonitor::is_archive_stalled() const {
  // An upload starts after one interval.
  return log_.get_state().archived.lsn == archived_lsn_ &&
         now_ - archive_wait_time_.value_or(now_) >= 2 * options_.archive_interval;
}

void ProgressMonitor::sample_space(bool is_synchronized) {
  if (is_synchronized) consumed_bytes_ += subtract_saturating(get_recent_bytes(), recent_bytes_);
  if (const auto& ends = log_.get_storage().segment_ends; !ends.empty())
    segment_end_index_ = ends.back().batch_index;
  recent_bytes_ = get_recent_bytes();
  if (const Duration elapsed = now_ - rate_sample_time_; elapsed >= kRateSampleInterval) {
    bytes_per_second_ = static_cast<double>(std::exchange(consumed_bytes_, 0)) / to_seconds(elapsed);
    rate_sample_time_ = now_;
  }
}

uint64_t ProgressMonitor::get_recent_bytes() const {
  const StorageState& storage = log_.get_storage();
  const auto recent =
      std::partition_point(storage.segment_ends.begin(), storage.segment_ends.end(),
                           [&](const LogPosition& end) { return end.batch_index <= segment_end_index_; });
  return subtract_saturating(storage.capacity_bytes - storage.free_bytes,
                             (recent - storage.segment_ends.begin()) * storage.segment_bytes);
}

}  // namespace rwal
