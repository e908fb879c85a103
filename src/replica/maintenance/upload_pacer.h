#pragma once

#include <algorithm>

#include "base/types.h"

namespace rwal {

/// Slows a catch-up of the archive while it competes for cores, but only until the archive is a third faster
/// than the log. See journal/archive-latency.md.
class UploadPacer {
 public:
  explicit UploadPacer(Duration max_delay) : max_delay_(max_delay) {}

  /// The preparation of an object started when the log ended at `log_offset`, and has ended at `now`.
  void record_object(TimePoint now, uint64_t log_offset, uint64_t object_bytes, Duration core_wait_time) {
    // A preparation takes about a quarter of the CPU time of its object.
    constexpr int kDelayPerWait = 4;
    resume_time_ = now + std::min(kDelayPerWait * core_wait_time, max_delay_);
    // An object that started late shortens the next delay.
    resume_offset_ = std::clamp(resume_offset_, subtract_saturating(log_offset, object_bytes), log_offset) +
                     object_bytes * 3 / 4;
  }

  [[nodiscard]] bool is_delayed(TimePoint now, uint64_t log_offset) const {
    return now < resume_time_ && log_offset < resume_offset_;
  }

 private:
  Duration max_delay_;
  TimePoint resume_time_;
  uint64_t resume_offset_ = 0;
};

}  // namespace rwal
