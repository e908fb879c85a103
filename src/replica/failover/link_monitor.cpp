#include "replica/failover/link_monitor.h"

namespace rwal {

void LinkMonitor::record_stream_delay(const std::string& node, Duration delay) {
  if (!options_.sends_reports) estimators_[node].record_stream_delay(delay);
}

void LinkMonitor::handle_tick(const LogPosition& committed_end) {
  const size_t interval_count = ticks_.record_tick(now_, options_.get_tick_interval());
  health_.scheduling_delay =
      options_.sends_reports ? node_health_.network.scheduling_delay : ticks_.get_scheduling_delay();
  health_.is_overloaded = node_health_.network.is_overloaded;
  health_.min_round_trip = node_health_.network.min_round_trip;
  health_.recurring_pause = node_health_.network.recurring_pause;
  const auto is_removed = [&](const auto& entry) { return !peers_.get_peers().contains(entry.first); };
  std::erase_if(links_, is_removed);
  std::erase_if(estimators_, is_removed);
  std::erase_if(health_.links, is_removed);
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
  link.synchronized_intervals <<= interval_count;
  // A standby has every committed batch, even if a slow link delays the news that they are committed.
  const bool is_synchronized = peer.state.is_synchronized || peer.state.role == Role::kStandby;
  for (size_t index = 0; index < std::min(interval_count, LatencyWindow::kIntervalCount); ++index)
    link.synchronized_intervals[index] = is_synchronized && peer.is_connected;

  LinkHealth health = measure_link(peer, interval_count);
  health.was_synchronized = (link.synchronized_intervals >> (LatencyWindow::kIntervalCount * 3 / 4)).any();
  health.is_falling_behind = link.is_falling_behind;
  return health;
}

LinkHealth LinkMonitor::measure_link(const Peer& peer, size_t interval_count) {
  if (options_.sends_reports) {
    const auto link = node_health_.network.links.find(peer.member.node);
    return link != node_health_.network.links.end() ? link->second : LinkHealth{};
  }
  LinkEstimator& estimator = estimators_[peer.member.node];
  estimator.advance(interval_count, read_segment_counts(peer));
  if (peer.heartbeat_connection == 0) return estimator.compute_health();
  // The offset between the two clocks cancels out in the sum.
  if (const std::optional<Duration> transit = peer.get_link(options_.node).heartbeat_transit)
    estimator.record_round_trip(peer.heartbeat_transit + *transit);
  LinkHealth health = estimator.compute_health();
  health.heartbeat_transit = peer.heartbeat_transit;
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
