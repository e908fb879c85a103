#include "bench/arrival_schedule.h"

#include <algorithm>
#include <thread>

#include "bench/interruption.h"
#include "config/units.h"
#include "platform/thread.h"

namespace rwal {
namespace {

constexpr double kMaxRate = 1e8;
constexpr Duration kMaxDuration = std::chrono::days(30);
constexpr Duration kMinSleep = std::chrono::microseconds(20);
constexpr Duration kMaxSleep = std::chrono::milliseconds(50);

}  // namespace

double RateProfile::get_rate(Duration time) const {
  if (burst_rate > 0 && time % burst_interval >= burst_interval - burst_duration) return burst_rate;
  if (time < start_duration) return start_rate;
  if (time - start_duration >= ramp_duration) return rate;
  return std::lerp(start_rate, rate, to_seconds(time - start_duration) / to_seconds(ramp_duration));
}

double RateProfile::get_peak_rate() const { return std::max({rate, start_rate, burst_rate}); }

Result<void> validate_rate_profile(const RateProfile& profile) {
  if (profile.get_peak_rate() > kMaxRate) {
    return make_error(ErrorCode::kInvalidArgument, "rate {} exceeds the limit of {}", profile.get_peak_rate(),
                      kMaxRate);
  }
  if (profile.duration <= Duration{} || profile.duration > kMaxDuration) {
    return make_error(ErrorCode::kInvalidArgument, "--duration {} must be above 0s and at most {}",
                      format_duration(profile.duration), format_duration(kMaxDuration));
  }
  if (profile.ramp_duration > profile.duration - profile.start_duration) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--start-duration {} plus --ramp-duration {} exceeds --duration {}",
                      format_duration(profile.start_duration), format_duration(profile.ramp_duration),
                      format_duration(profile.duration));
  }
  if (profile.start_rate > 0 && profile.start_duration + profile.ramp_duration == Duration{}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--start-rate {} requires --start-duration or --ramp-duration", profile.start_rate);
  }
  if (profile.burst_duration >= profile.burst_interval) {
    return make_error(ErrorCode::kInvalidArgument, "--burst-duration {} must be below --burst-interval {}",
                      format_duration(profile.burst_duration), format_duration(profile.burst_interval));
  }
  return {};
}

std::optional<Duration> ArrivalSchedule::draw_arrival_time() {
  // Thinning: candidates arrive at the peak rate, and each is kept in proportion to the current rate.
  const double peak_rate = profile_.get_peak_rate();
  if (peak_rate * share_ <= 0) return std::nullopt;
  while (true) {
    const double gap_seconds = -std::log(1 - random_.draw_fraction()) / (peak_rate * share_);
    if (gap_seconds >= to_seconds(profile_.duration - time_)) return std::nullopt;
    time_ += Duration(std::max(std::lround(gap_seconds * 1e9), 1L));
    if (random_.draw_fraction() * peak_rate < profile_.get_rate(time_)) return time_;
  }
}

std::optional<Duration> RunClock::wait_until(Duration time, bool may_spin) const {
  while (!is_interrupted()) {
    const Duration now = get_time();
    if (now >= time) return now;
    // A sleep overshoots by about 50 us, which counts as latency.
    static const bool kHasIdleCores = get_core_count() >= 16;
    if (may_spin && kHasIdleCores && time - now < std::chrono::microseconds(100)) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(std::clamp(time - now, kMinSleep, kMaxSleep));
    }
  }
  return std::nullopt;
}

Duration RunClock::get_load_duration(const RateProfile& profile) const {
  return is_interrupted() ? std::min(get_time(), profile.duration) : profile.duration;
}

}  // namespace rwal
