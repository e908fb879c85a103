#pragma once

#include "node/service/client_table.h"
#include "node/service/status_reporter.h"

namespace rwal {

/// Passes each received message to the component that handles it.
class MessageRouter {
 public:
  MessageRouter(const NodeOptions& options, const TimePoint& now, Network& network, NodeObserver& observer,
                const LocalLog& log, PeerTable& peers, ClientTable& clients, const AccessControl& access,
                Replica& replica, FailoverPolicy& policy, EpochChange& epoch_change, Repairer& repairer,
                PrimaryRole& primary, ReaderService& readers, StatePublisher& publisher,
                const StatusReporter& reporter)
      : options_(options),
        now_(now),
        network_(network),
        observer_(observer),
        log_(log),
        peers_(peers),
        clients_(clients),
        access_(access),
        replica_(replica),
        policy_(policy),
        epoch_change_(epoch_change),
        repairer_(repairer),
        primary_(primary),
        readers_(readers),
        publisher_(publisher),
        reporter_(reporter) {}

  /// After an error, the connection must be closed.
  Result<void> route_message(ConnectionId connection, Message message);
  /// Sends the reason and closes the connection.
  void close_connection(const ConnectionClosure& closure);
  /// Returns true if `connection` was to or from a peer.
  bool handle_disconnect(ConnectionId connection);

 private:
  Result<void> add_client(ConnectionId connection, ClientHello hello);
  Result<void> route_client_message(ConnectionId connection, ClientConnection& client, Message message);
  Result<void> route_peer_message(ConnectionId connection, const PeerHello& sender, Message message);
  void route_reply(ConnectionId connection, Message message);
  Result<void> open_writer(ConnectionId connection, const OpenWriter& open);
  Result<void> route_engine_message(ConnectionId connection, const ClientHello& client,
                                    const Message& message);
  Result<void> open_subscription(ConnectionId connection, const Subscribe& subscribe);
  Result<void> execute_request(ConnectionId connection, const Request& request);
  Result<ResponseBody> start_switchover(const std::string& node, Sequencer& sequencer);
  [[nodiscard]] Result<void> check_log_id(LogId log_id) const;

  const NodeOptions& options_;
  const TimePoint& now_;
  Network& network_;
  NodeObserver& observer_;
  const LocalLog& log_;
  PeerTable& peers_;
  ClientTable& clients_;
  const AccessControl& access_;
  Replica& replica_;
  FailoverPolicy& policy_;
  EpochChange& epoch_change_;
  Repairer& repairer_;
  PrimaryRole& primary_;
  ReaderService& readers_;
  StatePublisher& publisher_;
  const StatusReporter& reporter_;
  TimePoint rejection_log_time_;
};

}  // namespace rwal
