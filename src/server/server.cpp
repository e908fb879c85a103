#include "server/server.h"

#include "base/buffer_arena.h"
#include "platform/disk_model.h"
#include "platform/heap/heap.h"
#include "platform/posix_file_system.h"
#include "platform/thread.h"
#include "replica/log/retention.h"
#include "server/archive_service.h"
#include "server/catalog_service.h"
#include "server/certificate_monitor.h"
#include "server/descriptor_budget.h"
#include "server/fault_injector.h"
#include "server/log_selection.h"
#include "server/metadata_service.h"
#include "server/metrics_server.h"
#include "server/server_options.h"
#include "server/signals.h"
#include "server/storage_service.h"
#include "server/volume_service.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCertificateReloadInterval = 1s;
constexpr Duration kEtcdRetryInterval = 50ms;
/// The kernel frees the memory and closes the sockets of this process for milliseconds, which must not add to
/// the backlog of its last handover.
constexpr Duration kExitDelay = 50ms;

Result<LogId> wait_for_log_id(EtcdStore& etcd, const NodeConfig& node, Logger& logger) {
  for (;;) {
    const Result<MetadataReply> reply = etcd.read_record();
    if (reply ||
        (reply.error().code != ErrorCode::kUnavailable && reply.error().code != ErrorCode::kPermissionDenied))
      return select_log_id(etcd, reply, node);
    logger.log_rate_limited_warning("waiting for etcd: " + reply.error().message);
    if (wait_for_stop_signal(kEtcdRetryInterval)) logger.exit_process(EXIT_SUCCESS, "stopped");
  }
}

/// What a node opens before it recovers its log.
struct NodeResources {
  std::unique_ptr<Transport> transport;
  std::unique_ptr<FileSystem> data_directory;
  EtcdStore etcd;
  std::unique_ptr<ObjectStore> archive;  ///< Null without `archive_url`.
};

/// Connects a `Node` to its network, disk, etcd and archive.
class Server final : private ReplicaObserver {
 public:
  Server(const ClusterConfig& config, ReplicaOptions options, NodeResources resources, Logger& logger)
      : config_(config),
        options_(std::move(options)),
        logger_(logger),
        transport_(std::move(resources.transport)),
        disk_(std::move(resources.data_directory), config.disk_model.flush_delay,
              config.disk_model.bandwidth),
        space_(config.node_budget),
        storage_(driver_, logger, metrics_, space_),
        volume_(disk_, {.node_budget = get_node_budget(config), .random_seed = generate_random_seed()},
                driver_, logger, metrics_, space_),
        catalog_({resources.etcd, config.get_cluster_name()}, disk_, resources.archive.get(), options_.log_id,
                 options_.node, driver_, logger),
        metadata_(std::move(resources.etcd), resources.archive.get(), driver_),
        archive_(create_archive_service(std::move(resources.archive))),
        driver_(options_, create_environment(), create_cluster_options(config), *transport_) {}

  /// Returns only if the node cannot start.
  Result<void> run(const NodeConfig& node, CertificateMonitor& certificates,
                   const ConfigLoader& reload_config) {
    reload_config_ = reload_config;
    RWAL_RETURN_IF_ERROR(storage_.recover_log(disk_, {.log_id = options_.log_id,
                                                      .log_budget = options_.log_budget,
                                                      .random_seed = generate_random_seed(),
                                                      .reserve = derive_space_reserve(options_)}));
    RWAL_RETURN_IF_ERROR(volume_.recover_volume());
    // Until here connections are refused, so clients and peers do not wait for a node that is recovering.
    RWAL_RETURN_IF_ERROR(transport_->listen(node.listen_address));
    if (!node.metrics_address.empty()) {
      RWAL_ASSIGN_OR_RETURN(metrics_server_, MetricsServer::create(
                                                 node.metrics_address,
                                                 [store = certificates.get_node_certificates()] {
                                                   return store ? std::optional(store->get_context())
                                                                : std::nullopt;
                                                 },
                                                 metrics_, [this] { return driver_.get_status(); },
                                                 [this] { return driver_.get_summary(); }));
    }
    log_event(Severity::kInfo,
              fmt::format("serving log_id={:016x} on address={}", options_.log_id, node.listen_address));
    storage_.start_node();
    transport_->start_accepting();
    if (metrics_server_) metrics_server_->start_accepting();

    run_signal_loop(certificates);
  }

