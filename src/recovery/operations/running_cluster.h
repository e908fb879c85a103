#pragma once

#include "metadata/catalog_store.h"
#include "placement/replica_placer.h"
#include "recovery/operations/old_log.h"
#include "recovery/operations/replica_prober.h"

namespace rwal {

/// The nodes and the catalog of a cluster, for the commands that replace its catalog logs. Thread-safe.
class RunningCluster {
 public:
  /// Changes a catalog, and lists the records that change with it. May run several times. If it fails, it
  /// must leave both unchanged.
  using Change = std::function<Result<void>(Catalog&, std::vector<RecordReplacement>&)>;

  /// Waits at most `timeout` for a node. Fails if etcd's catalog is older than that of a node. Gives a
  /// cluster without a catalog its first one if `creates_catalog`. `config` must outlive the result.
  static Result<std::unique_ptr<RunningCluster>> connect(const ClusterConfig& config,
                                                         const std::vector<std::string>& assumed_stopped,
                                                         bool creates_catalog,
                                                         Duration timeout = std::chrono::seconds(10));
  RunningCluster(const ClusterConfig& config, const Cluster& cluster, EtcdStore etcd,
                 const std::vector<std::string>& assumed_stopped);

  AdminCluster& get_admin() { return admin_; }
  /// As of `connect`.
  [[nodiscard]] const Catalog& get_initial_catalog() const { return *initial_catalog_; }
  [[nodiscard]] bool is_reachable(const std::string& node) const {
    return initial_catalog_->nodes.contains(node) && !limits_.unreachable_nodes.contains(node);
  }
  /// Returns null if the catalog has no such log. Fails unless the log is stopped.
  [[nodiscard]] Result<const CatalogLog*> find_stopped_log(const std::string& log_name) const;

  /// Returns the configuration in which `log` is the only log, on the nodes of its replicas.
  [[nodiscard]] ClusterConfig create_log_config(const CatalogLog& log) const;
  [[nodiscard]] EtcdStore open_record(const std::string& record_name) const {
    return etcd_.open_log(record_name);
  }
  StopPolicy create_stop_policy(std::vector<std::string> assumed_stopped);

  /// Sets `log.replicas`. It keeps the reachable ones, and includes `node` unless that is empty.
  Result<void> place_log(CatalogLog& log, const std::string& node);
  /// Applies `change` atomically. Concurrent calls share a transaction, because each makes every node read
  /// and store the catalog.
  Result<void> change_catalog(const Change& change);
  /// Has the nodes of `log` read the catalog now.
  void notify_nodes(const CatalogLog& log);

 private:
  struct PendingChange {
    const Change& change;
    std::optional<Result<void>> result;
  };

  Result<void> load_catalog(bool creates_catalog);
  void apply_pending_changes();
  /// Sets the result of each change that fails by itself. Returns false if the attempt must be repeated.
  Result<bool> try_changes(const std::vector<PendingChange*>& changes);

  const ClusterConfig& config_;
  AdminCluster admin_;
  ReplicaProber prober_;
  const EtcdStore etcd_;
  std::shared_ptr<const Catalog> initial_catalog_;
  PlacementLimits limits_;
  SharedQuery<bool> transactions_;
  CatalogStore store_;  ///< Only for `transactions_`.
  std::mutex mutex_;    ///< Guards the members below it.
  std::vector<PendingChange*> pending_changes_;
  std::optional<ReplicaPlacer> placer_;
};

/// Replaces the stopped log `previous`, or no log if that is null, by `log` with `record`, and keeps the
/// former as a superseded log. Fails unless the catalog still has `previous`, and etcd `current` as its
/// record.
Result<void> replace_catalog_log(RunningCluster& cluster, const CatalogLog* previous, const CatalogLog& log,
                                 const MetadataReply& current, const std::optional<EpochRecord>& record);

}  // namespace rwal
