#include "replica/failover/peer_table.h"

#include <algorithm>

namespace rwal {
namespace {

/// A rejected process keeps connecting.
constexpr Duration kDuplicateTimeout = 2 * ReconnectBackoff::kMaxRetryDelay;

void mark_unreachable(Peer& peer) {
  peer.heartbeat_connection = 0;
  peer.is_connected = false;
}

bool has_node_address(const AddressMap& addresses, const std::string& node, const std::string& address) {
  const auto entry = addresses.find(node);
  return entry != addresses.end() && entry->second == address;
}

bool has_address_in_last_epoch(const LogState& state, const std::string& node, const std::string& address) {
  return !state.history.empty() && has_node_address(state.history.back().start.addresses, node, address);
}

}  // namespace

LinkHealth NodeView::get_link(const std::string& node) const {
  const auto link = state.network.links.find(node);
  return link != state.network.links.end() ? link->second : LinkHealth{};
}

bool NodeView::receives_from(const std::string& node) const {
  return std::ranges::count(state.reachable_nodes, node) > 0;
}

bool Peer::has_connection(ConnectionId connection) const {
  return control_connection == connection || stream_connection == connection ||
         spare_stream_connection == connection || std::ranges::count(parallel_connections, connection) > 0;
}

std::vector<ConnectionId> Peer::list_connections() const {
  std::vector<ConnectionId> connections = parallel_connections;
  for (const ConnectionId connection : {control_connection, stream_connection, spare_stream_connection}) {
    if (connection != 0) connections.push_back(connection);
  }
  return connections;
}

PeerTable::PeerTable(const ReplicaOptions& options, const TimePoint& now, const Membership& membership,
                     Network& network, ReplicaObserver& observer, const LogState& state,
                     RemovalCheck is_removal_pending, NodeHealth* node_health)
    : options_(options),
      now_(now),
      membership_(membership),
      network_(network),
      observer_(observer),
      state_(state),
      is_removal_pending_(std::move(is_removal_pending)),
      node_health_(node_health) {
  for (const auto& [node, address] : options.nodes) {
    if (node == options.node) {
      own_address_ = address;
    } else {
      peers_[node] = {{.member = {node}}, address};
    }
  }
}

void PeerTable::handle_tick() {
  // While this node itself was paused, its peers were not silent.
  const Duration pause =
      options_.compute_pause(now_ - std::exchange(tick_time_, now_) - options_.get_report_interval());
  apply_node_records();
  if (options_.shares_connections) apply_placement();
  add_unlisted_members();
  has_reached_active_epoch_ |= state_.end.epoch >= membership_.get_active_epoch() && has_continuous_member();
  for (auto& [node, peer] : peers_) {
    if (peer.duplicate && now_ - peer.duplicate->last_time > kDuplicateTimeout) peer.duplicate.reset();
    if (options_.sends_reports) follow_session(peer);
    if (!options_.shares_connections) detect_silence(peer, pause);
    apply_node_health(peer);
    if (peer.is_connected) peer.backoff.reset_delays();
    if (peer.widened_connection != peer.stream_connection &&
        peer.widened_connection != peer.spare_stream_connection)
      close_parallel_connections(peer);
    if (peer.backoff.allows_retry(now_)) open_connections(peer);
  }
}

void PeerTable::detect_silence(Peer& peer, Duration pause) {
  const Duration timeout = options_.failure_timeout + 2 * options_.get_report_interval();
  peer.receive_time = std::min(now_, peer.receive_time + pause);
  if (!options_.sends_reports) peer.heartbeat_time = peer.receive_time;
  if (peer.heartbeat_connection != 0 && now_ - peer.receive_time >= timeout) {
    observer_.log(Severity::kWarning, "node={} sent no heartbeat for failure_timeout={}s", peer.member.node,
                  to_seconds(timeout));
    // Seconds after a partition, it could deliver stale heartbeats and then its end, which counts as a
    // failure.
    network_.close(peer.heartbeat_connection);
    hellos_.erase(peer.heartbeat_connection);
    mark_unreachable(peer);
  }
  if (!peer.backoff.check_reconnection(options_, now_, pause, peer.is_connected, network_,
                                       peer.control_connection, random_))
    return;
  for (ConnectionId* connection :
       {&peer.control_connection, &peer.stream_connection, &peer.spare_stream_connection})
    close_if_idle(options_, network_, *connection);
}

Result<void> PeerTable::handle_hello(ConnectionId connection, const PeerHello& hello) {
  const std::string& node = hello.sender.node;
  if (hello.log_name != options_.log_name) {
    return make_error(ErrorCode::kLogMismatch, "node={} has log_name={}, but node={} has log_name={}", node,
                      hello.log_name, options_.node, options_.log_name);
  }
  if (hello.log_id != options_.log_id) {
    return make_error(ErrorCode::kLogMismatch, "node={} has log_id={:016x}, but node={} has log_id={:016x}",
                      node, hello.log_id, options_.node, options_.log_id);
  }
  if (hello.receiver != options_.node || node == options_.node) {
    return make_error(ErrorCode::kInvalidArgument, "node={} expected node={} at the address of node={}", node,
                      hello.receiver, options_.node);
  }
  if (is_excluded(node)) {
    // The target of a move can learn of it before this node does.
    if (!is_node_removed(node))
      return make_error(ErrorCode::kUnavailable, "node={} knows no replica on node={}", options_.node, node);
    return make_error(ErrorCode::kPermissionDenied, "node={} was removed; `rwal node add` admits it again",
                      node);
  }
  // The session may have changed in this round, and `connection` does not belong to the previous one.
  if (const auto peer = peers_.find(node); options_.sends_reports && peer != peers_.end()) {
    follow_session(peer->second);
    apply_node_health(peer->second);
  }
  RWAL_RETURN_IF_ERROR(check_incarnation(hello));
  RWAL_RETURN_IF_ERROR(check_sender_address(hello));
  hellos_[connection] = hello;
  Peer& peer = peers_[node];
  peer.member.node = node;
  if (std::exchange(peer.address, hello.address) != hello.address) close_connections(peer);
  open_connections(peer);
  return {};
}

Result<void> PeerTable::check_sender_address(const PeerHello& hello) const {
  const std::string& node = hello.sender.node;
  const auto peer = peers_.find(node);
  const auto record = state_.nodes.find(node);
  const bool is_known_address = (peer != peers_.end() && peer->second.address == hello.address) ||
                                (record != state_.nodes.end() && record->second.address == hello.address) ||
                                std::ranges::count(options_.nodes, NodeAddress{node, hello.address}) > 0 ||
                                has_node_address(etcd_addresses_, node, hello.address) ||
                                has_address_in_last_epoch(state_, node, hello.address);
  if (is_known_address || peer == peers_.end()) return {};
  return make_error(
      ErrorCode::kLogMismatch,
      "the cluster of node={0} has no node={1} at address={2}, so the sender may be a copy; if the "
      "node has moved, run `rwal node add --node {1} --address {2}`",
      options_.node, node, hello.address);
}

void PeerTable::set_etcd_addresses(const EpochRecord& record) {
  etcd_addresses_ = record.assigned_addresses;
  etcd_addresses_.insert(record.member_addresses.begin(), record.member_addresses.end());
}

Result<void> PeerTable::check_incarnation(const PeerHello& hello) {
  const auto entry = peers_.find(hello.sender.node);
  if (entry == peers_.end()) return {};
  Peer& peer = entry->second;
  if (peer.heartbeat_connection == 0 || peer.member.incarnation == hello.sender.incarnation) {
    // The messages of an ended process can arrive late, and nothing would end its report.
    const PeerNode* node = options_.sends_reports ? node_health_->find_peer(hello.sender.node) : nullptr;
    if (node == nullptr || node->session_id == 0 || node->incarnation == hello.node_incarnation) return {};
  }
  peer.duplicate = {hello.address, peer.duplicate ? peer.duplicate->first_time : now_, now_};
  return make_error(ErrorCode::kUnavailable, "another process runs as node={} at address={}",
                    hello.sender.node, peer.address);
}

void PeerTable::handle_heartbeat(ConnectionId connection, const PeerHello& hello, Heartbeat heartbeat) {
  Peer& peer = peers_.at(hello.sender.node);
  // Two processes with one name may both have sent their hello before either sent a heartbeat.
  if (peer.heartbeat_connection == 0 && std::exchange(peer.address, hello.address) != hello.address)
    close_connections(peer);
  const bool is_new_process = std::exchange(peer.member, hello.sender) != hello.sender;
  peer.rack = hello.rack;
  // A connection that its sender has replaced can deliver a report after the new one, and no later report may
  // follow. If the previous connection is the sender's current one, closing it makes the sender report again.
  if (options_.sends_reports && peer.heartbeat_connection != 0 && peer.heartbeat_connection != connection) {
    network_.close(peer.heartbeat_connection);
    hellos_.erase(peer.heartbeat_connection);
  }
  peer.state = std::move(heartbeat);
  peer.heartbeat_connection = connection;
  peer.node_incarnation = hello.node_incarnation;
  peer.receive_time = now_;
  if (!options_.sends_reports) {
    peer.heartbeat_time = now_;
    peer.heartbeat_transit = now_.time_since_epoch() - peer.state.send_time;
    peer.monotonic_offset =
        estimate_monotonic_offset(is_new_process ? std::nullopt : std::optional(peer.monotonic_offset),
                                  peer.heartbeat_transit, peer.get_link(options_.node).heartbeat_transit);
  }
  apply_node_health(peer);
  for (const NodeAddress& node : peer.state.unreached_peers) add_unlisted_peer(node);
}

void PeerTable::add_unlisted_peer(const NodeAddress& node) {
  if (node.node == options_.node || is_excluded(node.node)) return;
  Peer& peer = peers_.try_emplace(node.node, Peer{{.member = {node.node}}}).first->second;
  if (peer.address.empty()) peer.address = node.address;
}

void PeerTable::add_unlisted_members() {
  // In a copy or a moved cluster, the epoch's addresses are those of the original.
  if (!membership_.active || !has_address_in_last_epoch(state_, options_.node, own_address_)) return;
  for (const auto& [node, address] : state_.history.back().start.addresses) {
    if (membership_.active->find_member(node) != nullptr) add_unlisted_peer({node, address});
  }
}

std::vector<NodeAddress> PeerTable::list_unreached_peers(const Peer& receiver) const {
  std::vector<NodeAddress> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_connected && &peer != &receiver && !receiver.receives_from(node))
      nodes.push_back({node, peer.address});
  }
  return nodes;
}

