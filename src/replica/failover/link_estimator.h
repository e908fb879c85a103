#pragma once

#include "replica/failover/loss_window.h"

namespace rwal {

/// The recent delays and the packet loss of the link to one node.
class LinkEstimator {
 public:
  /// Starts `interval_count` new intervals of `LatencyWindow`. `totals` are those of the link's connections.
  void advance(size_t interval_count, std::map<ConnectionId, SegmentCounts> totals);
  /// Takes the sum of the `LinkHealth::heartbeat_transit` of both directions.
  void record_round_trip(Duration round_trip) { round_trips_.record_sample(round_trip); }
  /// `delay` is the round trip of a batch, without its time on the follower.
  void record_stream_delay(Duration delay) { stream_delays_.record_sample(delay, /*duration=*/delay); }

  /// Sets only the delays and the loss.
  [[nodiscard]] LinkHealth compute_health() const;

 private:
  LatencyWindow round_trips_;
  LatencyWindow stream_delays_;
  LossWindow losses_;
};

/// Measures how late the periodic ticks of a node are.
class TickMonitor {
 public:
  /// Returns the number of intervals of `LatencyWindow` that have started since the previous tick.
  size_t record_tick(TimePoint now, Duration tick_interval);
  [[nodiscard]] Duration get_scheduling_delay() const {
    return delays_.get_sustained(LatencyWindow::kInterval);
  }

 private:
  std::optional<TimePoint> tick_time_;
  LatencyWindow delays_;
};

}  // namespace rwal
