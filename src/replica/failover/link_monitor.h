#pragma once

#include <bitset>

#include "replica/failover/loss_window.h"
#include "replica/failover/peer_table.h"

namespace rwal {

/// Derives the health of the links to the peers from the timestamps of heartbeats and streams, and from TCP's
/// counters.
class LinkMonitor {
 public:
  LinkMonitor(const ReplicaOptions& options, const TimePoint& now, Network& network, const PeerTable& peers)
      : options_(options), now_(now), network_(network), peers_(peers) {}

  /// `delay` is the longest round trip of a batch since the last call, without its time on the follower.
  void record_stream_delay(const std::string& node, Duration delay);
  /// Samples the peers' heartbeats, and recomputes the health.
  void handle_tick(const LogPosition& committed_end);

  [[nodiscard]] const NetworkHealth& get_health() const { return health_; }

 private:
  struct Link {
    LatencyWindow round_trips;
    LatencyWindow stream_delays;
    LossWindow losses;
    TimePoint lag_time;
    std::optional<uint64_t> lag_bytes;  ///< At `lag_time`, if the peer has been connected since.
    bool is_falling_behind = false;
    std::bitset<LatencyWindow::kIntervalCount> synchronized_intervals;  ///< The newest is bit 0.
  };

  void sample_lag(const Peer& peer, const LogPosition& committed_end);
  [[nodiscard]] LinkHealth update_link(const Peer& peer, size_t interval_count);
  [[nodiscard]] std::map<ConnectionId, SegmentCounts> read_segment_counts(const Peer& peer) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  Network& network_;
  const PeerTable& peers_;
  std::optional<TimePoint> tick_time_;
  LatencyWindow tick_delays_;
  std::map<std::string, Link> links_;
  NetworkHealth health_;
};

}  // namespace rwal