bool PeerTable::handle_disconnect(ConnectionId connection) {
  bool is_peer_connection = hellos_.erase(connection) > 0;
  for (auto& [node, peer] : peers_) {
    if (peer.heartbeat_connection == connection) {
      if (peer.is_connected && !options_.sends_reports)
        observer_.log(Severity::kWarning, "node={} closed its connection", node);
      mark_unreachable(peer);
    }
    if (peer.control_connection == connection) peer.backoff.record_failure(options_, now_, random_());
    if (std::ranges::count(peer.parallel_connections, connection) > 0) {
      close_stream_connection(node);
      is_peer_connection = true;
    }
    for (ConnectionId* outbound :
         {&peer.control_connection, &peer.stream_connection, &peer.spare_stream_connection}) {
      if (*outbound != connection) continue;
      *outbound = 0;
      is_peer_connection = true;
    }
  }
  return is_peer_connection;
}

void PeerTable::broadcast_heartbeat(Heartbeat heartbeat) {
  report_encoding_.clear();
  heartbeat.send_time = now_.time_since_epoch();
  heartbeat.name_holder_addresses = name_holder_addresses_;
  Message message = std::move(heartbeat);
  for (auto& [node, peer] : peers_) {
    if (peer.control_connection == 0) continue;
    std::get<Heartbeat>(message).unreached_peers = list_unreached_peers(peer);
    std::get<Heartbeat>(message).padding.resize(
        peer.padding.select_size(network_, peer.control_connection, now_));
    network_.send(peer.control_connection, message);
  }
}

