#pragma once

#include "replica/service/discovery_service.h"
#include "replica/service/engine_monitor.h"
#include "replica/service/standing_leases.h"

namespace rwal {

/// Connects the primary's services for the instances of engines, and passes each event to them in order.
struct EngineServices {
  EngineServices(const ReplicaOptions& options, const TimePoint& now, Network& network, const LocalLog& log,
                 Sequencer& sequencer, LeaseService::HeartbeatTimeSource find_heartbeat_time)
      : client_network(network),
        leases(options, now, network, log, sequencer, std::move(find_heartbeat_time)),
        instances(now, log, leases),
        standing(options, network, log, leases, instances),
        discovery(network, instances),
        monitor(now, log, instances) {}

  /// The caller sends a returned error as `LeaseRefused`.
  Result<void> handle_lease_request(ConnectionId connection, const ClientHello& client,
                                    const LeaseRequest& request) {
    if (request.report) RWAL_RETURN_IF_ERROR(validate_report(*request.report));
    RWAL_ASSIGN_OR_RETURN(std::optional<LeaseState> state, leases.handle_request(connection, request));
    instances.record_request(connection, client, request);
    standing.remove_connection(connection);
    monitor.record_change();
    if (state) {
      RWAL_ASSIGN_OR_RETURN(const bool is_admitted, instances.admit_instance(connection));
      state->is_instance_name_in_use = !is_admitted;
      state->is_standing = is_admitted && standing.start_standing(connection, request);
      client_network.send(connection, *state);
    }
    standing.check_requests(request.name);
    discovery.publish_change(request.name);
    return {};
  }

  void handle_disconnect(ConnectionId connection) {
    const std::optional<std::string> engine = instances.remove_connection(connection);
    leases.handle_disconnect(connection);
    discovery.handle_disconnect(connection);
    if (!engine) return;
    standing.remove_connection(connection);
    standing.check_requests(*engine);
    monitor.record_change();
    discovery.publish_change(*engine);
  }

  void handle_tick() {
    leases.handle_tick();
    instances.handle_tick();
    standing.handle_tick();
    discovery.handle_tick();
    monitor.handle_tick();
  }

  /// Returns true while a lease or a watch depends on a timeout of this replica.
  [[nodiscard]] bool needs_ticks() const {
    return !standing.is_idle() || !monitor.is_current() || discovery.has_pending_watches();
  }

  Network& client_network;
  LeaseService leases;
  InstanceTable instances;
  StandingLeases standing;
  DiscoveryService discovery;
  EngineMonitor monitor;
};

}  // namespace rwal
