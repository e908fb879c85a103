#include "replica/failover/suspicion_timeout.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rwal {
namespace {

constexpr Duration kPeakHalfLife = std::chrono::seconds(2);
constexpr unsigned kMaxFalseAlarmCount = 7;
/// One false alarm is forgotten after this time without another.
constexpr Duration kFalseAlarmLifetime = std::chrono::minutes(5);

}  // namespace

void SuspicionTimeout::update_timeout() {
  const Duration elapsed = now_ - std::min(now_, std::exchange(update_time_, now_));
  const double factor =
      std::exp2(-to_seconds(elapsed) / to_seconds(kPeakHalfLife * (1U << false_alarm_count_)));
  peak_delay_ = std::chrono::duration_cast<Duration>(peak_delay_ * factor);
  if (false_alarm_count_ > 0 && now_ - false_alarm_time_ >= kFalseAlarmLifetime) {
    --false_alarm_count_;
    false_alarm_time_ = now_;
  }
}

void SuspicionTimeout::record_delay(Duration delay) {
  peak_delay_ = std::max(peak_delay_, std::min(delay, failure_timeout_));
}

void SuspicionTimeout::record_false_alarm() {
  false_alarm_count_ = std::min(false_alarm_count_ + 1, kMaxFalseAlarmCount);
  false_alarm_time_ = now_;
}

Duration SuspicionTimeout::get_timeout(double margin) const {
  return std::clamp(std::chrono::duration_cast<Duration>(margin * kDelayMultiple * peak_delay_),
                    get_min_timeout(), failure_timeout_);
}

}  // namespace rwal
