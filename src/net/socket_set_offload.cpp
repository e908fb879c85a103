// The members of `SocketSet` that run the TLS handshakes of outgoing connections on its handshake threads.

#include "net/socket_set.h"

namespace rwal {

bool SocketSet::offload_handshake_step(Socket& socket) {
  // A step takes milliseconds. It is worth a thread only if the loop has other work, or many more steps.
  constexpr Duration kBusyTime = std::chrono::milliseconds(100);
  const bool has_many_steps = socket.is_connect_limited && connect_limiter_.has_waiting_connections();
  if (!options_.certificates || socket.connection.get_kind() != ConnectionKind::kOutgoing ||
      (!has_many_steps && now_ - payload_time_ >= kBusyTime))
    return false;
  loop_.remove_descriptor(socket.descriptor);
  socket.is_offloaded = true;
  socket.gauge->is_handshake_pending = true;
  // The timer of the TCP attempt must not fire any more.
  if (!socket.connection.has_started_tls()) socket.setup_deadline = now_ + options_.connect_timeout;
  set_timer(socket, socket.setup_deadline);
  handshake_threads_.submit_task([this, socket = sockets_.at(socket.connection.get_id())] {
    if (!socket->connection.has_started_tls()) start_tls(*socket);
    std::vector<NetworkEvent> events;
    if (const auto result = socket->connection.read_messages(socket->descriptor, 0, events); !result)
      socket->read_error = result.error();
    loop_.post_task([this, socket, events = std::move(events)]() mutable {
      finish_offloaded_step(*socket, std::move(events));
    });
  });
  return true;
}

void SocketSet::finish_offloaded_step(Socket& socket, std::vector<NetworkEvent> events) {
  const ConnectionId id = socket.connection.get_id();
  if (!sockets_.contains(id)) return;
  now_ = TimePoint::clock::now();
  socket.is_offloaded = false;
  socket.gauge->read_time = now_;
  std::ranges::move(events, std::back_inserter(events_));
  if (socket.read_error) return handle_read_error(id, *socket.read_error);
  if (const auto added = watch_socket(socket); !added) return close_socket(id, added.error());
  record_connect_progress(socket, socket.connection.has_finished_handshake());
  schedule_write(socket);
}

}  // namespace rwal
