#include "replica/service/uncertain_period_recorder.h"

namespace rwal {

UncertainPeriodRecorder::UncertainPeriodRecorder(const TimePoint& now, const BatchClock& clock,
                                                 const RequestTable& requests)
    : now_(now), clock_(clock), min_end_time_(now) {
  for (const AdminChange& change : requests.changes) {
    if (change.description.starts_with(is_period_open_ ? kUncertainPeriodEnd : kUncertainPeriodStart))
      is_period_open_ = !is_period_open_;
  }
}

std::optional<std::string> UncertainPeriodRecorder::handle_batch(TimeUncertainty uncertainty) {
  if (uncertainty != TimeUncertainty::kNone) {
    min_end_time_ = now_ + end_delay_;
    if (std::exchange(is_period_open_, true)) return std::nullopt;
    return fmt::format("{}: {:.255}", kUncertainPeriodStart, clock_.describe_uncertainty(uncertainty));
  }
  if (!is_period_open_ || now_ < min_end_time_) return std::nullopt;
  is_period_open_ = false;
  end_delay_ = std::clamp<Duration>(2 * end_delay_, std::chrono::seconds(1), std::chrono::days(1));
  return std::string(kUncertainPeriodEnd);
}

}  // namespace rwal
