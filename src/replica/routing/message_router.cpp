#include "replica/routing/message_router.h"

#include "replica/routing/message_checks.h"

namespace rwal {

Result<void> MessageRouter::route_message(ConnectionId connection, Message&& message) {
  if (ClientConnection* client = clients_.find_connection(connection)) {
    clients_.record_message(*client, message);
    return client_router_.route_message(connection, *client, std::move(message));
  }
  if (holds_any_of<StreamAck, StreamStarted, Fenced, FetchedBatches, ConnectionRejected>(message)) {
    if (!peers_.is_outbound(connection)) return reject_message(message);
    peer_router_.route_reply(connection, std::move(message));
    return {};
  }
  // Only an accepted connection has its sender's certificate attached to a hello.
  if (holds_any_of<PeerHello, ClientHello>(message) && peers_.is_outbound(connection))
    return reject_message(message);
  if (const auto* hello = std::get_if<PeerHello>(&message)) {
    RWAL_RETURN_IF_ERROR(access_.check_deny_list(hello->origin));
    return peers_.handle_hello(connection, *hello);
  }
  if (const PeerHello* sender = peers_.find_hello(connection))
    return peer_router_.route_message(connection, *sender, std::move(message));
  if (auto* hello = std::get_if<ClientHello>(&message)) return add_client(connection, std::move(*hello));
  return reject_message(message);
}

void MessageRouter::close_connection(const ConnectionClosure& closure) {
  network_.send(closure.connection, ConnectionRejected{closure.reason, closure.has_other_log_name});
  network_.close(closure.connection);
  handle_disconnect(closure.connection);
}

bool MessageRouter::handle_disconnect(ConnectionId connection) {
  client_router_.handle_disconnect(connection);
  clients_.remove_connection(connection);
  return peers_.handle_disconnect(connection);
}

Result<void> MessageRouter::add_client(ConnectionId connection, ClientHello hello) {
  // Not kLogMismatch, which is final: only the client can tell whether another node serves its log.
  if (!hello.log_name.empty() && hello.log_name != options_.log_name) {
    close_connection(
        {connection,
         format_error(ErrorCode::kUnavailable, "the client has log_name={:?}, but node={} has log_name={}",
                      hello.log_name, options_.node, options_.log_name),
         /*has_other_log_name=*/true});
    return {};
  }
  RWAL_RETURN_IF_ERROR(access_.authorize_client(hello.sender));
  RWAL_ASSIGN_OR_RETURN(const auto eviction, clients_.add_connection(connection, std::move(hello)));
  if (eviction) close_connection(*eviction);
  return {};
}

}  // namespace rwal
