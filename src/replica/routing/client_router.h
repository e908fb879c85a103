#pragma once

#include "replica/routing/request_router.h"

namespace rwal {

/// Passes each message of an admitted client to the service that handles it.
class ClientRouter {
 public:
  ClientRouter(const ReplicaOptions& options, const TimePoint& now, Network& network,
               const Replicator& replicator, PrimaryRole& primary, ReaderService& readers,
               StatePublisher& publisher, RequestRouter& requests)
      : options_(options),
        now_(now),
        network_(network),
        replicator_(replicator),
        primary_(primary),
        readers_(readers),
        publisher_(publisher),
        requests_(requests) {}

  /// After an error, the connection must be closed.
  Result<void> route_message(ConnectionId connection, ClientConnection& client, Message&& message);
  void handle_disconnect(ConnectionId connection);

 private:
  /// Fails with `code` if the sender's call may have ended, so that a later call may have superseded it.
  [[nodiscard]] Result<void> check_deadline(std::optional<Duration> deadline, ErrorCode code) const;
  Result<void> route_request(ConnectionId connection, const ClientHello& client, const Request& request);
  Result<void> open_writer(ConnectionId connection, const ClientHello& client, const OpenWriter& open);
  Result<void> route_engine_message(ConnectionId connection, const ClientHello& client,
                                    const Message& message);
  Result<void> open_subscription(ConnectionId connection, const Subscribe& subscribe);

  const ReplicaOptions& options_;
  const TimePoint& now_;
  Network& network_;
  const Replicator& replicator_;
  PrimaryRole& primary_;
  ReaderService& readers_;
  StatePublisher& publisher_;
  RequestRouter& requests_;
};

}  // namespace rwal
