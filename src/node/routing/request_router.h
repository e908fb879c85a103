#pragma once

#include "node/service/query_service.h"
#include "node/service/switchover_service.h"

namespace rwal {

/// Passes each `Request` to the service that answers it.
class RequestRouter {
 public:
  RequestRouter(const NodeOptions& options, Network& network, const AccessControl& access,
                const Replica& replica, PrimaryRole& primary, const QueryService& queries,
                SwitchoverService& switchover)
      : options_(options),
        network_(network),
        access_(access),
        replica_(replica),
        primary_(primary),
        queries_(queries),
        switchover_(switchover) {}

  /// The caller sends a returned error as the `Response`.
  Result<void> route_request(ConnectionId connection, const ClientHello& client, const Request& request);

 private:
  /// Returns an empty function if `RequestService` implements `body` itself.
  RequestExecutor select_executor(const RequestBody& body, PrimaryServices& services);

  const NodeOptions& options_;
  Network& network_;
  const AccessControl& access_;
  const Replica& replica_;
  PrimaryRole& primary_;
  const QueryService& queries_;
  SwitchoverService& switchover_;
};

}  // namespace rwal
