#include "replica/failover/link_monitor.h"

namespace rwal {
namespace {

/// Three of TCP's shortest retransmission timeouts, of 200 ms each, span this much. Two do not.
constexpr Duration kSustainedDuration = 13 * LatencyWindow::kInterval;
/// One retransmission timeout spans this much.
constexpr Duration kPeakDuration = 4 * LatencyWindow::kInterval;

}  // namespace

void LinkMonitor::record_stream_delay(const std::string& node, Duration delay) {
  links_[node].stream_delays.record_sample(delay, /*duration=*/delay);
}

void LinkMonitor::handle_tick(const LogPosition& committed_end) {
  const TimePoint previous_time = std::exchange(tick_time_, now_).value_or(now_);
  const size_t interval_count = now_.time_since_epoch() / LatencyWindow::kInterval -
                                previous_time.time_since_epoch() / LatencyWindow::kInterval;
  tick_delays_.advance(interval_count);
  tick_delays_.record_sample(now_ - previous_time - options_.get_tick_interval());
  health_ = {.scheduling_delay = tick_delays_.get_sustained(LatencyWindow::kInterval)};
  std::erase_if(links_, [&](const auto& entry) { return !peers_.get_peers().contains(entry.first); });
  for (const auto& [node, peer] : peers_.get_peers()) {
    sample_lag(peer, committed_end);
    health_.links[node] = update_link(peer, interval_count);
  }
}

void LinkMonitor::sample_lag(const Peer& peer, const LogPosition& committed_end) {
  Link& link = links_[peer.member.node];
  if (!peer.is_connected || !peer.state.disk.is_responsive) {
    link.lag_bytes.reset();
    link.is_falling_behind = false;
  } else if (now_ - link.lag_time >= LatencyWindow::kLength) {
    const uint64_t lag_bytes = subtract_saturating(committed_end.offset, peer.state.log.end.offset);
    link.is_falling_behind = lag_bytes > link.lag_bytes.value_or(lag_bytes);
    link.lag_bytes = lag_bytes;
    link.lag_time = now_;
  }
}

LinkHealth LinkMonitor::update_link(const Peer& peer, size_t interval_count) {
  Link& link = links_[peer.member.node];
  link.round_trips.advance(interval_count);
  link.stream_delays.advance(interval_count);
  link.losses.record_totals(interval_count, read_segment_counts(peer));
  link.synchronized_intervals <<= interval_count;
  // A standby has every committed batch, even if a slow link delays the news that they are committed.
  const bool is_synchronized = peer.state.is_synchronized || peer.state.role == Role::kStandby;
  for (size_t index = 0; index < std::min(interval_count, LatencyWindow::kIntervalCount); ++index)
    link.synchronized_intervals[index] = is_synchronized && peer.is_connected;

  LinkHealth health{
      .stream_delay = link.stream_delays.get_sustained(kSustainedDuration),
      .peak_stream_delay = link.stream_delays.get_sustained(kPeakDuration),
      .was_synchronized = (link.synchronized_intervals >> (LatencyWindow::kIntervalCount * 3 / 4)).any(),
      .loss = link.losses.get_loss(),
      .is_falling_behind = link.is_falling_behind};
  if (peer.heartbeat_connection != 0) {
    health.heartbeat_transit = peer.heartbeat_transit;
    // The offset between the two clocks cancels out in the sum.
    if (const auto outbound_transit = peer.get_link(options_.node).heartbeat_transit)
      link.round_trips.record_sample(*outbound_transit + peer.heartbeat_transit);
  }
  health.round_trip = link.round_trips.get_minimum(kSustainedDuration);
  return health;
}

std::map<ConnectionId, SegmentCounts> LinkMonitor::read_segment_counts(const Peer& peer) const {
  std::map<ConnectionId, SegmentCounts> totals;
  for (const ConnectionId connection : peer.list_connections()) totals.try_emplace(connection);
  for (const auto& [connection, hello] : peers_.get_hellos()) {
    if (hello.sender.node == peer.member.node) totals.try_emplace(connection);
  }
  for (auto& [connection, counts] : totals) counts = network_.get_segment_counts(connection);
  return totals;
}

}  // namespace rwal
