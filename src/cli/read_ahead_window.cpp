#include "cli/read_ahead_window.h"

#include <algorithm>

namespace rwal {

TimePoint ReadAheadWindow::get_admission_time() const {
  const std::lock_guard lock(mutex_);
  return compute_admission_time();
}

void ReadAheadWindow::wait_for_admission() {
  std::unique_lock lock(mutex_);
  while (TimePoint::clock::now() < compute_admission_time()) {
    space_available_.wait_until(lock, compute_admission_time());
  }
}

void ReadAheadWindow::record_submission(uint64_t byte_count, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (pending_bytes_ == 0) progress_time_ = now;
  pending_bytes_ += byte_count;
}

void ReadAheadWindow::record_outcome(uint64_t byte_count, bool is_confirmed, TimePoint submit_time,
                                     TimePoint now) {
  const std::lock_guard lock(mutex_);
  pending_bytes_ -= byte_count;
  if (is_confirmed) {
    progress_time_ = now;
    const bool is_slow = now - submit_time > timeout_ / 4;
    window_bytes_ =
        std::clamp(is_slow ? subtract_saturating(window_bytes_, byte_count) : window_bytes_ + byte_count,
                   kMinBytes, kMaxBytes);
  }
  if (pending_bytes_ < window_bytes_) space_available_.notify_one();
}

TimePoint ReadAheadWindow::compute_admission_time() const {
  return pending_bytes_ < window_bytes_ ? TimePoint::min() : progress_time_ + timeout_ / 2;
}

}  // namespace rwal
