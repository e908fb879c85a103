#include "server/server_options.h"

#include <random>

#include "config/shared_settings.h"
#include "storage/volume/space_manager.h"

namespace rwal {
namespace {

/// Each flush can need a confirmation for each connection. For more, those take longer than a flush.
constexpr size_t kHandlerConnectionCount = 64;

}  // namespace

uint64_t generate_random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

uint64_t get_cache_bytes(const ClusterConfig& config) {
  return std::min(ReplicaOptions().max_cache_bytes, std::max(config.log_budget, config.node_budget) / 10);
}

Duration read_unix_time_offset() {
  return std::chrono::system_clock::now().time_since_epoch() - TimePoint::clock::now().time_since_epoch();
}

ReplicaOptions create_replica_options(const ClusterConfig& config, const NodeConfig& node, LogId log_id,
                                      uint64_t max_connections) {
  ReplicaOptions options{.log_id = log_id,
                         .node = node.name,
                         .rack = node.rack,
                         .random_seed = generate_random_seed(),
                         .unix_time_offset = read_unix_time_offset(),
                         .log_budget = config.log_budget,
                         .log_name = config.log_name,
                         .record_name = config.log_name,
                         .allows_benchmark = config.allow_benchmark,
                         .failure_timeout = config.failure_timeout,
                         .max_commit_bytes = config.max_commit_bytes,
                         .max_cache_bytes = get_cache_bytes(config)};
  options.max_connections = max_connections;
  options.prewrites_on_demand = config.node_budget != 0;
  options.network_thread_count = std::max<uint64_t>(config.network_threads, 1);
  options.min_archive_retention = config.min_archive_retention;
  options.allows_start_without_archive = config.allow_start_without_archive;
  options.writer_certificates = config.writer_certificates;
  options.shared_settings = list_shared_settings(config);
  for (const NodeConfig& member : config.nodes) options.nodes.push_back({member.name, member.address});
  return options;
}

uint64_t get_node_budget(const ClusterConfig& config) {
  return config.node_budget != 0 ? config.node_budget : derive_node_budget(config.log_budget);
}

ClusterOptions create_cluster_options(const ClusterConfig& config) {
  const uint64_t node_budget = get_node_budget(config);
  ClusterOptions options{.node_budget = node_budget,
                         .max_replicas_per_node = get_store_budget(node_budget) / kMinStoreBytes,
                         .replacement_delay = config.replacement_delay,
                         .store_budget = get_store_budget(node_budget),
                         .catch_up_rate = config.catch_up_rate};
  for (const NodeConfig& node : config.nodes) options.configured_nodes[node.name] = {node.rack, node.address};
  return options;
}

TransportOptions create_transport_options(const ClusterConfig& config, const CertificateMonitor& certificates,
                                          Logger& logger, uint64_t max_connections) {
  const bool is_automatic = config.network_threads == 0;
  // The node enforces max_connections, so it must also receive the hellos of excess connections.
  TransportOptions options{
      .socket_loop_count = is_automatic ? std::min(get_core_count() / 4, 7U) : config.network_threads - 1,
      .handler_connection_count = is_automatic ? kHandlerConnectionCount : 0,
      .background_loop_count = std::clamp(get_core_count() / 4, 1U, 8U),
      // All peers and clients reconnect to a restarted node at once, and no commit waits for that. Unpaced,
      // their handshakes take the cores of the commit path. See journal/failover-phases.md.
      .handshake_ramp_duration = std::chrono::seconds(1),
      .certificates = certificates.get_node_certificates(),
      .poll_duration = config.poll_duration,
      .has_spare_cores = is_automatic && get_core_count() >= kMinCoreCountForPolling,
      .client_limits = {.max_connections = max_connections + 2 * kOperatorConnectionCount},
      .log_warning = std::bind_front(&Logger::log_rate_limited_warning, &logger)};
  // A spare's batch and its acknowledgment each wait for a feed, which must not look like a stall.
  Duration& max_feed_interval = options.channels.max_feed_interval;
  max_feed_interval = std::min(max_feed_interval, config.failure_timeout / 12);
  return options;
}

}  // namespace rwal
