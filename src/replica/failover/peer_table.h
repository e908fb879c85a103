#pragma once

#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "replica/failover/heartbeat_path.h"
#include "replica/failover/node_health.h"
#include "replica/failover/reconnect_backoff.h"
#include "replica/log/environment.h"
#include "replica/log/log_state.h"

namespace rwal {

/// A timeout is this many times longer while a node is overloaded.
inline constexpr int kOverloadDelayFactor = 16;

/// A node's identity and latest heartbeat.
struct NodeView {
  Member member;
  std::string rack;
  Heartbeat state;
  std::vector<std::string> silent_nodes{};  ///< See `NodeHeartbeat`. They are known before its next report.
  std::optional<TimePoint> fault_time{};    ///< See `PeerNode`.
  /// One of the two nodes is overloaded, and their socket works. Messages may then wait behind those of other
  /// logs for longer than a timeout, and repeating them would only add to the load.
  bool is_congested = false;

  [[nodiscard]] LinkHealth get_link(const std::string& node) const;
  /// Returns true if the heartbeats of `node` arrive.
  [[nodiscard]] bool receives_from(const std::string& node) const;
};

/// A second process that uses the name of a connected peer.
struct DuplicateProcess {
  std::string address;
  TimePoint first_time;
  TimePoint last_time;
};

struct Peer : NodeView {
  std::string
      address;  ///< Empty while only a node record names the peer, and it may belong to another cluster.
  /// Connections to the peer; zero while closed.
  ConnectionId control_connection = 0;
  ConnectionId stream_connection = 0;
  ConnectionId spare_stream_connection = 0;  ///< Carries the batches while no commit waits for the peer.
  /// Further connections for the stream on `widened_connection`, which is one of the two above or zero.
  std::vector<ConnectionId> parallel_connections;
  ConnectionId widened_connection = 0;
  /// The connection from the peer that delivers its heartbeats or reports; zero while none arrive.
  ConnectionId heartbeat_connection = 0;
  bool is_connected = false;     ///< Heartbeats arrive in both directions.
  TimePoint heartbeat_time;      ///< With reports, that of its node.
  TimePoint receive_time;        ///< Of the last message on `heartbeat_connection`.
  Duration heartbeat_transit{};  ///< See `LinkHealth`.
  /// The peer's monotonic clock minus this node's, less the shortest delay of a heartbeat.
  Duration monotonic_offset{};
  std::optional<DuplicateProcess> duplicate;
  std::string recorded_address;  ///< Of the last node record that was applied to this peer.
  ReconnectBackoff backoff;
  HeartbeatPadding padding;
  uint64_t node_incarnation = 0;  ///< See `PeerHello`.
  bool is_suspected = false;      ///< The node's failure detector does not consider its process connected.
  // Only with `ReplicaOptions::sends_reports`.
  uint64_t session_id = 0;             ///< The `PeerNode::session_id` to which the connections belong.
  ConnectionId report_connection = 0;  ///< The last one on which a report was sent.
  LogReport reported_log;

  /// Returns true if its heartbeats arrive.
  [[nodiscard]] bool is_reachable() const { return heartbeat_connection != 0 && !is_suspected; }
  /// Returns true if this node opened `connection` to the peer.
  [[nodiscard]] bool has_connection(ConnectionId connection) const;
  /// Returns the open connections to the peer.
  [[nodiscard]] std::vector<ConnectionId> list_connections() const;
};

/// The other replicas of a log, and the connections to them. With periodic heartbeats it detects their
/// failure after `failure_timeout`, or when the node does. With reports it relies on the node alone.
class PeerTable {
 public:
  /// Returns true if a batch after `state` removes the node. May be empty.
  using RemovalCheck = std::function<bool(const std::string& node)>;

  PeerTable(const ReplicaOptions& options, const TimePoint& now, const Membership& membership,
            Network& network, ReplicaObserver& observer, const LogState& state,
            RemovalCheck is_removal_pending = {}, NodeHealth* node_health = nullptr);

  /// Detects silent peers, applies node records and opens missing connections.
  void handle_tick();
  /// Extends each peer's last report to its node's last heartbeat, without noticing a lost session.
  void refresh_node_times();
  /// Each message shows that the sender's node runs. Requires the `NodeHealth`.
  void record_message(ConnectionId connection, const Message& message);
  /// Loads what the routing of `LogProgress` and `handle_progress` use.
  void preload_progress(Preloader& preloader) const;
  void preload_peers(Preloader& preloader) const;
  void handle_progress(ConnectionId connection, const PeerHello& hello, const LogReport& log);
  Result<void> handle_hello(ConnectionId connection, const PeerHello& hello);
  /// Fails while the heartbeats of another process with the sender's name arrive.
  Result<void> check_incarnation(const PeerHello& hello);
  void handle_heartbeat(ConnectionId connection, const PeerHello& hello, Heartbeat heartbeat);
  /// Returns true if `connection` was to or from a peer.
  bool handle_disconnect(ConnectionId connection);

