#pragma once

#include <set>

#include "node/catalog_tracker.h"
#include "node/failure_detector.h"
#include "node/heartbeat_schedule.h"
#include "node/node_service.h"
#include "node/overload_detector.h"
#include "node/pause_detector.h"
#include "node/replica_pacer.h"
#include "replica/failover/heartbeat_path.h"
#include "replica/failover/reconnect_backoff.h"

namespace rwal {

/// Exchanges one heartbeat for all logs with each other node, and maintains `NodeHealth` from it. When a node
/// is lost, suspected or stalled, or recovers, it wakes the replicas of the logs that have that node.
class HealthMonitor final : public NodeService {
 public:
  HealthMonitor(const NodeContext& context, CatalogTracker& catalog_tracker);

  [[nodiscard]] bool accepts_hello(const Message& hello) const override;
  void handle_message(ConnectionId connection, Message message) override;
  void handle_disconnect(ConnectionId connection) override;
  void handle_catalog() override;
  void handle_certificate_state() override;
  /// Passes the request to the started replicas, a few at a time.
  void handle_shutdown_request();
  void advance() override;
  [[nodiscard]] bool is_tick_queued(ReplicaId id) const { return reconnections_.contains(id); }
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return std::min({deadline_, reconnections_.get_deadline(), handovers_.get_deadline()});
  }

 private:
  struct DiskCondition {
    DiskCondition() = default;
    explicit DiskCondition(const DiskHealth& disk)
        : is_stalled(disk.is_stalled), has_recurring_stall(disk.recurring_stall > Duration{}) {}

    bool is_stalled = false;
    bool has_recurring_stall = false;

    friend bool operator==(const DiskCondition&, const DiskCondition&) = default;
  };

  /// What the replicas react to.
  struct Condition {
    uint64_t session_id = 0;
    bool is_suspected = false;
    DiskCondition disk;

    [[nodiscard]] bool can_commit() const { return session_id != 0 && !is_suspected && !disk.is_stalled; }
    friend bool operator==(const Condition&, const Condition&) = default;
  };

  /// The connections with one node.
  struct Link {
    std::string address;
    ConnectionId outbound = 0;
    ConnectionId inbound = 0;                ///< Zero while no heartbeats arrive.
    TimePoint expiry_time;                   ///< Of `inbound`, unless another heartbeat arrives.
    std::optional<TimePoint> exit_time;      ///< See `PeerNode::has_exited`.
    Duration transit{};                      ///< Of the last heartbeat.
    std::optional<Duration> min_round_trip;  ///< Of the heartbeats since the last tick.
    Duration pause_total{};                  ///< `get_pause_total` at the last heartbeat.
    ReconnectBackoff backoff;
    HeartbeatPadding padding;
    HeartbeatSchedule schedule;
    bool is_network_due = false;  ///< Its next heartbeat carries `NodeHealth::network`.
    Condition condition;          ///< When the replicas were last woken.
  };

  Result<void> route_message(ConnectionId connection, Message message);
  [[nodiscard]] Result<void> check_hello(const PeerHello& hello) const;
  void handle_heartbeat(ConnectionId connection, const PeerHello& hello, NodeHeartbeat heartbeat);
  /// Returns by how much the timers of this node have been late since its start.
  [[nodiscard]] Duration get_pause_total() const { return pause_total_ + get_timer_delay(); }
  [[nodiscard]] Duration get_timer_delay() const {
    return tick_count_ > 0 ? std::max(Duration{}, now_ - deadline_) : Duration{};
  }
  [[nodiscard]] Duration get_session_timeout(const PeerNode& peer) const;
  void record_silence(const std::string& node, Duration duration);
  void handle_tick(Duration pause);
  [[nodiscard]] AddressMap list_peer_addresses() const;
  void update_peer_list();
  void measure_links(size_t interval_count);
  void open_connection(const std::string& node, Link& link);
  /// Ends the session with `node`.
  void close_inbound(const std::string& node, Link& link);
  /// Returns the time of the next expiry.
  TimePoint expire_silent_links();
  void probe_disk_if_idle(Duration interval);
  [[nodiscard]] bool is_busy() const { return batches_per_tick_ >= 1; }
  /// Returns true if the peers should learn of a change before their next periodic heartbeat.
  [[nodiscard]] bool has_urgent_change() const;
  /// Returns true if commits may depend on how soon `node` notices a failure of this node.
  [[nodiscard]] bool needs_all_heartbeats(const std::string& node) const;
  void send_heartbeats(bool is_urgent);
  void wake_affected_replicas();
  /// An empty `node` selects all replicas. They wake one after another, unless `is_urgent` and it is a
  /// member.
  void wake_replicas(const std::string& node, bool is_urgent = true);
  void wake_paced_replicas();

  const NodeContext& context_;
  const ReplicaOptions& options_;
  const TimePoint& now_;
  NodeHealth& health_;
  CatalogTracker& catalog_tracker_;
  OwnerNetwork network_{context_.connections, *this};
  FailureDetector detector_{options_, now_, context_.environment.observer, health_};
  std::mt19937_64 random_{options_.random_seed};

  std::map<std::string, Link> links_;  ///< Has the keys of `NodeHealth::peers`.
  std::map<ConnectionId, PeerHello> hellos_;
  std::set<std::string> partners_;  ///< The nodes of the catalog logs that this node has.
  uint64_t last_session_id_ = 0;
  bool is_shutting_down_ = false;
  bool has_started_reports_ = false;  ///< For the initial log.

  ReplicaPacer reconnections_{now_, std::chrono::milliseconds(2)};
  ReplicaPacer handovers_{now_, std::chrono::milliseconds(4)};

  TickMonitor ticks_;
  uint64_t tick_count_ = 0;
  double batches_per_tick_ = 0;  ///< A moving average.
  TimePoint tick_time_;          ///< Of the next tick.
  TimePoint heartbeat_time_;     ///< Of the next heartbeat.
  TimePoint deadline_;
  Duration pause_total_{};  ///< Until the last evaluation.
  NodeHeartbeat sent_heartbeat_;
  OverloadDetector overload_;
  PauseDetector pauses_;
  bool has_event_ = false;           ///< Since the last evaluation.
  bool had_traffic_ = false;         ///< At the last evaluation.
  DiskCondition disk_condition_;     ///< When the replicas were last woken.
  bool is_network_due_ = false;      ///< This tick renews `NodeHealth::network`.
  bool is_probe_requested_ = false;  ///< By a node whose flush is late.
};

}  // namespace rwal
