#pragma once

#include "replica/service/instance_table.h"

namespace rwal {

/// Sends the active instance of an engine to the clients that watch it. A watch never affects a lease.
class DiscoveryService {
 public:
  DiscoveryService(Network& network, const InstanceTable& instances)
      : network_(network), instances_(instances) {}

  /// The caller sends a returned error as `LeaseRefused`.
  Result<void> handle_watch(ConnectionId connection, const WatchEngine& watch);
  void handle_disconnect(ConnectionId connection);
  /// Publishes the changes that no message causes, such as the expiry of a lease.
  void handle_tick();
  /// Sends the state of `engine` to its watchers, if it has changed.
  void publish_change(const std::string& engine);

  /// Returns true if a watch waits for instances to reconnect to this new primary.
  [[nodiscard]] bool has_pending_watches() const { return !watches_.empty() && !was_table_complete_; }

 private:
  struct Watch {
    EngineState state;  ///< As last sent.
    std::set<ConnectionId> connections;
  };

  Network& network_;
  const InstanceTable& instances_;

  std::map<std::string, Watch> watches_;
  std::map<ConnectionId, std::set<std::string>> engines_by_connection_;
  bool was_table_complete_ = false;
};

}  // namespace rwal
