#pragma once

#include <optional>

#include "base/error.h"
#include "bench/random.h"

// Every time in tools/bench is a `Duration` since the start of the run.

namespace rwal {

/// The offered rate in arrivals per second: `start_rate` for `start_duration`, a linear ramp for
/// `ramp_duration`, and `rate` for the remainder of `duration`. The last `burst_duration` of each
/// `burst_interval` has `burst_rate`, unless that is zero.
struct RateProfile {
  double rate = 0;
  Duration duration{};
  double start_rate = 0;
  Duration start_duration{};
  Duration ramp_duration{};
  double burst_rate = 0;
  Duration burst_duration = std::chrono::milliseconds(5);
  Duration burst_interval = std::chrono::milliseconds(100);

  [[nodiscard]] double get_rate(Duration time) const;
  [[nodiscard]] double get_peak_rate() const;
};

Result<void> validate_rate_profile(const RateProfile& profile);

/// A Poisson process with `share` of the rate of a profile.
class ArrivalSchedule {
 public:
  ArrivalSchedule(const RateProfile& profile, double share, uint64_t seed)
      : profile_(profile), share_(share), random_(seed) {}

  /// Returns strictly increasing times, and nothing after the profile's `duration`.
  std::optional<Duration> draw_arrival_time();

 private:
  RateProfile profile_;
  double share_;
  FastRandom random_;
  Duration time_{};
};

/// The clock of one run.
class RunClock {
 public:
  [[nodiscard]] TimePoint get_start() const { return start_; }
  [[nodiscard]] Duration get_time() const { return TimePoint::clock::now() - start_; }
  /// Returns the current time, or nothing after an interruption. A sleep lasts at least 20 us, because a
  /// shorter one costs as much CPU time as spinning.
  [[nodiscard]] std::optional<Duration> wait_until(Duration time, bool may_spin = true) const;
  /// Returns the `duration` of `profile`, or less after an interruption.
  [[nodiscard]] Duration get_load_duration(const RateProfile& profile) const;

 private:
  TimePoint start_ = TimePoint::clock::now();
};

}  // namespace rwal
