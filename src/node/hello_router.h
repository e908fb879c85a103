#pragma once

#include <map>

#include "node/catalog_tracker.h"
#include "node/node_service.h"
#include "node/replica_launcher.h"

namespace rwal {

/// Selects the owner of each accepted connection by its first message.
///
/// Nodes learn of a new log at different times. A connection for a replica that has not started is therefore
/// *parked* with its messages for a short time, which is faster than a rejection and the sender's backoff.
class HelloRouter final : public ConnectionOwner {
 public:
  static constexpr Duration kMaxParkingTime = std::chrono::milliseconds(250);

  HelloRouter(const NodeContext& context, const CatalogTracker& tracker, const ReplicaLauncher& launcher,
              const std::vector<NodeService*>& services)
      : context_(context), tracker_(tracker), launcher_(launcher), services_(services) {}

  void route_hello(ConnectionId connection, Message hello);
  /// Call it when a replica has started, or the catalog has changed.
  void request_retry() { is_retry_due_ = true; }
  /// Delivers the parked connections whose replica has started, and rejects the expired ones.
  void advance();
  [[nodiscard]] TimePoint get_next_deadline() const {
    return parked_.empty() ? TimePoint::max() : expiry_time_;
  }

  // For parked connections.
  void handle_message(ConnectionId connection, Message message) override;
  void handle_disconnect(ConnectionId connection) override { parked_.erase(connection); }

 private:
  struct ParkedConnection {
    TimePoint expiry_time;
    std::vector<Message> messages;  ///< The first is the hello.
  };

  /// Fails with kPermissionDenied if a client's certificate has no rights in the log that it names.
  [[nodiscard]] Result<void> authorize_hello(const Message& hello) const;
  /// Fails with kNotFound if the catalog lacks the replica, and otherwise with kUnavailable.
  [[nodiscard]] Result<HostedReplica*> select_replica(const Message& hello) const;
  void deliver_messages(ConnectionId connection, ConnectionOwner& owner, std::span<Message> messages) const;
  void reject_connection(ConnectionId connection, std::span<Message> messages, const Error& reason) const;

  const NodeContext& context_;
  const CatalogTracker& tracker_;
  const ReplicaLauncher& launcher_;
  const std::vector<NodeService*>& services_;
  std::map<ConnectionId, ParkedConnection> parked_;
  TimePoint expiry_time_;  ///< At most that of each parked connection.
  bool is_retry_due_ = false;
};

}  // namespace rwal
