#pragma once

#include <bitset>

#include "replica/failover/peer_table.h"

namespace rwal {

/// The health of the links to a replica's peers. With periodic heartbeats it measures their delay and loss.
/// Otherwise it takes those of the node, and adds only the progress of this log.
class LinkMonitor {
 public:
  LinkMonitor(const ReplicaOptions& options, const TimePoint& now, Network& network, const PeerTable& peers,
              const NodeHealth& node_health)
      : options_(options), now_(now), network_(network), peers_(peers), node_health_(node_health) {}

  /// `delay` is the longest round trip of a batch since the last call, without its time on the follower.
  void record_stream_delay(const std::string& node, Duration delay);
  /// Samples the peers' heartbeats, and recomputes the health.
  void handle_tick(const LogPosition& committed_end);

  [[nodiscard]] const NetworkHealth& get_health() const { return health_; }

 private:
  struct Link {
    TimePoint lag_time;
    std::optional<uint64_t> lag_bytes;  ///< At `lag_time`, if the peer has been connected since.
    bool is_falling_behind = false;
    std::bitset<LatencyWindow::kIntervalCount> synchronized_intervals;  ///< The newest is bit 0.
  };

  void sample_lag(const Peer& peer, const LogPosition& committed_end);
  [[nodiscard]] LinkHealth update_link(const Peer& peer, size_t interval_count);
  [[nodiscard]] LinkHealth measure_link(const Peer& peer, size_t interval_count);
  [[nodiscard]] std::map<ConnectionId, SegmentCounts> read_segment_counts(const Peer& peer) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  Network& network_;
  const PeerTable& peers_;
  const NodeHealth& node_health_;
  TickMonitor ticks_;
  std::map<std::string, Link> links_;
  std::map<std::string, LinkEstimator> estimators_;  ///< Only with periodic heartbeats.
  NetworkHealth health_;
};

}  // namespace rwal
