#include "recovery/operations/running_cluster.h"

#include "storage/volume/space_manager.h"

namespace rwal {
namespace {

constexpr Duration kClusterChangeTimeout = std::chrono::seconds(30);

/// Omits the target of a move, which may have no data yet.
std::vector<std::string> list_established_replicas(const CatalogLog& log) {
  std::vector<std::string> replicas = log.replicas;
  if (log.move) std::erase(replicas, log.move->target);
  return replicas;
}

}  // namespace

RunningCluster::RunningCluster(const ClusterConfig& config, const Cluster& cluster, EtcdStore etcd,
                               const std::vector<std::string>& assumed_stopped)
    : config_(config),
      admin_(cluster),
      prober_(admin_, /*log_name=*/"", assumed_stopped),
      etcd_(std::move(etcd)),
      store_(etcd_, config.get_cluster_name()) {}

Result<std::unique_ptr<RunningCluster>> RunningCluster::connect(
    const ClusterConfig& config, const std::vector<std::string>& assumed_stopped, bool creates_catalog,
    Duration timeout) {
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  ClientOptions options{
      .tls = config.client_tls, .is_operator = true, .deny_list_file = config.deny_list_file};
  for (const NodeConfig& node : config.nodes) options.servers.push_back(node.address);
  const Result<Cluster> connection = Cluster::connect(options, timeout);
  if (!connection) {
    return make_error(connection.error().code, "a log of `rwal log create` is replaced on running nodes: {}",
                      connection.error().message);
  }
  auto cluster = std::make_unique<RunningCluster>(config, *connection, std::move(etcd), assumed_stopped);
  RWAL_RETURN_IF_ERROR(cluster->load_catalog(creates_catalog));
  return cluster;
}

Result<void> RunningCluster::load_catalog(bool creates_catalog) {
  // This request also checks the certificate.
  RWAL_ASSIGN_OR_RETURN(
      const auto summary,
      extract_response<NodeSummary>(admin_.call_any_node(
          GetNodeSummary{.requires_all_logs = true, .includes_catalog = true}, kClusterChangeTimeout)));
  if (summary.highest_generation == 0 && creates_catalog) {
    // A node checks the cluster's format before it creates the first catalog.
    const NodeConfig& node = config_.nodes.front();
    RWAL_RETURN_IF_ERROR(
        admin_.call_any_node(AddNode{node.name, node.rack, node.address}, kClusterChangeTimeout));
  }
  RWAL_RETURN_IF_ERROR(store_.refresh_catalog());
  RWAL_RETURN_IF_ERROR(store_.check_integrity());
  initial_catalog_ = store_.get_catalog();
  if (initial_catalog_->generation < summary.highest_generation) {
    return make_error(ErrorCode::kLogMismatch,
                      "etcd has catalog_generation={}, but the nodes have had catalog_generation={}; check "
                      "etcd.endpoints and cluster_name, or run `rwal etcd rebuild`",
                      initial_catalog_->generation, summary.highest_generation);
  }
  std::vector<NodeAddress> nodes;
  for (const auto& [name, node] : initial_catalog_->nodes) nodes.push_back({name, node.address});
  for (const NodeProbe& probe : prober_.probe_replicas({}, nodes)) {
    if (!probe.status) limits_.unreachable_nodes.insert(probe.target.node);
  }
  limits_.max_replicas_per_node = get_store_budget(summary.node_budget) / kMinStoreBytes;
  placer_.emplace(*initial_catalog_, limits_);
  return {};
}

Result<const CatalogLog*> RunningCluster::find_stopped_log(const std::string& log_name) const {
  const auto entry = initial_catalog_->logs.find(log_name);
  if (entry == initial_catalog_->logs.end()) return nullptr;
  if (entry->second.is_stopped()) return &entry->second;
  return make_error(
      ErrorCode::kAlreadyExists,
      "log_name={0} is running with log_id={1:016x}, so nothing was changed; to replace it, first "
      "run `rwal log stop {0}`",
      log_name, entry->second.log_id);
}

ClusterConfig RunningCluster::create_log_config(const CatalogLog& log) const {
  ClusterConfig config = config_;
  config.cluster_name = config_.get_cluster_name();
  config.log_name = format_record_name(config.cluster_name, log.log_name);
  config.log_budget = log.settings.log_budget;
  config.nodes.clear();
  for (const auto& [name, node] : initial_catalog_->nodes) {
    if (log.has_replica(name)) config.nodes.push_back({name, node.rack, node.address});
  }
  return config;
}

StopPolicy RunningCluster::create_stop_policy(std::vector<std::string> assumed_stopped) {
  // The option names nodes of a cluster, which need not be those of this log.
  return {std::bind_front(&ReplicaProber::probe_replicas, &prober_), std::move(assumed_stopped),
          /*validates_assumed_nodes=*/false};
}

Result<void> RunningCluster::place_log(CatalogLog& log, const std::string& node) {
  const std::map<std::string, CatalogNode>& nodes = initial_catalog_->nodes;
  if (!node.empty() && !nodes.contains(node))
    return make_error(ErrorCode::kInvalidArgument, "the cluster has no node={:?}", node);
  const std::lock_guard lock(mutex_);
  log.replicas = list_established_replicas(log);
  log.move.reset();
  if (log.replicas.empty()) {
    RWAL_ASSIGN_OR_RETURN(log.replicas, placer_->place_log(log.settings));
  }
  if (!node.empty() && !log.has_replica(node)) {
    *std::ranges::max_element(log.replicas, {}, [&](const std::string& other) {
      return std::pair(nodes.contains(other) && nodes.at(other).rack == nodes.at(node).rack,
                       !is_reachable(other));
    }) = node;
  }
  // The new log needs a standby before the controller would replace a lost node.
  for (std::string& replica : log.replicas) {
    if (replica == node || is_reachable(replica)) continue;
    if (const std::optional<std::string> target = placer_->select_target(log, replica)) replica = *target;
  }
  return {};
}

Result<void> RunningCluster::change_catalog(const Change& change) {
  PendingChange pending{change};
  {
    const std::lock_guard lock(mutex_);
    pending_changes_.push_back(&pending);
  }
  transactions_.run_query([this] {
    apply_pending_changes();
    return true;
  });
  return pending.result.value();
}

void RunningCluster::apply_pending_changes() {
  std::unique_lock lock(mutex_);
  const std::vector<PendingChange*> changes = std::exchange(pending_changes_, {});
  lock.unlock();
  const TimePoint deadline = TimePoint::clock::now() + kClusterChangeTimeout;
  Result<bool> is_applied = changes.empty();
  while (is_applied && !*is_applied) {
    is_applied =
        TimePoint::clock::now() < deadline
            ? try_changes(changes)
            : make_error({ErrorCode::kUnavailable, "the catalog keeps changing; repeat this command"});
  }
  for (PendingChange* pending : changes) {
    if (!pending->result) pending->result = is_applied ? Result<void>() : make_error(is_applied.error());
  }
}

Result<bool> RunningCluster::try_changes(const std::vector<PendingChange*>& changes) {
  RWAL_RETURN_IF_ERROR(store_.refresh_catalog());
  const std::shared_ptr<const Catalog> current = store_.get_catalog();
  if (current->generation < initial_catalog_->generation)
    return make_error(ErrorCode::kLogMismatch, "etcd has lost changes; run `rwal etcd rebuild`");
  Catalog target = *current;
  std::vector<RecordReplacement> records;
  std::vector<PendingChange*> record_owners;
  for (PendingChange* pending : changes) {
    if (pending->result) continue;
    if (const Result<void> result = pending->change(target, records); !result) pending->result = result;
    record_owners.resize(records.size(), pending);
  }
  if (target == *current) return true;
  std::vector<std::string> record_names;
  std::ranges::transform(records, std::back_inserter(record_names), &RecordReplacement::record_name);
  const RecordResults replies = records.empty() ? RecordResults{} : store_.read_records(record_names);
  for (size_t index = 0; index < records.size(); ++index) {
    const Result<MetadataReply>& reply = replies[index];
    const bool is_read = reply || reply.error().code == ErrorCode::kNotFound;
    if (!records[index].expected_revision ||
        (is_read && (reply ? reply->revision : 0) == records[index].expected_revision))
      continue;
    record_owners[index]->result =
        is_read ? make_error(ErrorCode::kAlreadyExists,
                             "a node or another command has changed the record {}; repeat this command",
                             record_names[index])
                : make_error(reply.error());
    return false;
  }
  RWAL_RETURN_IF_ERROR(store_.swap_catalog(target, records));
  return store_.get_catalog()->logs == target.logs;
}

void RunningCluster::notify_nodes(const CatalogLog& log) {
  std::vector<NodeAddress> nodes;
  for (const std::string& node : log.replicas) {
    if (is_reachable(node)) nodes.push_back({node, initial_catalog_->nodes.at(node).address});
  }
  prober_.probe_replicas(log.log_id, nodes);
}

Result<void> replace_catalog_log(RunningCluster& cluster, const CatalogLog* previous, const CatalogLog& log,
                                 const MetadataReply& current, const std::optional<EpochRecord>& record) {
  return cluster.change_catalog([&](Catalog& catalog,
                                    std::vector<RecordReplacement>& records) -> Result<void> {
    // A swap can succeed although etcd reports a failed comparison, if the transport has repeated it.
    if (catalog.find_log(log.log_name, log.log_id) != nullptr) return {};
    const auto entry = catalog.logs.find(log.log_name);
    const bool is_new = entry == catalog.logs.end();
    const CatalogLog stored = is_new ? CatalogLog{} : entry->second;
    if (is_new != (previous == nullptr) ||
        (!is_new && (stored.log_id != previous->log_id || !stored.is_stopped())) ||
        catalog.tombstones.contains(log.log_id)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "another command has created, started or deleted log_name={} since this one started",
                        log.log_name);
    }
    records.push_back({format_record_name(catalog.cluster_name, log.log_name), record, current.revision});
    CatalogLog& next = catalog.logs[log.log_name] = log;
    if (is_new) return {};
    next.settings = stored.settings;
    next.settings_version = stored.settings_version;
    next.superseded_logs = stored.superseded_logs;
    std::erase_if(next.superseded_logs,
                  [&](const SupersededLog& other) { return other.log_id == log.log_id; });
    next.superseded_logs.push_back({stored.log_id, list_established_replicas(stored)});
    if (current.record.log_id == stored.log_id)
      records.push_back({format_superseded_record_name(catalog.cluster_name, stored.log_id), current.record});
    return {};
  });
}

}  // namespace rwal
