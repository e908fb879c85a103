#pragma once

#include "node/timeout_extension.h"
#include "replica/failover/node_health.h"

namespace rwal {

/// Suspects a silent node, and declares this node's disk stalled, before `failure_timeout` has expired. Any
/// decision is safe, but a wrong one costs an epoch change for each log. See journal/derived-suspicion.md.
class FailureDetector {
 public:
  FailureDetector(const ReplicaOptions& options, const TimePoint& now, ReplicaObserver& observer,
                  NodeHealth& health)
      : options_(options), now_(now), observer_(observer), health_(health) {}

  /// Call at each tick, with the number of replicas that this node hosts.
  void update_timeouts(size_t replica_count);
  /// See `TimeoutExtension::record_silence`.
  void record_silence(const std::string& node, Duration duration) {
    extension_.record_silence(node, duration);
  }
  /// Another node has failed, so the epoch changes will occupy the survivors.
  void record_failover() { failover_time_ = now_; }
  /// A heartbeat has arrived `delay` after the interval that its predecessor announced.
  void record_heartbeat_delay(Duration delay);
  /// A timer of this node has run `delay` after its time. Call it before `evaluate`.
  void record_timer_delay(Duration delay);
  /// Updates `PeerNode::is_suspected`, the stall of the disk, and the values below.
  void evaluate();

  /// Returns true if this node has recently stored commits. Otherwise an early failover gains little.
  [[nodiscard]] bool has_traffic() const;
  /// Returns true while any event can end a suspicion.
  [[nodiscard]] bool has_suspect() const { return !suspicion_times_.empty(); }
  /// The next time at which the result of `evaluate` can change without an event.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  /// The silence after which a node with a second witness is suspected, beyond its heartbeat interval.
  [[nodiscard]] Duration get_timeout() const {
    return std::max(timeout_.get_timeout(), extension_.get_timeout());
  }
  /// The silence that ends a session.
  [[nodiscard]] Duration get_session_timeout() const {
    return std::max(options_.failure_timeout, extension_.get_timeout());
  }
  [[nodiscard]] Duration get_min_timeout() const { return timeout_.get_min_timeout(); }
  /// See `NodeHeartbeat`.
  [[nodiscard]] const std::vector<std::string>& get_silent_nodes() const { return silent_nodes_; }
  [[nodiscard]] std::vector<std::string> list_suspected_nodes() const;
  [[nodiscard]] bool is_isolated() const { return is_isolated_; }
  [[nodiscard]] bool is_flush_late() const { return is_flush_late_; }

 private:
  void clear_suspicions();
  void evaluate_peers();
  void evaluate_disk();
  /// Returns the silence from `start_time` after which `node` is suspected.
  [[nodiscard]] Duration select_timeout(const std::string& node, TimePoint start_time) const;
  /// Returns the lower limit of the timeout for a silence or a flush that began at `start_time`. It is zero
  /// unless an early failover would probably be needless.
  [[nodiscard]] Duration get_timeout_floor(TimePoint start_time) const;
  /// Returns true if at least half of the other connected peers suspect `node`.
  [[nodiscard]] bool is_suspected_by_peers(const std::string& node) const;
  /// Returns true if at least half of the connected peers have completed a flush since `time`.
  [[nodiscard]] bool have_peers_flushed_since(TimePoint time) const;
  /// Returns true if `time` has passed. Otherwise it limits `deadline_`.
  bool check_deadline(TimePoint time);

  const ReplicaOptions& options_;
  const TimePoint& now_;
  ReplicaObserver& observer_;
  NodeHealth& health_;
  /// The minimum tolerates a first pause of 30 ms, which no earlier delay has predicted.
  SuspicionTimeout timeout_{now_, options_.failure_timeout / 7, options_.failure_timeout};
  TimeoutExtension extension_{now_, options_.failure_timeout};
  std::optional<TimePoint> failover_time_;
  int64_t replica_count_ = 0;
  /// The end of the last pause of this node, or of most other nodes. Every wait starts again from it.
  TimePoint restart_time_;
  TimePoint deadline_ = TimePoint::max();
  std::vector<std::string> silent_nodes_;
  std::map<std::string, TimePoint> suspicion_times_;
  bool is_isolated_ = false;
  bool is_flush_late_ = false;
  TimePoint witnessed_due_time_;  ///< Identifies the late flush that other disks were last seen to overtake.
  TimePoint witness_time_;        ///< When that was first seen.
};

}  // namespace rwal
