#pragma once

#include "replica/failover/peer_table.h"
#include "replica/service/client_table.h"

namespace rwal {

/// Tells the network whose TLS handshakes to prefer: those of peers and of recent holders of writer names.
/// Heartbeats carry the holders' addresses, so that the next primary knows them.
class HandshakePriority {
 public:
  static constexpr size_t kMaxHolderCount = 16;

  HandshakePriority(Network& network, PeerTable& peers, ClientTable& clients)
      : network_(network), peers_(peers), clients_(clients) {}

  /// Call when `connection` opens a named writer.
  void record_name_holder(ConnectionId connection);
  void handle_tick();

 private:
  Network& network_;
  PeerTable& peers_;
  ClientTable& clients_;
  std::vector<std::string> holder_addresses_;  ///< The most recent is last. Each has port 0.
  std::vector<std::string> preferred_addresses_;
};

}  // namespace rwal
