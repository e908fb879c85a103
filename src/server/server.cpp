#include "server/server.h"

#include <csignal>
#include <random>

#include "config/shared_settings.h"
#include "platform/disk_model.h"
#include "platform/heap/heap.h"
#include "platform/posix_file_system.h"
#include "platform/thread.h"
#include "replica/log/retention.h"
#include "server/archive_service.h"
#include "server/certificate_monitor.h"
#include "server/descriptor_budget.h"
#include "server/log_selection.h"
#include "server/metadata_service.h"
#include "server/metrics_server.h"
#include "server/storage_service.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kCertificateReloadInterval = 1s;
constexpr Duration kEtcdRetryInterval = 50ms;
/// Each flush can need a confirmation for each connection. For more, those take longer than a flush.
constexpr size_t kHandlerConnectionCount = 64;
constexpr uint64_t kMinThreadsForStreamLoop = 6;

sigset_t create_handled_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  return signals;
}

/// Returns -1 if no signal arrives.
int wait_for_signal(Duration timeout) {
  const sigset_t signals = create_handled_signal_set();
  const timespec interval = to_timespec(timeout);
  return sigtimedwait(&signals, nullptr, &interval);
}

bool is_stop_signal(int signal_number) { return signal_number == SIGTERM || signal_number == SIGINT; }