  void broadcast_heartbeat(Heartbeat heartbeat);
  /// Sends `report` to the peers that lack it. A change of `log` alone is sent only with `includes_progress`.
  void publish_report(Heartbeat report, bool includes_progress);
  /// Sends `log` to the peers that have the last report, but other positions.
  void publish_progress(const LogReport& log);
  /// Takes the addresses that etcd's current `record` has for the nodes.
  void set_etcd_addresses(const EpochRecord& record);
  /// Applies to all later heartbeats.
  void set_name_holder_addresses(std::vector<std::string> addresses) {
    name_holder_addresses_ = std::move(addresses);
  }
  /// Returns `count` further connections for the stream on `stream_connection`. If one of them fails, all of
  /// the stream's connections are closed.
  const std::vector<ConnectionId>& open_parallel_connections(const std::string& node,
                                                             ConnectionId stream_connection, size_t count);
  /// The connection is opened again at the next tick.
  void close_stream_connection(const std::string& node);

  [[nodiscard]] const std::map<std::string, Peer>& get_peers() const { return peers_; }
  [[nodiscard]] const Peer* find_connected_peer(const std::string& node) const;
  /// Returns null unless a peer opened `connection`.
  [[nodiscard]] const PeerHello* find_hello(ConnectionId connection) const;
  [[nodiscard]] const std::map<ConnectionId, PeerHello>& get_hellos() const { return hellos_; }
  /// Returns true if this node opened `connection` to a peer.
  [[nodiscard]] bool is_outbound(ConnectionId connection) const;
  /// Returns the first time at which a peer can become silent.
  [[nodiscard]] TimePoint get_receive_deadline() const;
  [[nodiscard]] std::vector<std::string> list_reachable_nodes() const;
  /// Returns true if this process, or one whose heartbeats arrive, is a member of the active epoch.
  [[nodiscard]] bool has_continuous_member() const;
  /// Includes this node. Omits the peers without an address.
  [[nodiscard]] std::vector<NodeAddress> list_addresses() const;
  /// Includes a removal that is not known to be committed since this node's restart.
  [[nodiscard]] bool is_node_removed(const std::string& node) const;
  [[nodiscard]] Duration get_suspicion_timeout() const {
    return node_health_ != nullptr ? node_health_->suspicion_timeout : options_.failure_timeout;
  }
  [[nodiscard]] NodeHealth* find_node_health() const { return node_health_; }
  /// Returns the peers with whose nodes this node should exchange heartbeats.
  [[nodiscard]] AddressMap list_monitored_nodes() const;
  /// Returns true if the node has a session with the process of each peer whose heartbeats arrive.
  [[nodiscard]] bool has_all_sessions() const;
  /// Returns true unless this replica and each peer that it connects to are known to use reports.
  [[nodiscard]] bool needs_periodic_heartbeats() const;
  /// With reports: returns true if each peer is connected and synchronized, or its node is lost.
  [[nodiscard]] bool is_settled() const;
  /// Returns true if each connected peer has a responsive disk, and has reported the same positions as `log`.
  [[nodiscard]] bool are_peers_idle(const LogReport& log) const;

 private:
  /// Returns null unless the node has heartbeats of the process of `peer`.
  [[nodiscard]] PeerNode* find_peer_node(const Peer& peer) const;
  [[nodiscard]] uint64_t find_session_id(const Peer& peer) const;
  /// Closes the connections of an ended session.
  void follow_session(Peer& peer);
  /// For a replica with sockets of its own. Closes those that have failed without a reset.
  void detect_silence(Peer& peer, Duration pause);
  /// Recomputes `is_connected`, and the part of the peer's state that its node sends.
  void apply_node_health(Peer& peer);
  [[nodiscard]] bool is_congested(const Peer& peer) const;
  void send_progress(Peer& peer, const LogReport& log);
  void copy_node_state(const PeerNode& node, Peer& peer) const;
  /// Has no effect if the node has an address or is removed.
  void add_unlisted_peer(const NodeAddress& node);
  void add_unlisted_members();
  [[nodiscard]] std::vector<NodeAddress> list_unreached_peers(const Peer& receiver) const;
  void apply_node_records();
  /// Follows the changes of `ReplicaOptions::nodes` of a catalog log.
  void apply_placement();
  void remove_peer(const std::string& node);
  void apply_recorded_address(const NodeRecord& record);
  /// Returns true if this cluster, and not only the one that it was copied from, is known to have the node.
  [[nodiscard]] bool is_record_confirmed(const NodeRecord& record) const;
  /// Returns true if etcd has the record's address too, for a node of the last epoch that the configuration
  /// lacks.
  [[nodiscard]] bool is_move_confirmed(const NodeRecord& record) const;
  /// Fails if the sender has the name of a peer, but no address that this cluster has for that peer.
  [[nodiscard]] Result<void> check_sender_address(const PeerHello& hello) const;
  void open_connections(Peer& peer);
  ConnectionId open_connection(const Peer& peer, ConnectionPurpose purpose);
  void close_connections(Peer& peer);
  void close_parallel_connections(Peer& peer);
  [[nodiscard]] bool is_excluded(const std::string& node) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const Membership& membership_;
  Network& network_;
  ReplicaObserver& observer_;
  const LogState& state_;
  const RemovalCheck is_removal_pending_;
  NodeHealth* const node_health_;
  std::string own_address_;
  std::string report_encoding_;  ///< Of the last report, without its `log`.
  std::map<std::string, Peer> peers_;
  std::map<ConnectionId, PeerHello> hellos_;
  std::vector<std::string> name_holder_addresses_;
  std::mt19937_64 random_{options_.random_seed};
  TimePoint tick_time_;
  AddressMap etcd_addresses_;
  /// The state has reached an epoch whose members run, so this cluster has committed each later node record.
  bool has_reached_active_epoch_ = false;
};

}  // namespace rwal
