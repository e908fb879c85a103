#pragma once

#include <algorithm>
#include <optional>
#include <random>
#include <utility>

#include "base/jitter.h"
#include "protocol/network.h"
#include "replica/log/replica_options.h"

namespace rwal {

/// Slows the connection attempts to a peer down while they do not help, because each costs TLS handshakes.
class ReconnectBackoff {
 public:
  static constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);

  /// The connection was refused or closed. The first retry has no delay.
  void record_failure(const ReplicaOptions& options, TimePoint now, uint64_t random_value) {
    retry_time_ = now + apply_jitter(retry_delay_, random_value);
    retry_delay_ = std::min(
        {2 * retry_delay_ + options.get_tick_interval(), 2 * options.failure_timeout, kMaxRetryDelay});
  }
  [[nodiscard]] bool allows_retry(TimePoint now) const { return now >= retry_time_; }

  /// Call at each tick, after a `pause` of this node. Returns true if the idle connections to the peer should
  /// be replaced: after a partition, an old connection can wait many seconds for its next retransmission.
  bool check_reconnection(const ReplicaOptions& options, TimePoint now, Duration pause, bool is_connected,
                          Network& network, ConnectionId heartbeat_connection, std::mt19937_64& random) {
    const TimePoint latest_time = now + 2 * options.failure_timeout + options.get_report_interval();
    reconnect_time_ = is_connected ? latest_time : std::min(reconnect_time_ + pause, latest_time);
    if (now < reconnect_time_) return false;
    reconnect_time_ = latest_time;
    // New connections do not help a paused or busy process, and their handshakes delay its recovery.
    const bool is_host_responsive = network.get_idle_time(heartbeat_connection) == Duration{} ||
                                    network.is_host_responsive(heartbeat_connection, options.failure_timeout);
    return !is_host_responsive || check_replacement(options, now, random());
  }
  /// The peer is connected.
  void reset_delays() {
    retry_time_ = {};
    retry_delay_ = {};
    replacement_time_.reset();
  }

 private:
  /// Call while the peer is disconnected although its host acknowledges the heartbeats. Returns true at long
  /// intervals, because a proxy acknowledges also what it cannot deliver.
  bool check_replacement(const ReplicaOptions& options, TimePoint now, uint64_t random_value) {
    if (replacement_time_ && now < *replacement_time_) return false;
    return std::exchange(replacement_time_,
                         now + apply_jitter(kReplacementFactor * options.failure_timeout, random_value))
        .has_value();
  }

  static constexpr int kReplacementFactor = 32;

  TimePoint reconnect_time_;
  TimePoint retry_time_;
  Duration retry_delay_{};
  std::optional<TimePoint> replacement_time_;
};

/// Closes `connection` and sets it to zero if nothing has arrived on it for twice `failure_timeout`.
inline void close_if_idle(const ReplicaOptions& options, Network& network, ConnectionId& connection) {
  if (connection != 0 && network.get_idle_time(connection) >= 2 * options.failure_timeout)
    network.close(std::exchange(connection, 0));
}

}  // namespace rwal
