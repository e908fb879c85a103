#include "node/node_caller.h"

namespace rwal {

void NodeCaller::send_request(const std::string& node, RequestBody body) {
  const auto entry = context_.catalog->nodes.find(node);
  const PeerNode* peer = context_.replicas.get_health().find_peer(node);
  if (entry == context_.catalog->nodes.end() || peer == nullptr || !peer->is_connected()) return;
  const auto [connection, is_new] = connections_.try_emplace(node);
  if (is_new) {
    connection->second = network_.open_channel(entry->second.address, ConnectionPurpose::kControl);
    network_.send(connection->second, ClientHello{.is_cluster_scope = true});
  }
  network_.send(connection->second, Request{.body = std::move(body)});
  pending_nodes_[connection->second] = node;
}

void NodeCaller::cancel_requests() {
  // A late response must not pass for that of the next request.
  for (const auto& [connection, node] : std::exchange(pending_nodes_, {})) {
    network_.close(connection);
    connections_.erase(node);
  }
}

void NodeCaller::close_connections() {
  for (const auto& [node, connection] : std::exchange(connections_, {})) network_.close(connection);
  pending_nodes_.clear();
}

void NodeCaller::handle_message(ConnectionId connection, Message message) {
  auto* response = std::get_if<Response>(&message);
  if (const auto pending = pending_nodes_.extract(connection); pending && response != nullptr)
    return handle_response_(pending.mapped(), std::move(response->body));
  network_.close(connection);
  handle_disconnect(connection);
}

void NodeCaller::handle_disconnect(ConnectionId connection) {
  pending_nodes_.erase(connection);
  std::erase_if(connections_, [&](const auto& entry) { return entry.second == connection; });
}

}  // namespace rwal
