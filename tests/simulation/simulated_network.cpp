#include "simulation/simulated_network.h"

#include <algorithm>

#include "simulation/describe.h"

namespace rwal::simulation {

size_t SimulatedNetwork::add_host(std::string name) {
  hosts_.push_back({.name = std::move(name)});
  return hosts_.size() - 1;
}

ConnectionId SimulatedNetwork::connect(Process& process, const std::string& address) {
  const auto host = std::find_if(hosts_.begin(), hosts_.end(), [&](const Host& candidate) {
    return candidate.name == address.substr(0, address.find(':'));
  });
  require(host != hosts_.end(), "network: no host has address={}", address);
  const ConnectionId connection = sockets_.size();
  sockets_.push_back({.host_index = process.get_host_index(), .process = &process, .is_open = true});
  sockets_.push_back({.host_index = static_cast<size_t>(host - hosts_.begin())});
  transmit_packet(get_peer(connection), PacketKind::kConnect);
  return connection;
}

void SimulatedNetwork::send_frame(ConnectionId connection, const SharedBytes& body) {
  if (!sockets_[connection].is_open) return;
  Socket& receiver = sockets_[get_peer(connection)];
  if (const auto fault = link_faults_.find(std::minmax(sockets_[connection].host_index, receiver.host_index));
      fault != link_faults_.end() && fault->second.drops_frame != nullptr) {
    const Result<Message> message = decode_frame(connection, body).value().message;
    receiver.is_silenced |= message && fault->second.drops_frame(*message, kFrameHeaderBytes + body.size());
  }
  transmit_packet(get_peer(connection), PacketKind::kFrame, body);
}

void SimulatedNetwork::close(ConnectionId connection) {
  if (std::exchange(sockets_[connection].is_open, false)) {
    transmit_packet(get_peer(connection), PacketKind::kClose);
  }
}

void SimulatedNetwork::close_all(const Process& process) {
  for (ConnectionId connection = 0; connection < sockets_.size(); ++connection) {
    Socket& socket = sockets_[connection];
    if (socket.process != &process || !socket.is_open) continue;
    std::list<Packet>& outbound = sockets_[get_peer(connection)].inbound;
    // The first packet stays, because its delivery is already scheduled.
    if (!outbound.empty()) outbound.resize(context_.random.draw_integer(1, outbound.size()));
    if (hosts_[socket.host_index].has_power) close(connection);
    socket.is_open = false;
  }
}

void SimulatedNetwork::block_link(size_t sender_index, size_t receiver_index, Duration duration) {
  if (sender_index == receiver_index) return;
  context_.trace("network blocks {}>{} for {}s", hosts_[sender_index].name, hosts_[receiver_index].name,
                 to_seconds(duration));
  hosts_[sender_index].blocked_until[receiver_index] = context_.get_time() + duration;
}

void SimulatedNetwork::reset_connection(size_t host_index) {
  const auto connection = draw_connection(host_index);
  if (!connection) return;
  for (const ConnectionId receiver : {*connection, get_peer(*connection)}) {
    for (Packet& packet : sockets_[receiver].inbound) packet.kind = PacketKind::kClose;
    transmit_packet(receiver, PacketKind::kClose);
  }
}

void SimulatedNetwork::silence_connection(size_t host_index) {
  const auto connection = draw_connection(host_index);
  if (!connection) return;
  sockets_[*connection].is_silenced = true;
  sockets_[get_peer(*connection)].is_silenced = true;
}

void SimulatedNetwork::delay_connection(size_t host_index, Duration duration) {
  const auto connection = draw_connection(host_index);
  if (!connection) return;
  const ConnectionId receiver = context_.random.draw_element({*connection, get_peer(*connection)});
  sockets_[receiver].delayed_until = context_.get_time() + duration;
}

void SimulatedNetwork::heal() {
  for (Host& host : hosts_) host.blocked_until.clear();
  for (Socket& socket : sockets_) socket.delayed_until = {};
}

void SimulatedNetwork::transmit_packet(ConnectionId receiver, PacketKind kind, SharedBytes body) {
  hosts_[sockets_[get_peer(receiver)].host_index].usage.sent_bytes += body.size();
  std::list<Packet>& unsent = sockets_[receiver].unsent;
  if (unsent.empty() && get_bandwidth(select_link(receiver)) == 0)
    return propagate_packet(receiver, kind, std::move(body));
  unsent.push_back({.kind = kind, .body = std::move(body)});
  if (unsent.size() == 1) queue_receiver(receiver);
}

uint64_t SimulatedNetwork::get_bandwidth(LinkId link) const {
  if (link.first == link.second) return hosts_[link.first].capacity.sent_bytes_per_second;
  const auto fault = link_faults_.find(std::minmax(link.first, link.second));
  return fault == link_faults_.end() ? 0 : fault->second.bytes_per_second;
}

SimulatedNetwork::LinkId SimulatedNetwork::select_link(ConnectionId receiver) const {
  const LinkId link(sockets_[get_peer(receiver)].host_index, sockets_[receiver].host_index);
  return get_bandwidth(link) != 0 ? link : LinkId(link.first, link.first);
}

void SimulatedNetwork::queue_receiver(ConnectionId receiver) {
  const LinkId link = select_link(receiver);
  link_queues_[link].push_back(receiver);
  if (link_queues_[link].size() == 1) send_segment(link);
}

/// Sends one TCP segment of the first receiver.
void SimulatedNetwork::send_segment(LinkId link) {
  constexpr size_t kSegmentBytes = 1460;
  const ConnectionId receiver = link_queues_[link].front();
  size_t byte_count = 0;
  for (Packet& packet : sockets_[receiver].unsent) {
    const size_t size = std::min(packet.body.size() - packet.sent_bytes, kSegmentBytes - byte_count);
    packet.sent_bytes += size;
    byte_count += size;
    if (byte_count == kSegmentBytes) break;
  }
  const uint64_t bandwidth = get_bandwidth(link);
  const Duration delay(bandwidth == 0 ? 0 : byte_count * std::nano::den / bandwidth);
  context_.scheduler.schedule(delay, [this, link, receiver] {
    std::list<Packet>& unsent = sockets_[receiver].unsent;
    if (is_reachable(receiver)) sockets_[receiver].read_time = context_.get_time();
    for (; !unsent.empty() && unsent.front().sent_bytes == unsent.front().body.size(); unsent.pop_front())
      propagate_packet(receiver, unsent.front().kind, std::move(unsent.front().body));
    // A reset discards what the sender's kernel has not sent.
    if (sockets_[receiver].process != nullptr && !sockets_[receiver].is_open) unsent.clear();
    if (!unsent.empty() && is_reachable(receiver)) sockets_[receiver].backlog_time = context_.get_time();
    std::list<ConnectionId>& receivers = link_queues_[link];
    receivers.pop_front();
    if (!receivers.empty()) send_segment(link);
    if (!unsent.empty()) queue_receiver(receiver);
  });
}

Duration SimulatedNetwork::charge_cpu(size_t host_index, Duration cpu_time) {
  TimePoint& idle_time = hosts_[host_index].cpu_idle_time;
  idle_time = std::max(idle_time, context_.get_time()) + cpu_time;
  return idle_time - context_.get_time();
}

void SimulatedNetwork::queue_handshake(ConnectionId connection) {
  const size_t host_index = sockets_[connection].host_index;
  hosts_[host_index].handshakes.push_back(connection);
  if (hosts_[host_index].handshakes.size() == 1) run_handshake(host_index, 0);
}

/// Frames get the CPU between the steps, as they do beside a handshake thread.
void SimulatedNetwork::run_handshake(size_t host_index, int step_index) {
  constexpr int kStepCount = 20;
  Host& host = hosts_[host_index];
  const ConnectionId connection = host.handshakes.front();
  if (step_index < kStepCount && sockets_[connection].is_open && sockets_[get_peer(connection)].is_open) {
    const Duration delay = std::max(charge_cpu(host_index, host.capacity.handshake_time / kStepCount),
                                    sockets_[connection].process->get_resume_time() - context_.get_time());
    return context_.scheduler.schedule(delay, [=, this] { run_handshake(host_index, step_index + 1); });
  }
  host.handshakes.pop_front();
  if (!host.handshakes.empty()) run_handshake(host_index, 0);
  finish_handshake(connection);
}

/// The accepting end, whose identifier is odd, does its work first.
void SimulatedNetwork::finish_handshake(ConnectionId connection) {
  if (connection % 2 == 1) return queue_handshake(get_peer(connection));
  Socket& accepted = sockets_[get_peer(connection)];
  if (!sockets_[connection].is_open) {
    for (Packet& packet : accepted.inbound) packet.kind = PacketKind::kClose;
  }
  sockets_[connection].read_time = context_.get_time();
  accepted.is_in_handshake = false;
  schedule_delivery(get_peer(connection), latency_);
}

Duration SimulatedNetwork::get_idle_time(ConnectionId connection) const {
  if (is_progress_hidden_) return Duration::max();
  const Socket& socket = sockets_[connection];
  if (sockets_[get_peer(connection)].is_in_handshake && !is_blocked(get_peer(connection))) return {};
  return socket.read_time ? context_.get_time() - *socket.read_time : Duration::max();
}

Duration SimulatedNetwork::get_send_idle_time(ConnectionId connection) const {
  const std::optional<TimePoint> backlog_time = sockets_[get_peer(connection)].backlog_time;
  return backlog_time && !is_progress_hidden_ ? context_.get_time() - *backlog_time : Duration::max();
}

bool SimulatedNetwork::is_host_responsive(ConnectionId connection) const {
  const ConnectionId remote = get_peer(connection);
  return !is_progress_hidden_ && sockets_[remote].is_open && is_reachable(remote) && is_reachable(connection);
}

bool SimulatedNetwork::is_reachable(ConnectionId receiver) const {
  return !sockets_[receiver].is_silenced && !is_blocked(receiver);
}

void SimulatedNetwork::propagate_packet(ConnectionId receiver, PacketKind kind, SharedBytes body) {
  Socket& socket = sockets_[receiver];
  if (socket.is_silenced) return;
  Duration delay = latency_ + Duration(context_.random.draw_index(latency_.count()));
  delay += apply_link_fault(receiver);
  if (socket.inbound.empty()) schedule_delivery(receiver, delay);
  socket.inbound.push_back({kind, context_.get_time() + delay, std::move(body)});
}

Duration SimulatedNetwork::apply_link_fault(ConnectionId receiver) {
  Socket& socket = sockets_[receiver];
  const auto entry =
      link_faults_.find(std::minmax(socket.host_index, sockets_[get_peer(receiver)].host_index));
  if (entry == link_faults_.end()) return {};
  const LinkFault& fault = entry->second;
  Duration delay = fault.delay;
  ++socket.inbound_counts.sent_count;
  if (context_.random.draw_bool(fault.loss_probability)) {
    ++socket.inbound_counts.lost_count;
    delay += context_.random.draw_duration(latency_, 200ms);
  }
  return delay;
}

void SimulatedNetwork::schedule_delivery(ConnectionId receiver, Duration delay) {
  context_.scheduler.schedule(delay, [this, receiver] { deliver_packets(receiver); });
}

void SimulatedNetwork::deliver_packets(ConnectionId receiver) {
  Duration& timeout = sockets_[receiver].retransmission_timeout;
  if (is_blocked(receiver)) {
    timeout = has_backoff_ && timeout > Duration{} ? std::min<Duration>(2 * timeout, 4s)
                                                   : context_.random.draw_duration(20ms, 400ms);
    return schedule_delivery(receiver, timeout);
  }
  timeout = {};
  std::list<Packet>& inbound = sockets_[receiver].inbound;
  while (!inbound.empty() && inbound.front().arrival_time <= context_.get_time()) {
    if (sockets_[receiver].is_in_handshake) return;
    deliver_packet(receiver, std::move(inbound.front()));
    inbound.pop_front();
  }
  if (!inbound.empty()) schedule_delivery(receiver, inbound.front().arrival_time - context_.get_time());
}

void SimulatedNetwork::deliver_packet(ConnectionId receiver, Packet packet) {
  Socket& socket = sockets_[receiver];
  Process* listener = hosts_[socket.host_index].listener;
  if (packet.kind == PacketKind::kConnect && listener != nullptr && listener->is_running()) {
    socket.process = listener;
    socket.is_open = true;
    socket.is_in_handshake = hosts_[socket.host_index].capacity.handshake_time > Duration{};
    if (socket.is_in_handshake) queue_handshake(receiver);
  } else if (socket.is_open) {
    Host& host = hosts_[socket.host_index];
    ++host.usage.frame_count;
    socket.read_time = context_.get_time();
    Action dispatch = [this, receiver, packet = std::move(packet)] { dispatch_packet(receiver, packet); };
    if (host.capacity.frame_time == Duration{}) return socket.process->post_event(std::move(dispatch));
    socket.process->post_event_after(charge_cpu(socket.host_index, host.capacity.frame_time),
                                     std::move(dispatch));
  } else if (packet.kind != PacketKind::kClose) {
    transmit_packet(get_peer(receiver), PacketKind::kClose);
  }
}

void SimulatedNetwork::dispatch_packet(ConnectionId receiver, const Packet& packet) {
  Socket& socket = sockets_[receiver];
  if (!socket.is_open) return;
  const std::string& receiver_name = hosts_[socket.host_index].name;
  const std::string& sender_name = hosts_[sockets_[get_peer(receiver)].host_index].name;
  if (packet.kind == PacketKind::kClose) {
    context_.trace("{}>{} #{} disconnect", sender_name, receiver_name, receiver);
    socket.is_open = false;
    socket.process->handle_socket_event({receiver, make_error({ErrorCode::kUnavailable, "closed"})});
    return;
  }
  Result<NetworkEvent> event = decode_frame(receiver, packet.body);
  if (!event) throw Violation("network: " + event.error().message);
  Result<Message>& message = event->message;
  if (!message && event->header.kind != FrameKind::kClose)
    throw Violation("network: " + message.error().message);
  if (context_.trace_sink) {
    const uint32_t channel = event->header.channel_number;
    context_.trace("{}>{} #{}{} {}", sender_name, receiver_name, receiver,
                   channel != 0 ? fmt::format(".{}", channel) : "",
                   message ? describe(*message) : "disconnect");
  }
  // Only the accepting end knows an origin.
  if (auto* hello = message ? std::get_if<SocketHello>(&*message) : nullptr;
      hello != nullptr && receiver % 2 == 1)
    hello->origin.address = sender_name + ":0";
  socket.process->handle_socket_event(std::move(*event));
}

bool SimulatedNetwork::is_blocked(ConnectionId receiver) const {
  const Socket& socket = sockets_[receiver];
  const auto& blocked_until = hosts_[sockets_[get_peer(receiver)].host_index].blocked_until;
  const auto link = blocked_until.find(socket.host_index);
  return !hosts_[socket.host_index].has_power || context_.get_time() < socket.delayed_until ||
         (link != blocked_until.end() && context_.get_time() < link->second);
}

std::optional<ConnectionId> SimulatedNetwork::draw_connection(size_t host_index) {
  std::vector<ConnectionId> connections;
  for (ConnectionId connection = 0; connection < sockets_.size(); ++connection) {
    const Socket& socket = sockets_[connection];
    if (socket.is_open && socket.host_index == host_index) connections.push_back(connection);
  }
  if (connections.empty()) return std::nullopt;
  const ConnectionId connection = connections[context_.random.draw_index(connections.size())];
  context_.trace("network fault on #{} and #{}", connection, get_peer(connection));
  return connection;
}

}  // namespace rwal::simulation
