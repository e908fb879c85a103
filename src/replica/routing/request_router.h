#pragma once

#include <memory>

#include "replica/routing/query_queue.h"
#include "replica/service/query_service.h"
#include "replica/service/switchover_service.h"

namespace rwal {

/// Passes each `Request` to the service that answers it.
class RequestRouter {
 public:
  RequestRouter(const ReplicaOptions& options, Network& network, const AccessControl& access,
                const Replicator& replicator, PrimaryRole& primary, const QueryService& queries,
                SwitchoverService& switchover)
      : options_(options),
        network_(network),
        access_(access),
        replicator_(replicator),
        primary_(primary),
        queries_(queries),
        switchover_(switchover) {}

  /// The caller sends a returned error as the `Response`.
  Result<void> route_request(ConnectionId connection, const ClientHello& client, const Request& request);
  void handle_disconnect(ConnectionId connection) { queue_.remove_connection(connection); }
  /// Call once in each group of events, before the commit path advances.
  void serve_queries();
  [[nodiscard]] bool has_queries() const { return !queue_.empty(); }
  [[nodiscard]] bool has_ready_query() const { return queue_.has_ready_request(); }

 private:
  Result<void> execute_request(ConnectionId connection, const ClientHello& client, const Request& request);
  /// Returns false if the request must wait.
  bool try_start_query(ConnectionId connection, const Request& request);
  /// Returns an empty function if `RequestService` implements `body` itself.
  RequestExecutor select_executor(const RequestBody& body, PrimaryServices& services);

  const ReplicaOptions& options_;
  Network& network_;
  const AccessControl& access_;
  const Replicator& replicator_;
  PrimaryRole& primary_;
  const QueryService& queries_;
  SwitchoverService& switchover_;
  QueryQueue queue_;
  /// Each listing that waits for the standby holds a reference.
  const std::shared_ptr<bool> pending_listings_ = std::make_shared<bool>();
};

}  // namespace rwal
