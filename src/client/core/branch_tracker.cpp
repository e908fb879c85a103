#include "client/core/branch_tracker.h"

#include <algorithm>

namespace rwal {

LogId BranchTracker::bind_log_id(LogId log_id) {
  LogId bound_id;
  return log_id_.compare_exchange_strong(bound_id, log_id) ? log_id : bound_id;
}

void BranchTracker::record_range(Lsn first_lsn, Lsn last_lsn) {
  // Skips the mutex where no recorded range could change a node's answer.
  if (default_log_id_ == LogId{} ? is_unforked_ && !requires_log_id_ : default_log_id_ == get_log_id())
    return;
  const std::scoped_lock lock(mutex_);
  // Most ranges follow all earlier ones, and a search would load a dozen cache lines.
  const bool is_last = !ranges_.empty() && ranges_.back().first_lsn <= first_lsn;
  const auto first = std::ranges::lower_bound(is_last ? std::prev(ranges_.end()) : ranges_.begin(),
                                              ranges_.end(), first_lsn - 1, {}, &Range::last_lsn);
  const auto end = std::ranges::upper_bound(first, ranges_.end(), last_lsn + 1, {}, &Range::first_lsn);
  if (first != end) {
    first_lsn = std::min(first_lsn, first->first_lsn);
    last_lsn = std::max(last_lsn, std::prev(end)->last_lsn);
  }
  ranges_.insert(ranges_.erase(first, end), {first_lsn, last_lsn});
  if (ranges_.size() <= kMaxRangeCount) return;
  const auto middle = ranges_.begin() + kMaxRangeCount / 2;
  middle->first_lsn = ranges_.front().first_lsn;
  ranges_.erase(ranges_.begin(), middle);
}

LogId BranchTracker::select_log_id(LogId named_id, Lsn lsn) const {
  const std::scoped_lock lock(mutex_);
  const auto range = std::ranges::lower_bound(ranges_, lsn, {}, &Range::last_lsn);
  const bool is_recorded = range != ranges_.end() && range->first_lsn <= lsn;
  return named_id == LogId{} && is_recorded ? get_log_id() : select_log_id(named_id);
}

bool BranchTracker::needs_check(const Position& position) const {
  const LogId log_id = select_log_id(position.log_id, position.lsn);
  return log_id == LogId{} ? position.lsn > Lsn{} && !is_unforked_ : log_id != get_log_id();
}

void BranchTracker::add_unchecked_position(const Position& position) {
  const std::scoped_lock lock(mutex_);
  unchecked_positions_.insert(position);
}

void BranchTracker::remove_unchecked_position(const Position& position) {
  const std::scoped_lock lock(mutex_);
  unchecked_positions_.erase(position);
}

std::set<BranchTracker::Position> BranchTracker::list_unchecked_positions() const {
  const std::scoped_lock lock(mutex_);
  return unchecked_positions_;
}

}  // namespace rwal