void configure_process() {
  sigset_t signals = create_handled_signal_set();
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

uint64_t generate_random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

Result<LogId> wait_for_log_id(EtcdStore& etcd, const NodeConfig& node, Logger& logger) {
  for (;;) {
    const Result<MetadataReply> reply = etcd.read_record();
    if (reply ||
        (reply.error().code != ErrorCode::kUnavailable && reply.error().code != ErrorCode::kPermissionDenied))
      return select_log_id(etcd, reply, node);
    logger.log_rate_limited_warning("waiting for etcd: " + reply.error().message);
    if (is_stop_signal(wait_for_signal(kEtcdRetryInterval))) logger.exit_process(EXIT_SUCCESS, "stopped");
  }
}

uint64_t get_cache_bytes(const ClusterConfig& config) {
  return std::min(ReplicaOptions().max_cache_bytes, config.log_budget / 10);
}

Duration read_unix_time_offset() {
  return std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
}

ReplicaOptions create_replica_options(const ClusterConfig& config, const NodeConfig& node, LogId log_id,
                                      uint64_t max_connections) {
  ReplicaOptions options{.log_id = log_id,
                         .node = node.name,
                         .rack = node.rack,
                         .random_seed = generate_random_seed(),
                         .unix_time_offset = read_unix_time_offset(),
                         .failure_timeout = config.failure_timeout,
                         .log_budget = config.log_budget,
                         .max_commit_bytes = config.max_commit_bytes,
                         .log_name = config.log_name,
                         .record_name = config.log_name,
                         .allows_benchmark = config.allow_benchmark,
                         .max_cache_bytes = get_cache_bytes(config)};
  options.max_connections = max_connections;
  options.network_thread_count = std::max<uint64_t>(config.network_threads, 1);
  options.min_archive_retention = config.min_archive_retention;
  options.allows_start_without_archive = config.allow_start_without_archive;
  options.writer_certificates = config.writer_certificates;
  options.shared_settings = list_shared_settings(config);
  for (const NodeConfig& member : config.nodes) options.nodes.push_back({member.name, member.address});
  return options;
}

TransportOptions create_transport_options(const ClusterConfig& config, const CertificateMonitor& certificates,
                                          Logger& logger, uint64_t max_connections) {
  const bool is_automatic = config.network_threads == 0;
  // The node enforces max_connections, so it must also receive the hellos of excess connections.
  TransportOptions options{
      .socket_loop_count = is_automatic ? std::min(get_core_count() / 4, 7U) : config.network_threads - 1,
      .handler_connection_count = is_automatic ? kHandlerConnectionCount : 0,
      .has_stream_loop = config.network_threads >= kMinThreadsForStreamLoop,
      .background_loop_count = std::clamp(get_core_count() / 4, 1U, 4U),
      .certificates = certificates.get_node_certificates(),
      .poll_duration = config.poll_duration,
      .client_limits = {.max_connections = max_connections + 2 * kOperatorConnectionCount},
      .log_warning = std::bind_front(&Logger::log_rate_limited_warning, &logger)};

  return options;
}

/// What a node opens before it recovers its log.
struct NodeResources {
  std::unique_ptr<Transport> transport;
  std::unique_ptr<FileSystem> data_directory;
  EtcdStore etcd;
  std::unique_ptr<ObjectStore> archive;  ///< Null without `archive_url`.
};

/// Connects a `Replica` to its network, disk, etcd and archive.
class Server final : private ReplicaObserver {
 public:
  Server(const ClusterConfig& config, ReplicaOptions options, NodeResources resources, Logger& logger)
      : config_(config),
        options_(std::move(options)),
        logger_(logger),
        transport_(std::move(resources.transport)),
        disk_(std::move(resources.data_directory), config.disk_model.flush_delay,
              config.disk_model.bandwidth),
        storage_(driver_, logger, metrics_),
        metadata_(std::move(resources.etcd), resources.archive.get(), options_, driver_),
        archive_(create_archive_service(std::move(resources.archive))),
        driver_(options_, {*transport_, storage_, metadata_, *this, archive_.get()}, *transport_) {}

  /// Returns only if the node cannot start.
  Result<void> run(const NodeConfig& node, CertificateMonitor& certificates) {
    RWAL_RETURN_IF_ERROR(storage_.recover_log(disk_, {.log_id = options_.log_id,
                                                      .log_budget = options_.log_budget,
                                                      .random_seed = generate_random_seed(),
                                                      .reserve = derive_space_reserve(options_)}));
    // Until here connections are refused, so clients and peers do not wait for a node that is recovering.
    RWAL_RETURN_IF_ERROR(transport_->listen(node.listen_address));
    if (!node.metrics_address.empty()) {
      RWAL_ASSIGN_OR_RETURN(metrics_server_, MetricsServer::create(
                                                 node.metrics_address,
                                                 [store = certificates.get_node_certificates()] {
                                                   return store ? std::optional(store->get_context())
                                                                : std::nullopt;
                                                 },
                                                 metrics_, [this] { return driver_.get_status(); }));
    }
    log_event(Severity::kInfo,
              fmt::format("serving log_id={:016x} on address={}", options_.log_id, node.listen_address));
    storage_.start_node();
    transport_->start_accepting();
    if (metrics_server_) metrics_server_->start_accepting();

    run_signal_loop(certificates);
  }

  void handle_network_events(EventGroup& group) {
    const bool is_tick_due = Clock::now() >= tick_time_;
    bool loses_power = false;
    const Replica& state = driver_.run_round([&](Replica& node) {
      while (auto event = group.take_event()) {
        const auto* request = event->message ? std::get_if<Request>(&*event->message) : nullptr;
        const auto* fault = request != nullptr ? std::get_if<InjectFault>(&request->body) : nullptr;
        if (fault != nullptr && node.is_client(event->connection)) {
          const Result<void> result = inject_fault(event->connection, request->log_id, *fault);
          transport_->send(event->connection,
                           Response{request->request_id, result ? ResponseBody() : result.error()});
          loses_power |= result && fault->loses_power;
        } else if (event->message) {
          node.handle_message(event->connection, std::move(*event->message));
        } else {
          handle_disconnect(node, event->connection, event->message.error());
        }
      }
      if (is_tick_due) run_tick(node);
    });
    transport_->request_wakeup(std::min(tick_time_, state.get_next_deadline()));
    transport_->expect_event(state.get_role() == Role::kStandby ? storage_.predict_completion() : DueEvent{});
    update_urgency(state.get_role() == Role::kSpare);
    if (loses_power) stop_transport([this] { disk_.lose_power(); });
    if (is_tick_due && state.can_exit())
      stop_transport([this] { logger_.exit_process(EXIT_SUCCESS, "stopped"); });
  }

 private:
  void log_event(Severity severity, std::string_view message) override {
    logger_.log_event(severity, message);
  }
  void record_committed_batch(uint64_t byte_count, uint64_t commit_count, Duration latency) override {
    metrics_.record_committed_batch(byte_count, commit_count, latency);
  }
  void record_stage(CommitStage stage, Duration latency) override { metrics_.record_stage(stage, latency); }

  /// No commit waits for the handler of a spare.
  void update_urgency(bool is_spare) {
    if (std::exchange(is_spare_, is_spare) == is_spare) return;
    set_urgency(select_loop_urgency(/*is_background=*/is_spare, config_.poll_duration));
  }

  std::unique_ptr<ArchiveService> create_archive_service(std::unique_ptr<ObjectStore> store) {
    if (!store) return nullptr;
    return std::make_unique<ArchiveService>(std::move(store), options_,
                                            std::bind_front(&StorageService::read_store, &storage_), driver_);
  }

  void handle_disconnect(Replica& node, ConnectionId connection, const Error& reason) {
    if (reason.code == ErrorCode::kPermissionDenied) logger_.log_rate_limited_warning(reason.message);
    if (connection == flush_failure_requester_) disk_.inject_fault({.fails_flush = true});
    node.handle_disconnect(connection);
  }

  Result<void> inject_fault(ConnectionId connection, LogId log_id, InjectFault fault) {
    if (!config_.allow_fault_injection) {
      return make_error(ErrorCode::kPermissionDenied, "node={} does not have allow_fault_injection=true",
                        options_.node);
    }
    if (log_id != LogId{} && log_id != options_.log_id) {
      return make_error(ErrorCode::kLogMismatch, "node={} does not have log_id={:016x}", options_.node,
                        log_id);
    }
    log_event(Severity::kWarning, "a client injected a disk fault");
    if (std::exchange(fault.fails_flush, false)) flush_failure_requester_ = connection;
    disk_.inject_fault(fault);
    return {};
  }

  [[noreturn]] void run_signal_loop(CertificateMonitor& certificates) {
    for (;;) {
      start_certificate_reload(certificates);
      const int signal_number = wait_for_signal(kCertificateReloadInterval);
      if (is_stop_signal(signal_number)) driver_.post_event(std::mem_fn(&Replica::handle_shutdown_request));
    }
  }

  /// Runs on the handler's thread, which then sends the heartbeats without another wake-up.
  void run_tick(Replica& node) {
    node.set_unix_time_offset(read_unix_time_offset());
    node.handle_tick();
    tick_time_ = Clock::now() + node.get_tick_delay();
  }

  /// Sends the queued confirmations and replies, and then calls `end_process`.
  void stop_transport(std::function<void()> end_process) {
    task_thread_.submit_task([this, end_process = std::move(end_process)] {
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
      metadata_.add_endpoint_problem(config_.etcd.endpoints.size(), state.problems);
      driver_.post_event([state](Replica& node) { node.handle_certificate_state(state); });
    });
  }

  const ClusterConfig& config_;
  const ReplicaOptions options_;
  Logger& logger_;
  const std::unique_ptr<Transport> transport_;
  NodeMetrics metrics_;
  DiskModel disk_;
  StorageService storage_;
  MetadataService metadata_;
  const std::unique_ptr<ArchiveService> archive_;
  NodeDriver driver_;
  std::unique_ptr<MetricsServer> metrics_server_;
  TimePoint tick_time_;
  bool is_spare_ = false;
  /// Flushes fail once this connection closes. An earlier failure could end the process before its reply.
  ConnectionId flush_failure_requester_ = 0;
  std::atomic<bool> is_reload_queued_ = false;
  PrestartedWorkerPool certificate_thread_{"rwal-certs"};
  PrestartedWorkerPool task_thread_{"rwal-task"};  ///< For blocking calls, which must not delay heartbeats.
};

}  // namespace

Result<void> run_node(const ClusterConfig& config, const NodeConfig& node) {
  if (!node.tls && !config.allow_insecure_network) {
    return make_error(ErrorCode::kInvalidArgument,
                      "nodes.{}.tls is required unless allow_insecure_network is set", node.name);
  }
  configure_process();
  // The cache, and the backlog of a failover. See journal/failover-gap.md.
  prefault_heap(3 * get_cache_bytes(config));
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
  return server->run(node, certificates);
}

}  // namespace rwal
