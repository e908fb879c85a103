#pragma once

#include <utility>

#include "replica/log/lease_links.h"
#include "replica/log/replica_options.h"

namespace rwal {

/// Measures the time in which the primary could receive a renewal. Only that time counts against a lease.
class LeaseClock {
 public:
  LeaseClock(const ReplicaOptions& options, const TimePoint& now)
      : options_(options), now_(now), update_time_(now) {}

  /// Returns the time since the construction. Call it at least at each tick. An idle replica has none.
  Duration update_time() {
    const bool was_running =
        options_.lease_links != nullptr && options_.lease_links->has_run_since(update_time_, now_);
    const Duration elapsed = now_ - std::exchange(update_time_, now_);
    if ((!was_running && options_.compute_pause(elapsed) > Duration{}) || is_suspended()) {
      interruption_time_ = time_;
    } else {
      time_ += elapsed;
    }
    return time_;
  }

  /// Reports the last time at which a periodic message arrived. A long silence suspends the clock.
  void check_silence(TimePoint receive_time) {
    const Duration silence = now_ - receive_time;
    // TCP doubles its retransmission timeout, so a renewal can be late by the length of the outage.
    if (silence > 3 * options_.get_tick_interval()) resume_time_ = now_ + silence + kRetransmissionDelay;
  }

  [[nodiscard]] bool is_suspended() const { return now_ < resume_time_; }
  /// Returns this clock's time at the last pause or suspension.
  [[nodiscard]] Duration get_interruption_time() const { return interruption_time_; }

 private:
  /// Exceeds the first retransmission timeout of TCP, which is 200 ms on Linux, by two ticks.
  static constexpr Duration kRetransmissionDelay = std::chrono::milliseconds(300);

  const ReplicaOptions& options_;
  const TimePoint& now_;
  TimePoint update_time_;
  TimePoint resume_time_;
  Duration time_{};
  Duration interruption_time_{};
};

}  // namespace rwal
