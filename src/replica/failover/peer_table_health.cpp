// The part of `PeerTable` that combines the node's health with the reports of the peers.

#include "replica/failover/peer_table.h"

namespace rwal {
namespace {

/// A socket whose peer does not read has only the acknowledgments of TCP's window probes, which are rare.
constexpr Duration kMaxAcknowledgmentAge = std::chrono::seconds(2);

void copy_node_times(const PeerNode& node, Peer& peer) {
  peer.heartbeat_time = node.heartbeat_time;
  peer.monotonic_offset = node.monotonic_offset;
  peer.state.send_time = node.heartbeat.send_time;
  peer.state.unix_time = node.heartbeat.unix_time;
}

/// Returns true if `peer` makes no progress until it or its node reports a change.
bool is_inactive(const Peer& peer) { return peer.state.role == Role::kStopped || peer.state.disk.is_stalled; }

}  // namespace

PeerNode* PeerTable::find_peer_node(const Peer& peer) const {
  PeerNode* node = node_health_ != nullptr ? node_health_->find_peer(peer.member.node) : nullptr;
  return node != nullptr && node->incarnation == peer.node_incarnation && node->incarnation != 0 ? node
                                                                                                 : nullptr;
}

uint64_t PeerTable::find_session_id(const Peer& peer) const {
  const PeerNode* node = node_health_->find_peer(peer.member.node);
  return node != nullptr ? node->session_id : 0;
}

void PeerTable::refresh_node_times() {
  if (!options_.sends_reports) return;
  for (auto& [name, peer] : peers_) {
    // A report stays valid until the end of the session in which it arrived.
    const PeerNode* node = find_peer_node(peer);
    if (node != nullptr && peer.heartbeat_connection != 0 && peer.session_id != 0 &&
        (node->session_id == peer.session_id || node->session_id == 0))
      copy_node_times(*node, peer);
  }
}

void PeerTable::follow_session(Peer& peer) {
  const uint64_t session_id = find_session_id(peer);
  const uint64_t previous_id = std::exchange(peer.session_id, session_id);
  if (previous_id == session_id) return;
  peer.backoff.reset_delays();
  if (previous_id != 0) close_connections(peer);
  // A hello that arrived before this node saw the start of the session belongs to that session.
  const PeerNode* node = node_health_->find_peer(peer.member.node);
  std::erase_if(hellos_, [&](const auto& entry) {
    const auto& [connection, hello] = entry;
    if (hello.sender.node != peer.member.node ||
        (previous_id == 0 && hello.node_incarnation == node->incarnation))
      return false;
    network_.close(connection);
    if (connection == peer.heartbeat_connection) peer.heartbeat_connection = 0;
    return true;
  });
}

void PeerTable::apply_node_health(Peer& peer) {
  const PeerNode* node = find_peer_node(peer);
  peer.fault_time = node != nullptr ? node->fault_time : std::nullopt;
  peer.silent_nodes = node != nullptr ? node->heartbeat.silent_nodes : std::vector<std::string>{};
  if (!options_.sends_reports) {
    peer.is_suspected = node != nullptr && node->is_suspected;
  } else {
    peer.is_suspected = node == nullptr || !node->is_connected() || node->session_id != peer.session_id;
    if (node != nullptr && peer.heartbeat_connection != 0 && peer.session_id != 0)
      copy_node_state(*node, peer);
  }
  peer.is_congested = is_congested(peer);
  peer.is_connected = peer.is_reachable() && peer.receives_from(options_.node);
}

void PeerTable::copy_node_state(const PeerNode& node, Peer& peer) const {
  copy_node_times(node, peer);
  const bool has_space = peer.state.disk.has_space;
  peer.state.disk = node.heartbeat.disk;
  peer.state.disk.has_space = has_space;
  if (!node.heartbeat.network) return;
  const NetworkHealth& network = *node.heartbeat.network;
  peer.state.network.scheduling_delay = network.scheduling_delay;
  peer.state.network.is_overloaded = network.is_overloaded;
  peer.state.network.min_round_trip = network.min_round_trip;
  peer.state.network.recurring_pause = network.recurring_pause;
  const auto copy_link = [&](const std::string& name) {
    if (const auto link = network.links.find(name); link != network.links.end())
      peer.state.network.links[name] = link->second;
  };
  copy_link(options_.node);
  for (const auto& entry : peers_) copy_link(entry.first);
}

void PeerTable::record_message(ConnectionId connection, const Message& message) {
  const PeerHello* hello = find_hello(connection);
  for (const auto& [name, peer] : peers_) {
    if (hello != nullptr ? hello->sender != peer.member : !peer.has_connection(connection)) continue;
    PeerNode* node = find_peer_node(peer);
    if (node == nullptr) return;
    node->receive_time = now_;
    // The delay of a spare's stream includes the queue of its catch-up.
    if (const auto* ack = std::get_if<StreamAck>(&message);
        ack != nullptr && ack->echoed_time && connection == peer.stream_connection) {
      node->link.record_stream_delay(now_.time_since_epoch() - *ack->echoed_time);
      if (node->stream_connection == 0) node->stream_connection = connection;
    }
    return;
  }
}

void PeerTable::preload_progress(Preloader& preloader) const {
  Preloader::load_objects(peers_, hellos_);
  // A walk through the small maps waits for each node, but the processor overlaps those of several replicas.
  preloader.defer_step([this](Preloader& /*next*/) {
    for (const auto& [connection, hello] : hellos_) Preloader::load_objects(connection, hello.sender);
  });
  preloader.defer_step([this](Preloader& /*next*/) {
    for (const auto& [name, peer] : peers_)
      Preloader::load_objects(name, peer.heartbeat_connection, peer.state.log, peer.receive_time);
  });
}

void PeerTable::preload_peers(Preloader& preloader) const {
  Preloader::load_prefix(*this, peers_);
  preloader.defer_step([this](Preloader& /*next*/) {
    for (const auto& entry : peers_) Preloader::load_objects(entry);
  });
}

void PeerTable::handle_progress(ConnectionId connection, const PeerHello& hello, const LogReport& log) {
  Peer& peer = peers_.at(hello.sender.node);
  if (peer.heartbeat_connection != connection) return;
  peer.state.log = log;
  peer.receive_time = now_;
}

void PeerTable::publish_report(Heartbeat report, bool includes_progress) {
  const LogReport log = std::exchange(report.log, {});
  report.name_holder_addresses = name_holder_addresses_;
  Message message = std::move(report);
  // Comparing the encodings covers every field.
  std::string encoding = encode_frame(message);
  const bool is_changed = encoding != report_encoding_;
  report_encoding_ = std::move(encoding);
  std::get<Heartbeat>(message).log = log;
  for (auto& [name, peer] : peers_) {
    if (peer.control_connection == 0) continue;
    if (std::exchange(peer.report_connection, peer.control_connection) != peer.control_connection ||
        is_changed) {
      std::get<Heartbeat>(message).unreached_peers = list_unreached_peers(peer);
      network_.send(peer.control_connection, message);
      peer.reported_log = log;
    } else if (includes_progress) {
      send_progress(peer, log);
    }
  }
}

void PeerTable::publish_progress(const LogReport& log) {
  for (auto& [name, peer] : peers_) {
    if (peer.control_connection != 0 && peer.report_connection == peer.control_connection)
      send_progress(peer, log);
  }
}

void PeerTable::send_progress(Peer& peer, const LogReport& log) {
  if (std::exchange(peer.reported_log, log) != log || !options_.shares_connections)
    network_.send(peer.control_connection, LogProgress{log});
}

bool PeerTable::is_congested(const Peer& peer) const {
  return options_.shares_connections && node_health_ != nullptr &&
         (node_health_->network.is_overloaded || peer.state.network.is_overloaded) &&
         network_.is_host_responsive(peer.stream_connection, kMaxAcknowledgmentAge);
}

bool PeerTable::has_all_sessions() const {
  return std::ranges::all_of(peers_, [&](const auto& entry) {
    const PeerNode* node = find_peer_node(entry.second);
    return entry.second.heartbeat_connection == 0 || (node != nullptr && node->session_id != 0);
  });
}

bool PeerTable::needs_periodic_heartbeats() const {
  if (!options_.sends_reports) return true;
  return !options_.shares_connections && std::ranges::any_of(peers_, [](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.control_connection != 0 && (peer.heartbeat_connection == 0 || !peer.state.accepts_reports);
  });
}

bool PeerTable::is_settled() const {
  return !needs_periodic_heartbeats() && std::ranges::all_of(peers_, [this](const auto& entry) {
    const Peer& peer = entry.second;
    // The node wakes this replica when a session starts or a suspicion ends.
    const PeerNode* node = find_peer_node(peer);
    if (peer.session_id == 0 || peer.address.empty() || (node != nullptr && node->is_suspected)) return true;
    return peer.control_connection != 0 && peer.stream_connection != 0 && peer.spare_stream_connection != 0 &&
           peer.is_connected && !peer.duplicate && (peer.state.is_synchronized || is_inactive(peer));
  });
}

bool PeerTable::are_peers_idle(const LogReport& log) const {
  return std::ranges::all_of(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.is_connected || is_inactive(peer) ||
           (peer.state.log == log && peer.state.disk.is_responsive);
  });
}

AddressMap PeerTable::list_monitored_nodes() const {
  AddressMap addresses;
  for (const auto& [name, peer] : peers_) {
    if (options_.sends_reports ? !peer.address.empty()
                               : peer.heartbeat_connection != 0 && peer.node_incarnation != 0)
      addresses[name] = peer.address;
  }
  return addresses;
}

}  // namespace rwal
