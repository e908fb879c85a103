#pragma once

#include <algorithm>

#include "base/moving_average.h"
#include "net/due_event.h"

namespace rwal {

/// Predicts the end of the running flush from the shortest recent ones.
class FlushPredictor {
 public:
  void record_submission(bool is_append, TimePoint now) {
    if (pending_count_++ == 0) start_time_ = now;
    has_append_ |= is_append;
  }

  /// The next flush, if commands remain, starts at `end_time`.
  void record_completion(uint64_t command_count, Duration duration, TimePoint end_time) {
    pending_count_ -= command_count;
    has_append_ &= pending_count_ > 0;
    start_time_ = end_time;
    update_moving_average(duration_, duration, 1.0 / (duration < duration_ ? 2 : 32));
  }

  /// No commit waits for a probe, so that is no event.
  [[nodiscard]] DueEvent predict_completion() const {
    if (!has_append_ || duration_ > kMaxDuration) return {};
    return {.time = start_time_ + duration_, .tolerance = duration_ / 8, .defers_input = true};
  }

 private:
  /// Bounds the delay of a heartbeat or a fence. On a slower disk, a wake-up is a small part of a flush
  /// anyway.
  static constexpr Duration kMaxDuration = std::chrono::milliseconds(2);

  uint64_t pending_count_ = 0;
  bool has_append_ = false;
  TimePoint start_time_;
  Duration duration_{};
};

}  // namespace rwal