  void handle_network_events(EventGroup& group) {
    const Node& state = driver_.run_round([&](Node& node) {
      while (NetworkEvent* event = group.take_event()) {
        if (!event->message) {
          handle_disconnect(node, event->connection, event->message.error());
        } else if (!faults_.intercept_message(node, event->connection, *event->message)) {
          node.handle_message(event->connection, std::move(*event->message));
        }
      }
    });
    transport_->request_wakeup(state.get_next_deadline());
    transport_->set_active_log_count(state.get_replica_table().get_active_count());
    extend_heap(state.get_replica_table().get_replicas().size());
    // With several logs, a node has every role.
    const bool has_one_log = state.get_replica_table().get_replicas().size() == 1;
    const Role role = has_one_log ? state.get_initial_replica().get_role() : Role::kPrimary;
    transport_->expect_event(role == Role::kStandby ? storage_.predict_completion() : DueEvent{});
    update_urgency(role == Role::kSpare);
    if (faults_.take_power_loss()) stop_transport([this] { disk_.lose_power(); });
    if (state.can_exit() && !std::exchange(is_exiting_, true))
      stop_transport([this] { logger_.exit_process(EXIT_SUCCESS, "stopped"); }, kExitDelay);
  }

 private:
  void log_event(Severity severity, std::string_view message) override {
    logger_.log_event(severity, message);
  }
  void record_committed_batch(uint64_t byte_count, uint64_t commit_count, Duration latency) override {
    metrics_.record_committed_batch(byte_count, commit_count, latency);
  }
  void record_stage(CommitStage stage, Duration latency) override { metrics_.record_stage(stage, latency); }

  NodeEnvironment create_environment() {
    return {.network = *transport_,
            .observer = *this,
            .read_unix_time_offset = read_unix_time_offset,
            .take_busy_time = [this] { return transport_->take_max_busy_time(); },
            .records = metadata_,
            .initial_storage = storage_,
            .initial_archive = initial_archive_.get(),
            .volume = &volume_,
            .archive = archive_.get(),
            .catalog = &catalog_};
  }

  /// A thousand replicas take a third of the prefaulted heap, and the first batches would then wait for
  /// pages.
  void extend_heap(size_t replica_count) {
    if (replica_count < 1000 || std::exchange(is_heap_extended_, true)) return;
    task_thread_.submit_task([this] { prefault_heap(3 * get_cache_bytes(config_)); });
  }

  /// No commit waits for the handler of a spare.
  void update_urgency(bool is_spare) {
    if (std::exchange(is_spare_, is_spare) == is_spare) return;
    set_urgency(select_loop_urgency(/*is_background=*/is_spare, config_.poll_duration));
  }

  std::unique_ptr<ArchiveService> create_archive_service(std::unique_ptr<ObjectStore> store) {
    if (!store) return nullptr;
    return std::make_unique<ArchiveService>(std::move(store), std::bind_front(&Server::read_store, this),
                                            driver_);
  }

  Result<std::vector<Batch>> read_store(ReplicaId replica, const ReadRequest& request) {
    return replica == kInitialReplicaId ? storage_.read_store(request) : volume_.read_store(replica, request);
  }

  void handle_disconnect(Node& node, ConnectionId connection, const Error& reason) {
    if (reason.code == ErrorCode::kPermissionDenied) logger_.log_rate_limited_warning(reason.message);
    faults_.handle_disconnect(connection);
    node.handle_disconnect(connection);
  }

  [[noreturn]] void run_signal_loop(CertificateMonitor& certificates) {
    for (;;) {
      start_certificate_reload(certificates);
      if (wait_for_stop_signal(kCertificateReloadInterval))
        driver_.post_event(std::mem_fn(&Node::handle_shutdown_request));
    }
  }

  /// After `delay`, sends the queued confirmations and replies, and then calls `end_process`.
  void stop_transport(std::function<void()> end_process, Duration delay = {}) {
    task_thread_.submit_task([this, delay, end_process = std::move(end_process)] {
      std::this_thread::sleep_for(delay);
      transport_->stop();
      end_process();
    });
  }

