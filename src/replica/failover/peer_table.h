#pragma once

#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "replica/failover/reconnect_backoff.h"
#include "replica/log/environment.h"
#include "replica/log/log_state.h"

namespace rwal {

/// A node's identity and latest heartbeat.
struct NodeView {
  Member member;
  std::string rack;
  Heartbeat state;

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
  /// The connection from the peer that delivers its heartbeats; zero while none arrive.
  ConnectionId heartbeat_connection = 0;
  bool is_connected = false;  ///< Heartbeats arrive in both directions.
  TimePoint heartbeat_time;
  Duration heartbeat_transit{};  ///< See `LinkHealth`.
  /// The peer's monotonic clock minus this node's, less the shortest delay of a heartbeat.
  Duration monotonic_offset{};
  TimePoint reconnect_time;
  std::optional<DuplicateProcess> duplicate;
  std::string recorded_address;  ///< Of the last node record that was applied to this peer.
  ReconnectBackoff backoff;
  ConnectionId padded_connection = 0;  ///< The last one on which a padded heartbeat was sent.
  TimePoint padding_time;
  /// The largest of its connections so far, because a connection that is still opening reports a small one.
  size_t max_segment_bytes = 0;

  /// Returns the open connections to the peer.
  [[nodiscard]] std::vector<ConnectionId> list_connections() const;
};

/// The other nodes, the connections to them, and the failure detector.
class PeerTable {
 public:
  /// Returns true if a batch after `state` removes the node. May be empty.
  using RemovalCheck = std::function<bool(const std::string& node)>;

  PeerTable(const ReplicaOptions& options, const TimePoint& now, const Membership& membership,
            Network& network, ReplicaObserver& observer, const LogState& state,
            RemovalCheck is_removal_pending = {});

  /// Detects silent peers, applies node records and opens missing connections.
  void handle_tick();
  Result<void> handle_hello(ConnectionId connection, const PeerHello& hello);
  /// Fails while the heartbeats of another process with the sender's name arrive.
  Result<void> check_incarnation(const PeerHello& hello);
  void handle_heartbeat(ConnectionId connection, const PeerHello& hello, Heartbeat heartbeat);
  /// Returns true if `connection` was to or from a peer.
  bool handle_disconnect(ConnectionId connection);

  void broadcast_heartbeat(Heartbeat heartbeat);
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

 private:
  /// Has no effect if the node has an address or is removed.
  void add_unlisted_peer(const NodeAddress& node);
  void add_unlisted_members();
  [[nodiscard]] std::vector<NodeAddress> list_unreached_peers(const Peer& receiver) const;
  void apply_node_records();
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
  void close_idle_connections(Peer& peer);
  void close_parallel_connections(Peer& peer);
  [[nodiscard]] bool is_excluded(const std::string& node) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const Membership& membership_;
  Network& network_;
  ReplicaObserver& observer_;
  const LogState& state_;
  const RemovalCheck is_removal_pending_;
  std::string own_address_;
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
