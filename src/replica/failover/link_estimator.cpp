#include "replica/failover/link_estimator.h"

namespace rwal {
namespace {

/// Three of TCP's shortest retransmission timeouts, of 200 ms each, span this much. Two do not.
constexpr Duration kSustainedDuration = 13 * LatencyWindow::kInterval;
/// One retransmission timeout spans this much.
constexpr Duration kPeakDuration = 4 * LatencyWindow::kInterval;

}  // namespace

void LinkEstimator::advance(size_t interval_count, std::map<ConnectionId, SegmentCounts> totals) {
  round_trips_.advance(interval_count);
  stream_delays_.advance(interval_count);
  losses_.record_totals(interval_count, std::move(totals));
}

LinkHealth LinkEstimator::compute_health() const {
  return {.round_trip = round_trips_.get_minimum(kSustainedDuration),
          .stream_delay = stream_delays_.get_sustained(kSustainedDuration),
          .peak_stream_delay = stream_delays_.get_sustained(kPeakDuration),
          .loss = losses_.get_loss()};
}

size_t TickMonitor::record_tick(TimePoint now, Duration tick_interval) {
  const TimePoint previous_time = std::exchange(tick_time_, now).value_or(now);
  const size_t interval_count = now.time_since_epoch() / LatencyWindow::kInterval -
                                previous_time.time_since_epoch() / LatencyWindow::kInterval;
  delays_.advance(interval_count);
  delays_.record_sample(now - previous_time - tick_interval);
  return interval_count;
}

}  // namespace rwal