  /// A stalled disk must not delay the handling of SIGTERM.
  void start_certificate_reload(CertificateMonitor& certificates) {
    if (is_reload_queued_.exchange(true)) return;
    certificate_thread_.submit_task([this, &certificates] {
      is_reload_queued_ = false;
      CertificateState state = certificates.reload_files(logger_);
      report_etcd_member_expiry(metadata_.get_member_monitor().get_expiry_times(), state);
      reload_etcd_endpoints();
      metadata_.add_endpoint_problem(state.problems);
      driver_.post_event([state](Node& node) { node.handle_certificate_state(state); });
    });
  }

  /// An invalid file changes nothing, because an operator may be editing it.
  void reload_etcd_endpoints() {
    const Result<ClusterConfig> config = reload_config_();
    if (config && config->etcd.tls.has_value() == config_.etcd.tls.has_value() &&
        metadata_.update_endpoints(config->etcd.endpoints))
      log(Severity::kInfo, "reloaded etcd.endpoints with endpoint_count={}", config->etcd.endpoints.size());
  }

  ConfigLoader reload_config_;
  const ClusterConfig& config_;
  const ReplicaOptions options_;
  Logger& logger_;
  const std::unique_ptr<Transport> transport_;
  NodeMetrics metrics_;
  DiskModel disk_;
  NodeSpace space_;
  StorageService storage_;
  VolumeService volume_;
  CatalogService catalog_;
  MetadataService metadata_;
  const std::unique_ptr<ArchiveService> archive_;
  const std::unique_ptr<ArchivePort> initial_archive_ =
      archive_ ? archive_->open_port(kInitialReplicaId, options_) : nullptr;
  NodeDriver driver_;
  std::unique_ptr<MetricsServer> metrics_server_;
  DiskFaultInjector faults_{options_.node, config_.allow_fault_injection, disk_, *transport_, logger_};
  bool is_exiting_ = false;
  bool is_spare_ = false;
  bool is_heap_extended_ = false;
  std::atomic<bool> is_reload_queued_ = false;
  PrestartedWorkerPool certificate_thread_{"rwal-certs"};
  PrestartedWorkerPool task_thread_{"rwal-task"};  ///< For blocking calls, which must not delay heartbeats.
};

}  // namespace

Result<void> run_node(const ClusterConfig& config, const NodeConfig& node,
                      const ConfigLoader& reload_config) {
  if (!node.tls && !config.allow_insecure_network) {
    return make_error(ErrorCode::kInvalidArgument,
                      "nodes.{}.tls is required unless allow_insecure_network is set", node.name);
  }
  block_signals();
  // The cache, and for a dedicated or large node the backlog of a failover. The kernel also frees huge pages
  // faster, which precedes closing the sockets of a crashed process. See journal/failover-gap.md.
  prefault_heap((config.node_budget == 0 || config.node_budget >= 2 * kGiB ? 3 : 1) *
                get_cache_bytes(config));
  // The cache, and the batches that are only in the volume's journal.
  set_max_arena_bytes(2 * get_cache_bytes(config));
  Logger logger(node.name);
  RWAL_ASSIGN_OR_RETURN(CertificateMonitor certificates, CertificateMonitor::open(config, node));
  RWAL_ASSIGN_OR_RETURN(const uint64_t max_connections, reserve_client_descriptors(config, node, logger));
  std::unique_ptr<Server> server;
  RWAL_ASSIGN_OR_RETURN(
      auto transport,
      Transport::create(create_transport_options(config, certificates, logger, max_connections),
                        [&](EventGroup& group) { server->handle_network_events(group); }));
  std::unique_ptr<ObjectStore> archive;
  if (!config.archive_url.empty()) {
    RWAL_ASSIGN_OR_RETURN(archive,
                          open_object_store(resolve_url_paths(config.archive_url, config.base_directory),
                                            config.allow_insecure_network));
  }
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, wait_for_log_id(etcd, node, logger));
  RWAL_ASSIGN_OR_RETURN(auto data_directory, open_data_directory(node.data_directory, AccessMode::kReadWrite,
                                                                 config.poll_duration));
  NodeResources resources{std::move(transport), std::move(data_directory), std::move(etcd),
                          std::move(archive)};
  server = std::make_unique<Server>(config, create_replica_options(config, node, log_id, max_connections),
                                    std::move(resources), logger);
  return server->run(node, certificates, reload_config);
}

}  // namespace rwal
