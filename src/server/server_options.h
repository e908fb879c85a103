#pragma once

#include "config/config.h"
#include "net/transport_options.h"
#include "node/catalog_port.h"
#include "replica/log/replica_options.h"
#include "server/certificate_monitor.h"
#include "server/logger.h"

// Derives the options of a node's parts from its configuration.

namespace rwal {

uint64_t generate_random_seed();
/// Returns Unix time minus the time of the steady clock.
Duration read_unix_time_offset();
uint64_t get_cache_bytes(const ClusterConfig& config);

/// Returns the options of the initial log.
ReplicaOptions create_replica_options(const ClusterConfig& config, const NodeConfig& node, LogId log_id,
                                      uint64_t max_connections);
uint64_t get_node_budget(const ClusterConfig& config);
ClusterOptions create_cluster_options(const ClusterConfig& config);

TransportOptions create_transport_options(const ClusterConfig& config, const CertificateMonitor& certificates,
                                          Logger& logger, uint64_t max_connections);

}  // namespace rwal
