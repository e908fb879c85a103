#pragma once

#include "node/service/discovery_service.h"
#include "node/service/engine_monitor.h"

namespace rwal {

/// Connects the primary's services for the instances of engines, and passes each event to them in order.
struct EngineServices {
  EngineServices(const NodeOptions& options, const TimePoint& now, Network& network, const LocalLog& log,
                 Sequencer& sequencer)
      : leases(options, now, network, log, sequencer),
        instances(now, log, leases),
        discovery(network, instances),
        monitor(now, log, instances) {}

  /// The caller sends a returned error as `LeaseRefused`.
  Result<void> handle_lease_request(ConnectionId connection, const ClientHello& client,
                                    const LeaseRequest& request) {
    if (request.report) RWAL_RETURN_IF_ERROR(validate_report(*request.report));
    RWAL_RETURN_IF_ERROR(leases.handle_request(connection, request));
    instances.record_request(connection, client, request);
    discovery.publish_change(request.name);
    return {};
  }

  void handle_disconnect(ConnectionId connection) {
    const std::optional<std::string> engine = instances.remove_connection(connection);
    leases.handle_disconnect(connection);
    discovery.handle_disconnect(connection);
    if (engine) discovery.publish_change(*engine);
  }

  void handle_tick() {
    leases.handle_tick();
    instances.handle_tick();
    discovery.handle_tick();
    monitor.handle_tick();
  }

  LeaseService leases;
  InstanceTable instances;
  DiscoveryService discovery;
  EngineMonitor monitor;
};

}  // namespace rwal
