#include "net/socket_set.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "net/socket.h"
#include "pki/certificate_store.h"

namespace rwal {
namespace {

constexpr size_t kMaxSocketWriteBytes = kMiB;
/// At `max_handshakes`, a handshake that started this long ago is closed in favor of a new one.
constexpr Duration kHandshakeEvictionAge = std::chrono::seconds(2);
/// A primary takes the close of a lease connection for a crash. If it has renewed its revoked certificate,
/// the holder must reconnect first, so the old descriptor stays open for this time, without any I/O.
constexpr Duration kRevocationLingerTime = std::chrono::seconds(30);

/// Returns true if the remote side closed an accepted connection before its handshake started. A backlog of
/// such handshakes would make each new connection time out too.
bool is_abandoned(const Socket& socket) {
  pollfd request{.fd = socket.descriptor.get(), .events = POLLRDHUP};
  return !socket.connection.has_started_tls() && poll(&request, 1, 0) > 0;
}

bool needs_server_handshake(const Connection& connection) {
  return connection.get_kind() == ConnectionKind::kUnidentified &&
         (!connection.has_started_tls() || !connection.has_finished_handshake());
}

}  // namespace

void SocketSet::add_socket(const std::shared_ptr<Socket>& socket) {
  const ConnectionId id = socket->connection.get_id();
  const ConnectionKind kind = socket->connection.get_kind();
  sockets_.emplace(id, socket);
  if (socket->read_error) return handle_read_error(id, *socket->read_error);
  now_ = TimePoint::clock::now();
  if (socket->is_between_nodes) peer_ids_.insert(id);
  if (kind == ConnectionKind::kOutgoing) {
    if (!socket->is_connect_limited) return start_dialer(*socket);
    socket->gauge->is_handshake_pending = true;
    return connect_limiter_.add_connection(id, socket->connection.get_remote_address());
  }
  if (kind == ConnectionKind::kUnidentified) {
    unidentified_ids_.insert(id);
    if (!socket->connection.has_started_tls()) socket->setup_deadline = now_ + options_.connect_timeout;
    set_timer(*socket, socket->setup_deadline);
    if (!socket->connection.has_finished_handshake()) started_handshakes_.emplace(socket->setup_deadline, id);
  }
  if (kind != ConnectionKind::kUnidentified || socket->connection.has_started_tls()) schedule_write(*socket);
  if (const auto added = watch_socket(*socket); !added) reject_socket(id, added.error());
}

void SocketSet::add_established_socket(const std::shared_ptr<Socket>& socket) {
  const ConnectionId id = socket->connection.get_id();
  sockets_.emplace(id, socket);
  if (socket->is_between_nodes) peer_ids_.insert(id);
  schedule_write(*socket);
  if (const auto added = watch_socket(*socket); !added) reject_socket(id, added.error());
}

std::shared_ptr<Socket> SocketSet::take_socket(ConnectionId id) {
  Socket* socket = find_socket(id);
  return socket == nullptr ? nullptr : remove_socket(*socket);
}

Encoder* SocketSet::start_output(ConnectionId id, SendPriority priority) {
  Socket* socket = find_socket(id);
  if (socket == nullptr) return nullptr;
  socket->priority = priority;
  schedule_write(*socket);
  return &socket->connection.get_encoder();
}

void SocketSet::close_socket(ConnectionId id, const Error& reason) {
  if (!sockets_.contains(id)) return;
  const std::shared_ptr<Socket> socket = remove_socket(*find_socket(id));
  write_until_full(*socket);
  if (socket->is_revoked && !socket->is_between_nodes && socket->purpose == ConnectionPurpose::kControl) {
    lingering_descriptors_.emplace_back(TimePoint::clock::now() + kRevocationLingerTime, socket->descriptor);
  } else {
    // A forked child may hold a duplicate of the descriptor.
    shutdown(socket->descriptor.get(), SHUT_WR);
  }
  if (socket->connection.get_kind() == ConnectionKind::kUnidentified) return;
  events_.emplace_back(
      id, make_error(reason.code, "address={}: {}", socket->connection.get_remote_address(), reason.message));
}

void SocketSet::reject_socket(ConnectionId id, const Error& reason) {
  if (Socket* socket = find_socket(id);
      socket != nullptr && socket->connection.get_kind() != ConnectionKind::kOutgoing) {
    options_.log_warning(fmt::format("rejected the connection from address={}: {}",
                                     socket->connection.get_remote_address(), reason.message));
    encode_frame(ConnectionRejected{reason}, socket->connection.get_encoder());
  }
  close_socket(id, reason);
}

void SocketSet::set_preferred_sources(const std::vector<std::string>& addresses) {
  std::set<std::string> hosts;
  for (const std::string& address : addresses) {
    if (const auto numeric_hosts = options_.resolver->get_addresses(split_address(address).first))
      hosts.insert(numeric_hosts->begin(), numeric_hosts->end());
  }
  handshake_queue_.set_preferred_hosts(std::move(hosts));
}

TimePoint SocketSet::write_sockets() {
  while (const auto id = connect_limiter_.start_connection()) start_dialer(*find_socket(*id));
  const TimePoint handshake_time = start_handshake_steps();
  // Reading resumes after this many writes, because what arrives may be more urgent than what remains.
  constexpr std::array kMaxWriteCounts{EventLoop::kMaxReadyCount, EventLoop::kMaxReadyCount, size_t{1}};
  bool has_remaining_writes = false;
  for (size_t index = 0; index < write_queues_.size(); ++index) {
    std::deque<ConnectionId>& queue = write_queues_[index];
    for (size_t count = std::min(queue.size(), kMaxWriteCounts[index]); count > 0; --count) {
      if (Socket* socket = find_socket(queue.front())) write_socket(*socket);
      queue.pop_front();
    }
  }
  enforce_limit(unsent_bytes_, limits_.max_unsent_bytes, "unsent_bytes",
                [](const Socket& socket) -> int64_t { return socket.counted_unsent_bytes; });
  for (const auto& queue : write_queues_) has_remaining_writes |= !queue.empty();
  if (has_remaining_writes || !events_.empty()) return {};
  return std::min({handshake_time, timers_.empty() ? TimePoint::max() : timers_.begin()->first,
                   lingering_descriptors_.empty() ? TimePoint::max() : lingering_descriptors_.front().first});
}

void SocketSet::write_remaining_output() {
  for (const auto& [id, socket] : sockets_) write_until_full(*socket);
}

void SocketSet::write_until_full(Socket& socket) const {
  while (can_write(socket) && socket.connection.has_output() &&
         socket.connection.write_output(socket.descriptor)) {
  }
}

bool SocketSet::can_write(const Socket& socket) const {
  if (socket.is_offloaded || socket.is_revoked) return false;
  return options_.certificates ? socket.connection.has_started_tls() : !socket.dialer;
}

Socket* SocketSet::find_socket(ConnectionId id) const {
  const auto entry = sockets_.find(id);
  return entry == sockets_.end() ? nullptr : entry->second.get();
}

std::shared_ptr<Socket> SocketSet::remove_socket(Socket& socket) {
  const ConnectionId id = socket.connection.get_id();
  loop_.remove_descriptor(socket.descriptor);
  set_timer(socket, TimePoint::max());
  count_bytes(socket, /*is_removed=*/true);
  socket.is_write_scheduled = socket.is_output_blocked = false;
  socket.gauge->descriptor = -1;
  socket.gauge->is_handshake_pending = false;
  connect_limiter_.remove_connection(id, socket.connection.get_remote_address());
  handshake_queue_.remove_connection(id);
  started_handshakes_.erase({socket.setup_deadline, id});
  unidentified_ids_.erase(id);
  peer_ids_.erase(id);
  return std::move(sockets_.extract(id).mapped());
}

Result<void> SocketSet::watch_socket(const Socket& socket) const {
  return loop_.add_descriptor(socket.descriptor, socket.connection.get_id(), socket.is_urgent);
}

void SocketSet::set_timer(Socket& socket, TimePoint time) {
  if (socket.timer == time) return;
  timers_.erase({std::exchange(socket.timer, time), socket.connection.get_id()});
  if (time != TimePoint::max()) timers_.emplace(time, socket.connection.get_id());
}

void SocketSet::run_timers() {
  for (; !lingering_descriptors_.empty() && lingering_descriptors_.front().first <= now_;
       lingering_descriptors_.pop_front())
    shutdown(lingering_descriptors_.front().second.get(), SHUT_WR);
  while (!timers_.empty() && timers_.begin()->first <= now_) {
    const ConnectionId id = timers_.begin()->second;
    if (Socket& socket = *find_socket(id); now_ < socket.setup_deadline) {
      start_connect_attempt(socket);
    } else {
      reject_socket(id, format_error(ErrorCode::kUnavailable, "not established within connect_timeout={}s",
                                     to_seconds(options_.connect_timeout)));
    }
  }
}

void SocketSet::start_dialer(Socket& socket) {
  now_ = TimePoint::clock::now();
  // The wait in the limiter does not count against the caller's timeout.
  if (socket.is_connect_limited) socket.gauge->read_time = now_;
  socket.gauge->is_handshake_pending = false;
  socket.setup_deadline = now_ + options_.connect_timeout;
  socket.dialer.emplace(socket.connection.get_remote_address(), *options_.resolver);
  start_connect_attempt(socket);
}

void SocketSet::start_connect_attempt(Socket& socket) {
  const ConnectionId id = socket.connection.get_id();
  loop_.remove_descriptor(std::exchange(socket.descriptor, {}));
  const Result<Dialer::Attempt> attempt = socket.dialer->start_attempt();
  if (!attempt) return close_socket(id, attempt.error());
  set_timer(socket, std::min(now_ + attempt->timeout, socket.setup_deadline));
  if (!attempt->socket.is_open()) return;
  socket.descriptor =
      socket.is_between_nodes ? renumber_socket(attempt->socket, limits_.max_connections) : attempt->socket;
  if (const auto added = watch_socket(socket); !added) return close_socket(id, added.error());
  loop_.watch_writability(socket.descriptor, id, true);
}

void SocketSet::finish_connect_attempt(Socket& socket) {
  if (!socket.dialer->finish_attempt(socket.descriptor)) return start_connect_attempt(socket);
  socket.dialer.reset();
  if (offload_handshake_step(socket)) return;
  start_tls(socket);
  record_connect_progress(socket, /*has_finished_step=*/true);
  loop_.watch_writability(socket.descriptor, socket.connection.get_id(), false);
  schedule_write(socket);
}

void SocketSet::start_tls(Socket& socket) const {
  if (options_.certificates) socket.connection.start_tls(options_.certificates->get_context());
}

void SocketSet::record_connect_progress(Socket& socket, bool has_finished_step) {
  const Connection& connection = socket.connection;
  socket.gauge->is_handshake_pending = !connection.is_established();
  if (connection.is_established()) {
    set_timer(socket, TimePoint::max());
    connect_limiter_.remove_connection(connection.get_id(), connection.get_remote_address());
  } else if (has_finished_step) {
    set_timer(socket, socket.setup_deadline = now_ + options_.connect_timeout);
  }
}

bool SocketSet::delegate_handshake_step(Socket& socket) {
  if (!options_.certificates || !needs_server_handshake(socket.connection))
    return !socket.connection.has_finished_handshake() && offload_handshake_step(socket);
  queue_handshake_step(socket);
  return true;
}

void SocketSet::queue_handshake_step(Socket& socket) {
  const Connection& connection = socket.connection;
  loop_.remove_descriptor(socket.descriptor);
  if (connection.has_started_tls()) return handshake_queue_.push_started(connection.get_id());
  ramp_end_time_ = std::min(ramp_end_time_, now_ + options_.handshake_ramp_duration);
  const std::string& address = connection.get_remote_address();
  handshake_queue_.push_new(connection.get_id(), split_address(address).first);
}

TimePoint SocketSet::start_handshake_steps() {
  // A second step for each thread keeps it busy until this loop's next round.
  const size_t max_step_count = now_ < ramp_end_time_ ? 2 : 2 * options_.handshake_thread_count;
  while (running_step_count_ < max_step_count) {
    if (handshake_queue_.is_next_connection_new() && started_handshakes_.size() >= limits_.max_handshakes) {
      const auto [deadline, oldest_id] = *started_handshakes_.begin();
      const TimePoint eviction_time = deadline - options_.connect_timeout + kHandshakeEvictionAge;
      if (TimePoint::clock::now() < eviction_time) return eviction_time;
      reject_socket(oldest_id,
                    format_error(ErrorCode::kOverloaded,
                                 "the TLS handshake is unfinished, and the node is at max_handshakes={}",
                                 limits_.max_handshakes));
      continue;
    }
    const std::optional<ConnectionId> id = handshake_queue_.pop_connection();
    if (!id) break;
    const std::shared_ptr<Socket> socket = remove_socket(*find_socket(*id));
    if (is_abandoned(*socket)) continue;
    ++running_step_count_;
    handshake_threads_.submit_task([this, socket] {
      if (!socket->connection.has_started_tls()) {
        socket->setup_deadline = TimePoint::clock::now() + options_.connect_timeout;
        start_tls(*socket);
      }
      std::vector<NetworkEvent> events;
      if (const auto result = socket->connection.read_messages(socket->descriptor, 0, events); !result)
        socket->read_error = result.error();
      loop_.post_task([this, socket, events = std::move(events)]() mutable {
        finish_handshake_step(socket, std::move(events));
      });
    });
  }
  return TimePoint::max();
}

void SocketSet::finish_handshake_step(const std::shared_ptr<Socket>& socket,
                                      std::vector<NetworkEvent> first_events) {
  --running_step_count_;
  if (first_events.empty()) return add_socket(socket);
  callbacks_.on_identified(socket, std::move(first_events));
}

bool SocketSet::close_if_revoked(Socket& socket) {
  if (!options_.certificates || socket.is_offloaded ||
      socket.connection.get_kind() != ConnectionKind::kOutgoing)
    return false;
  const Identity* identity = socket.connection.find_remote_identity();
  const uint64_t version = options_.certificates->get_deny_list_version();
  if (identity == nullptr || std::exchange(socket.deny_list_version, version) == version ||
      !options_.certificates->is_revoked(*identity))
    return false;
  socket.is_revoked = true;
  // Not kPermissionDenied, which is final: the next connection may get a renewed certificate.
  close_socket(socket.connection.get_id(),
               format_error(ErrorCode::kUnavailable,
                            "deny_list_file has revoked the server certificate with name={} serial={}",
                            identity->name, identity->serial_number));
  return true;
}

size_t SocketSet::read_socket(Socket& socket, size_t max_bytes) {
  if (close_if_revoked(socket)) return 0;
  Connection& connection = socket.connection;
  const ConnectionId id = connection.get_id();
  const bool was_unidentified = connection.get_kind() == ConnectionKind::kUnidentified;
  const bool was_connecting =
      connection.get_kind() == ConnectionKind::kOutgoing && !connection.is_established();
  const bool was_in_handshake = !connection.has_finished_handshake();
  std::vector<NetworkEvent> first_events;
  const Result<size_t> byte_count =
      connection.read_messages(socket.descriptor, max_bytes, was_unidentified ? first_events : events_);
  if (!first_events.empty()) {
    if (!byte_count) socket.read_error = byte_count.error();
    callbacks_.on_identified(remove_socket(socket), std::move(first_events));
    return 0;
  }
  if (!byte_count) {
    handle_read_error(id, byte_count.error());
    return 0;
  }
  if (connection.has_filled_read_buffer() && !was_unidentified) backlogged_ids_.push_back(id);
  if (!was_connecting && !was_unidentified && socket.purpose != ConnectionPurpose::kControl)
    payload_time_ = now_;
  if (*byte_count > 0) socket.gauge->read_time.store(now_, std::memory_order_relaxed);
  socket.gauge->protocol_version.store(connection.get_frame_reader().get_protocol_version(),
                                       std::memory_order_relaxed);
  socket.gauge->has_partial_frame.store(connection.get_partial_frame_bytes() > 0, std::memory_order_relaxed);
  count_bytes(socket);
  if (connection.has_output()) schedule_write(socket);
  if (was_connecting)
    record_connect_progress(socket, was_in_handshake && connection.has_finished_handshake());
  return *byte_count;
}

void SocketSet::handle_read_error(ConnectionId id, const Error& error) {
  if (error.code != ErrorCode::kUnavailable) return reject_socket(id, error);
  close_socket(id, error);
}

void SocketSet::schedule_write(Socket& socket) {
  if (std::exchange(socket.is_write_scheduled, true)) return;
  const size_t index =
      socket.priority == SendPriority::kBackground ? 2 : static_cast<size_t>(!socket.is_between_nodes);
  write_queues_[index].push_back(socket.connection.get_id());
}

void SocketSet::write_socket(Socket& socket) {
  if (close_if_revoked(socket)) return;
  Connection& connection = socket.connection;
  socket.is_write_scheduled = false;
  if (can_write(socket) && !socket.is_output_blocked && connection.has_output()) {
    const size_t previous_bytes = connection.get_unsent_bytes();
    // A round must be able to write more than it can read. Background output only has to keep up.
    const size_t max_bytes =
        socket.priority == SendPriority::kBackground ? round_input_bytes_ : kMaxSocketWriteBytes;
    do {
      socket.is_output_blocked = !connection.write_output(socket.descriptor);
    } while (!socket.is_output_blocked && connection.has_output() &&
             subtract_saturating(previous_bytes, connection.get_unsent_bytes()) < max_bytes);
    if (socket.is_output_blocked) {
      has_backlog_ = true;
      loop_.watch_writability(socket.descriptor, connection.get_id(), true);
    } else if (connection.has_output()) {
      schedule_write(socket);
    }
    ConnectionGauge& gauge = *socket.gauge;
    gauge.descriptor.store(socket.descriptor.get(), std::memory_order_relaxed);
    const int64_t unsent_bytes = gauge.unsent_bytes -=
        static_cast<int64_t>(previous_bytes - connection.get_unsent_bytes());
    if (unsent_bytes < gauge.wakeup_bytes && gauge.wakeup_bytes.exchange(0) != 0) {
      has_backlog_ = true;
      callbacks_.on_output_space(connection.get_id());
    }
  }
  count_bytes(socket);
}

void SocketSet::count_bytes(Socket& socket, bool is_removed) {
  if (socket.is_offloaded) return;
  const Connection& connection = socket.connection;
  const bool is_limited = !is_removed && (connection.get_kind() == ConnectionKind::kClient ||
                                          connection.get_kind() == ConnectionKind::kUnidentified);
  const auto update_total = [&](size_t& total, size_t& counted_bytes, size_t byte_count) {
    total -= std::exchange(counted_bytes, is_limited ? byte_count : 0);
    total += counted_bytes;
  };
  update_total(partial_frame_bytes_, socket.counted_partial_frame_bytes,
               connection.get_partial_frame_bytes());
  update_total(unsent_bytes_, socket.counted_unsent_bytes, connection.get_unsent_bytes());
}

void SocketSet::enforce_limit(const size_t& total, uint64_t limit, std::string_view name,
                              int64_t (*get_score)(const Socket&)) {
  if (total <= limit) return;
  std::vector<std::pair<int64_t, ConnectionId>> candidates;
  candidates.reserve(sockets_.size());
  for (const auto& [id, socket] : sockets_) candidates.emplace_back(get_score(*socket), id);
  std::ranges::sort(candidates);
  for (; total > limit; candidates.pop_back()) {
    reject_socket(candidates.back().second,
                  format_error(ErrorCode::kOverloaded, "{0}={1} of one thread's clients exceeds max_{0}={2}",
                               name, total, limit));
  }
}

}  // namespace rwal
