#pragma once

#include "node/node_service.h"

namespace rwal {

/// Sends requests of cluster_messages.h to other nodes, one at a time to each. It keeps its connections,
/// because each new one takes a TLS handshake.
class NodeCaller final : public ConnectionOwner {
 public:
  using ResponseHandler = std::function<void(const std::string& node, ResponseBody body)>;

  NodeCaller(const NodeContext& context, ResponseHandler handle_response)
      : context_(context), handle_response_(std::move(handle_response)) {}

  /// Does nothing unless `node` is a connected peer. A request whose connection ends gets no response.
  void send_request(const std::string& node, RequestBody body);
  [[nodiscard]] bool has_pending_requests() const { return !pending_nodes_.empty(); }
  void cancel_requests();
  void close_connections();

  void handle_message(ConnectionId connection, Message message) override;
  void handle_disconnect(ConnectionId connection) override;

 private:
  const NodeContext& context_;
  const ResponseHandler handle_response_;
  OwnerNetwork network_{context_.connections, *this};
  std::map<std::string, ConnectionId> connections_;
  std::map<ConnectionId, std::string> pending_nodes_;
};

}  // namespace rwal