const std::vector<ConnectionId>& PeerTable::open_parallel_connections(const std::string& node,
                                                                      ConnectionId stream_connection,
                                                                      size_t count) {
  Peer& peer = peers_.at(node);
  if (peer.widened_connection != stream_connection) close_parallel_connections(peer);
  peer.widened_connection = stream_connection;
  while (peer.parallel_connections.size() < count) {
    peer.parallel_connections.push_back(open_connection(peer, stream_connection == peer.stream_connection
                                                                  ? ConnectionPurpose::kStream
                                                                  : ConnectionPurpose::kSpareStream));
  }
  return peer.parallel_connections;
}

void PeerTable::close_stream_connection(const std::string& node) {
  close_parallel_connections(peers_.at(node));
  network_.close(std::exchange(peers_.at(node).stream_connection, 0));
  network_.close(std::exchange(peers_.at(node).spare_stream_connection, 0));
}

const Peer* PeerTable::find_connected_peer(const std::string& node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.is_connected ? &peer->second : nullptr;
}

const PeerHello* PeerTable::find_hello(ConnectionId connection) const {
  const auto hello = hellos_.find(connection);
  return hello == hellos_.end() ? nullptr : &hello->second;
}

bool PeerTable::is_outbound(ConnectionId connection) const {
  return std::ranges::any_of(peers_,
                             [&](const auto& entry) { return entry.second.has_connection(connection); });
}

