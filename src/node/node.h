#pragma once

#include "node/archive_scrubber.h"
#include "node/cluster_service.h"
#include "node/health_monitor.h"
#include "node/hello_router.h"
#include "node/message_inbox.h"
#include "node/replica_remover.h"
#include "replica/log/memory_budget.h"

namespace rwal {

/// The replicas of one process and all that they share, as a deterministic state machine: no I/O, no clock,
/// no threads. Not thread-safe.
///
/// The owner delivers events in *rounds*: `begin_events`, any number of `handle_` calls, `finish_events`.
/// It first recovers the initial log into `get_recovery_handler()`, and reports that in a round, with
/// `handle_store_opened`.
class Node {
 public:
  /// `options` are those of the initial log. The options of catalog logs derive from them.
  Node(ReplicaOptions options, NodeEnvironment environment, ClusterOptions cluster_options = {});
  ~Node();

  RecoveryHandler& get_recovery_handler() { return initial_replica_.get_recovery_handler(); }

  /// `now` never decreases.
  void begin_events(TimePoint now) { now_ = now; }
  /// Runs the due timers, finishes the group of each replica that had an event, and dispatches their I/O.
  void finish_events();

  /// Returns the replica, ready for its `handle_` calls in this round. Null unless it exists and has started.
  Replica* wake_replica(ReplicaId id);
  /// Receives the results of a store for which `wake_replica` returns null.
  StoppedStoreService& get_stopped_stores() { return stopped_stores_; }
  /// Receives the results of `RecordStorePort`.
  MetadataBatcher& get_metadata_batcher() { return metadata_; }
  /// Gives a started replica a tick with its control path in this round, even if it is idle.
  void request_tick(ReplicaId id) {
    replicas_.request_tick(*replicas_.find_replica(id)).handle_health_change();
  }
  /// Speeds up the results of a flush for at most `kPreloadedEventCount` replicas.
  void preload_flush_results(std::span<const ReplicaId> ids) { replicas_.preload_flush_results(ids); }
  /// See `Replica::handle_durable_progress`. Returns false unless the replica exists and has started.
  bool handle_durable_progress(ReplicaId id, uint64_t command_count, const DurableProgress& progress,
                               Duration flush_duration);
  /// A message of the commit path may be handled later in the round.
  void handle_message(ConnectionId connection, Message&& message);
  void handle_disconnect(ConnectionId connection);
  /// Starts the replica. The store of the initial log must not fail.
  void handle_store_opened(ReplicaId id, const Result<OpenedStore>& store);
  /// Creates the replicas that `catalog` places on this node. A missing entry stops nothing.
  void handle_catalog(const std::shared_ptr<const Catalog>& catalog) {
    apply_catalog(catalog, list_changed_logs(*catalog_, *catalog));
  }
  /// See `CatalogTracker::handle_etcd_generation`.
  void handle_etcd_generation(uint64_t generation) { catalog_tracker_.handle_etcd_generation(generation); }
  void handle_catalog_result(const CatalogResult& result) { catalog_tracker_.handle_result(result); }
  void handle_certificate_state(CertificateState state);
  /// Starts to hand over the roles of all replicas. The process may exit once `can_exit` is true.
  void handle_shutdown_request();
  /// Calls `callback` in this round or a later one, with all started replicas.
  void request_summary(ReplicaSummarizer::Callback callback) {
    summarizer_.request_summary([](const HostedReplica&) { return true; }, std::move(callback));
  }

  /// The owner should run a round, possibly empty, by this time.
  [[nodiscard]] TimePoint get_next_deadline() const;
  /// Returns true if a replica or a service has admitted `connection` as a client.
  [[nodiscard]] bool is_client(ConnectionId connection) const;
  [[nodiscard]] bool can_exit() const;
  /// Returns true if the replica will get a tick although it has no timer.
  [[nodiscard]] bool is_tick_queued(ReplicaId id) const { return health_monitor_.is_tick_queued(id); }
  [[nodiscard]] const ReplicaTable& get_replica_table() const { return replicas_; }
  [[nodiscard]] const Replica& get_initial_replica() const { return initial_replica_.get_replica(); }

 private:
  void handle_hello(ConnectionId connection, Message&& message);
  void apply_catalog(std::shared_ptr<const Catalog> catalog, std::span<const std::string> changed_logs);

  MemoryBudget memory_;
  const ReplicaOptions options_;
  const NodeEnvironment environment_;
  const ClusterOptions cluster_options_;
  TimePoint now_;
  std::shared_ptr<const Catalog> catalog_ = std::make_shared<Catalog>();
  CertificateState certificates_;
  ConnectionTable connections_{environment_.network};
  MessageInbox inbox_{connections_, std::bind_front(&Node::handle_hello, this)};
  MetadataBatcher metadata_{now_, environment_.records, [this](ReplicaId id) {
                              placement_.handle_record_result(id);
                              return wake_replica(id);
                            }};
  NodeHealth health_{options_, now_};
  ReplicaTable replicas_{now_, connections_, environment_, health_};
  const NodeContext context_{options_,  now_,      environment_, connections_,
                             metadata_, replicas_, catalog_,     certificates_};
  ReplicaLauncher launcher_{context_, cluster_options_};
  CatalogTracker catalog_tracker_{context_, std::bind_front(&Node::apply_catalog, this)};
  ReplicaSummarizer summarizer_{context_, cluster_options_};
  PlacementService placement_{context_, cluster_options_, catalog_tracker_, launcher_};
  ReplicaRemover remover_{context_, catalog_tracker_, launcher_};
  StoppedStoreService stopped_stores_{context_, catalog_tracker_, launcher_};
  ClusterService cluster_service_{context_,    cluster_options_, catalog_tracker_,
                                  summarizer_, placement_,       stopped_stores_};
  HealthMonitor health_monitor_{context_, catalog_tracker_};
  ArchiveScrubber archive_scrubber_{context_};
  /// Each service is a member above this line, and an element here.
  const std::vector<NodeService*> services_{&health_monitor_, &cluster_service_, &placement_,
                                            &remover_,        &stopped_stores_,  &archive_scrubber_};
  HelloRouter hello_router_{context_, catalog_tracker_, launcher_, services_};
  HostedReplica& initial_replica_;
};

}  // namespace rwal
