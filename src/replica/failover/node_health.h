#pragma once

#include <map>
#include <string>

#include "replica/failover/disk_monitor.h"
#include "replica/failover/link_estimator.h"

namespace rwal {

/// No role returns for this long after a suspicion, a stall or a congestion. Recurring stalls are evident by
/// then.
inline constexpr Duration kRecoveryDuration = std::chrono::seconds(5);

/// What a node knows about another node, for all logs.
struct PeerNode {
  uint64_t incarnation = 0;  ///< Of the process that sent `heartbeat`.
  NodeHeartbeat heartbeat;   ///< The last one. Its `network` is the last one that was sent.
  TimePoint heartbeat_time;
  /// The peer's monotonic clock minus this node's, less the shortest delay of a heartbeat.
  Duration monotonic_offset{};
  /// Nonzero while heartbeats arrive in both directions within `failure_timeout`, and never used again after
  /// an interruption. What a replica has received in an earlier session may be outdated.
  uint64_t session_id = 0;
  bool is_suspected = false;            ///< It has been silent for longer than the derived timeout.
  bool has_exited = false;              ///< It has just closed the connection of a working session.
  TimePoint receive_time;               ///< Of its last message to this node or to any replica.
  std::optional<TimePoint> fault_time;  ///< When it was last suspected, or had a stalled disk.
  /// Since when it has received nothing, according to its heartbeats with `is_isolated`, or the maximum.
  TimePoint isolation_time = TimePoint::max();
  LinkEstimator link;
  ConnectionId stream_connection = 0;  ///< One that carries batches to it, for the counters of its socket.

  /// A node that only sends is as useless as a silent one.
  [[nodiscard]] TimePoint get_contact_time() const { return std::min(receive_time, isolation_time); }
  [[nodiscard]] bool is_connected() const { return session_id != 0 && !is_suspected; }
};

/// The health of a node's disk, of its links and of the other nodes. The replicas record their flushes and
/// messages here, and the node's `HealthMonitor` maintains the rest.
struct NodeHealth {
  NodeHealth(const ReplicaOptions& options, const TimePoint& now) : disk(options, now) {}

  [[nodiscard]] PeerNode* find_peer(const std::string& node) {
    const auto peer = peers.find(node);
    return peer != peers.end() ? &peer->second : nullptr;
  }
  [[nodiscard]] const PeerNode* find_peer(const std::string& node) const {
    const auto peer = peers.find(node);
    return peer != peers.end() ? &peer->second : nullptr;
  }

  /// Returns true for a few thousand messages per second. Finding the sender of each took 4% of a busy node's
  /// time.
  bool select_message_sample(TimePoint now) {
    constexpr uint64_t kSampleInterval = 7;
    constexpr Duration kMinSamplePeriod = std::chrono::microseconds(400);
    // The first message of a round would often have the same sender.
    if (now < sample_time + kMinSamplePeriod ||
        (now < sample_time + 2 * kMinSamplePeriod && ++message_count % kSampleInterval != 0))
      return false;
    sample_time = now;
    return true;
  }

  TimePoint sample_time;
  uint64_t message_count = 0;
  uint64_t incarnation = 0;      ///< Of this process. Zero without a `HealthMonitor`.
  Duration suspicion_timeout{};  ///< See `FailureDetector::get_timeout`.
  /// The `NetworkHealth::scheduling_delay` that most nodes reach. No choice of a pair avoids it.
  Duration common_delay{};
  /// When a commit of any log last waited for `failure_timeout` behind an overloaded node.
  std::optional<TimePoint> congestion_time;
  DiskMonitor disk;
  NetworkHealth network;
  std::map<std::string, PeerNode> peers;
};

}  // namespace rwal