TimePoint PeerTable::get_receive_deadline() const {
  TimePoint oldest_time = now_;
  for (const auto& [node, peer] : peers_) {
    if (peer.heartbeat_connection != 0) oldest_time = std::min(oldest_time, peer.heartbeat_time);
  }
  return oldest_time + options_.failure_timeout;
}

std::vector<std::string> PeerTable::list_reachable_nodes() const {
  std::vector<std::string> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_reachable()) nodes.push_back(node);
  }
  return nodes;
}

bool PeerTable::has_continuous_member() const {
  const std::optional<ActiveEpoch>& active = membership_.active;
  return active &&
         (active->is_continuous(membership_.self) || std::ranges::any_of(peers_, [&](const auto& entry) {
            return entry.second.heartbeat_connection != 0 && active->is_continuous(entry.second.member);
          }));
}

std::vector<NodeAddress> PeerTable::list_addresses() const {
  std::vector<NodeAddress> addresses{{options_.node, own_address_}};
  for (const auto& [node, peer] : peers_) {
    if (!peer.address.empty()) addresses.push_back({node, peer.address});
  }
  std::sort(addresses.begin(), addresses.end(),
            [](const auto& left, const auto& right) { return left.node < right.node; });
  return addresses;
}

void PeerTable::apply_node_records() {
  for (const auto& entry : state_.nodes) {
    const NodeRecord& record = entry.second;
    if (record.node == options_.node) continue;
    if (!is_excluded(record.node)) {
      apply_recorded_address(record);
    } else {
      remove_peer(record.node);
    }
  }
}

void PeerTable::apply_placement() {
  for (const auto& [node, address] : options_.nodes) {
    if (node == options_.node || is_excluded(node)) continue;
    Peer& peer = peers_.try_emplace(node, Peer{{.member = {node}}}).first->second;
    if (peer.heartbeat_connection == 0 && std::exchange(peer.address, address) != address)
      close_connections(peer);
  }
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    if (const std::string& node = (entry++)->first; is_excluded(node)) remove_peer(node);
  }
}

void PeerTable::remove_peer(const std::string& node) {
  auto removed = peers_.extract(node);
  if (!removed) return;
  close_connections(removed.mapped());
  std::erase_if(hellos_, [&](const auto& hello) {
    const bool is_from_removed_node = hello.second.sender.node == removed.key();
    if (is_from_removed_node) network_.close(hello.first);
    return is_from_removed_node;
  });
}

