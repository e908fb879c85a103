#pragma once

#include "replica/routing/client_router.h"
#include "replica/routing/peer_router.h"

namespace rwal {

/// Admits and closes connections, and passes each message to the router for its kind of sender.
class MessageRouter {
 public:
  MessageRouter(const ReplicaOptions& options, Network& network, PeerTable& peers, ClientTable& clients,
                const AccessControl& access, PeerRouter& peer_router, ClientRouter& client_router)
      : options_(options),
        network_(network),
        peers_(peers),
        clients_(clients),
        access_(access),
        peer_router_(peer_router),
        client_router_(client_router) {}

  /// After an error, the connection must be closed.
  Result<void> route_message(ConnectionId connection, Message&& message);
  /// Sends the reason and closes the connection.
  void close_connection(const ConnectionClosure& closure);
  /// Returns true if `connection` was to or from a peer.
  bool handle_disconnect(ConnectionId connection);

 private:
  Result<void> add_client(ConnectionId connection, ClientHello hello);

  const ReplicaOptions& options_;
  Network& network_;
  PeerTable& peers_;
  ClientTable& clients_;
  const AccessControl& access_;
  PeerRouter& peer_router_;
  ClientRouter& client_router_;
};

}  // namespace rwal