void PeerTable::apply_recorded_address(const NodeRecord& record) {
  Peer& peer = peers_.try_emplace(record.node, Peer{{.member = {record.node}}}).first->second;
  // A replayed record may precede a move or a copy of the cluster, so it replaces no address. A later record
  // applies as soon as the peer is no longer running at its old address.
  if (!has_reached_active_epoch_ || peer.address == record.address) peer.recorded_address = record.address;
  const bool has_moved = peer.recorded_address != record.address ||
                         (peer.address != record.address && is_move_confirmed(record));
  if ((has_moved && peer.heartbeat_connection == 0) ||
      (peer.address.empty() && is_record_confirmed(record))) {
    peer.address = peer.recorded_address = record.address;
    close_connections(peer);
  }
}

bool PeerTable::is_move_confirmed(const NodeRecord& record) const {
  return has_node_address(etcd_addresses_, record.node, record.address) &&
         std::ranges::count(options_.nodes, record.node, &NodeAddress::node) == 0 &&
         has_address_in_last_epoch(state_, options_.node, own_address_) &&
         state_.history.back().start.addresses.contains(record.node);
}

bool PeerTable::is_record_confirmed(const NodeRecord& record) const {
  if (has_address_in_last_epoch(state_, options_.node, own_address_) &&
      has_address_in_last_epoch(state_, record.node, record.address))
    return true;
  if (state_.history.empty() || !has_reached_active_epoch_) return false;
  const AddressMap& addresses = state_.history.back().start.addresses;
  // A record that contradicts the start of the active epoch may be older than a move.
  if (addresses.contains(record.node)) return has_node_address(addresses, record.node, record.address);
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    return entry.second.is_connected && entry.second.receives_from(record.node);
  });
}

void PeerTable::open_connections(Peer& peer) {
  if (peer.address.empty() || (options_.sends_reports && peer.session_id == 0)) return;
  for (const auto& [connection, purpose] :
       {std::pair(&peer.control_connection, ConnectionPurpose::kControl),
        std::pair(&peer.stream_connection, ConnectionPurpose::kStream),
        std::pair(&peer.spare_stream_connection, ConnectionPurpose::kSpareStream)}) {
    if (*connection == 0) *connection = open_connection(peer, purpose);
  }
}

ConnectionId PeerTable::open_connection(const Peer& peer, ConnectionPurpose purpose) {
  const ConnectionId connection = options_.shares_connections ? network_.open_channel(peer.address, purpose)
                                                              : network_.connect(peer.address);
  PeerHello hello{options_.log_id,   options_.get_self(),     own_address_, options_.rack, peer.member.node,
                  options_.log_name, options_.shared_settings};
  hello.max_format_version = kMaxFormatVersion;
  hello.purpose = purpose;
  hello.node_incarnation = node_health_ != nullptr ? node_health_->incarnation : 0;
  network_.send(connection, std::move(hello));
  return connection;
}

void PeerTable::close_parallel_connections(Peer& peer) {
  for (const ConnectionId connection : std::exchange(peer.parallel_connections, {}))
    network_.close(connection);
  peer.widened_connection = 0;
}

void PeerTable::close_connections(Peer& peer) {
  close_parallel_connections(peer);
  for (ConnectionId* connection :
       {&peer.control_connection, &peer.stream_connection, &peer.spare_stream_connection}) {
    if (*connection != 0) network_.close(std::exchange(*connection, 0));
  }
}

bool PeerTable::is_node_removed(const std::string& node) const {
  return state_.is_node_removed(node) || (is_removal_pending_ && is_removal_pending_(node));
}

bool PeerTable::is_excluded(const std::string& node) const {
  // A removed member stays connected until it has handed its role over.
  const bool is_unlisted =
      options_.shares_connections && std::ranges::count(options_.nodes, node, &NodeAddress::node) == 0;
  return (is_unlisted || is_node_removed(node)) &&
         (!membership_.active || membership_.active->find_member(node) == nullptr);
}

}  // namespace rwal
