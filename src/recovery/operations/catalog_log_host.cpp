#include "recovery/operations/catalog_log_host.h"

#include "archive/format/archive_lineage.h"
#include "archive/format/settings_mark.h"
#include "recovery/operations/volume_replica.h"

namespace rwal {
namespace {

class CatalogLogHost final : public LogHost {
 public:
  /// `log` is the new entry, apart from its `log_id`.
  CatalogLogHost(RunningCluster& cluster, const CatalogLog* previous, CatalogLog log, const std::string& node)
      : cluster_(cluster),
        previous_(previous),
        log_(std::move(log)),
        config_(cluster.create_log_config(log_)),
        node_(find_node(config_, node).value()),
        etcd_(cluster.open_record(config_.log_name)) {}

  [[nodiscard]] const ClusterConfig& get_config() const override { return config_; }
  [[nodiscard]] const NodeConfig& get_node() const override { return node_; }
  EtcdStore& get_etcd() override { return etcd_; }
  StopPolicy create_stop_policy(std::vector<std::string> assumed_stopped) override {
    return cluster_.create_stop_policy(std::move(assumed_stopped));
  }

  Result<const StoppedReplica*> open_replica(AccessMode /*mode*/) override {
    return &replica_.emplace(cluster_.get_admin(), node_.address, log_.log_name, previous_->log_id);
  }

  /// The node checks the size at the first write, but the old log is marked by then.
  Result<void> check_recovered_size(const StoredLog& /*log*/, const LogState& state) override {
    const uint64_t byte_count = state.end.offset - state.trimmed.offset;
    if (byte_count <= config_.log_budget + config_.log_budget / 20) return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "nothing was changed; the log needs byte_count={}, but has log_budget={}; raise it with "
        "`rwal log set`",
        byte_count, config_.log_budget);
  }

  /// The old store stays as it is, so that `rwal reinstate` can return to it.
  Result<void> write_recovered_log(LogId log_id, const StoredLog& /*log*/, const LogState& state,
                                   const std::optional<Batch>& last_batch) override {
    DraftWriter writer = open_draft(log_id, state.end.offset - state.trimmed.offset);
    // Other nodes derive their state from an untrimmed log and get no snapshot, so this node must do the
    // same.
    if (state.trimmed != LogPosition{}) {
      RWAL_ASSIGN_OR_RETURN(const LogState exact_state, set_last_time(state));
      RWAL_RETURN_IF_ERROR(writer.write_snapshot(exact_state));
    }
    LogPosition position = state.trimmed;
    RWAL_RETURN_IF_ERROR(replica_->scan_batches(position, state.end.batch_index,
                                                std::bind_front(&DraftWriter::write_batches, &writer)));
    if (position != state.end) {
      return make_error(ErrorCode::kLogMismatch,
                        "the replica has changed at batch_index={}; repeat this command",
                        position.batch_index);
    }
    return last_batch ? writer.write_batches({&*last_batch, 1}) : Result<void>();
  }

  Result<LogId> find_replaced_log(const EpochRecord& /*current*/, bool is_copy) override {
    if (previous_ == nullptr) return LogId{};
    if (!is_copy) return previous_->log_id;
    return make_error(ErrorCode::kAlreadyExists,
                      "the cluster has log_name={}, so it cannot get a copy of that name", log_.log_name);
  }

  Result<void> open_empty_store() override {
    if (cluster_.is_reachable(node_.name)) return {};
    return make_error(ErrorCode::kUnavailable, "node={} does not answer, so nothing was changed", node_.name);
  }

  Result<void> write_restored_log(LogId log_id, const RestorePoint& point) override {
    DraftWriter writer = open_draft(log_id, /*log_bytes=*/0);
    RWAL_RETURN_IF_ERROR(writer.write_snapshot(point.state));
    return point.partial_batch ? writer.write_batches({&*point.partial_batch, 1}) : Result<void>();
  }

  Result<void> commit_record(const MetadataReply& current, const EpochRecord& record) override {
    log_.log_id = record.log_id;
    return replace_catalog_log(cluster_, previous_, log_, current, record);
  }

  Result<void> finish_store() override {
    cluster_.notify_nodes(log_);
    return {};
  }

  /// The node deletes the draft when the other log starts.
  Result<void> discard_store() override { return {}; }

 private:
  DraftWriter open_draft(LogId log_id, uint64_t log_bytes) {
    return {cluster_.get_admin(), node_.address, {log_.log_name, log_id, config_.log_budget, log_bytes}};
  }

  /// A state that was rewound from a later snapshot has the time of that snapshot.
  [[nodiscard]] Result<LogState> set_last_time(LogState state) const {
    if (state.end == state.trimmed || state.time_runs.runs.empty()) return state;
    RWAL_ASSIGN_OR_RETURN(const Batch batch, replica_->read_batch(state.end.batch_index));
    state.time_runs.runs.back().last_unix_time = Duration(batch.get_header().unix_time_ns);
    return state;
  }

  RunningCluster& cluster_;
  const CatalogLog* previous_;
  CatalogLog log_;
  const ClusterConfig config_;
  const NodeConfig node_;
  EtcdStore etcd_;
  std::optional<VolumeReplica> replica_;
};

}  // namespace

Result<std::unique_ptr<LogHost>> open_catalog_log_host(RunningCluster& cluster, const std::string& log_name,
                                                       const std::string& node,
                                                       const std::optional<LogSettings>& new_settings) {
  RWAL_ASSIGN_OR_RETURN(const CatalogLog* previous, cluster.find_stopped_log(log_name));
  if (previous == nullptr && !new_settings)
    return make_error(ErrorCode::kNotFound, "the cluster has no log={:?}", log_name);
  CatalogLog log =
      previous != nullptr ? *previous : CatalogLog{.log_name = log_name, .settings = *new_settings};
  log.run_state = RunState::kRunning;
  RWAL_RETURN_IF_ERROR(cluster.place_log(log, node));
  const auto first = std::ranges::find_if(log.replicas, [&](const std::string& replica) {
    return node.empty() ? cluster.is_reachable(replica) : replica == node;
  });
  if (first == log.replicas.end())
    return make_error(ErrorCode::kUnavailable, "no node of log_name={} answers", log_name);
  return std::make_unique<CatalogLogHost>(cluster, previous, log, *first);
}

Result<LogSettings> load_restored_settings(const RunningCluster& cluster, uint64_t default_log_budget,
                                           ObjectStore& store, LogId log_id, std::string& warnings) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store, log_id, LineageScope::kOwnStore));
  for (const ArchivedLog& log : lineage) {
    const Result<std::optional<SettingsMark>> mark = read_settings_mark(store, log.log_id);
    // An operator can repeat the settings, but not the commits.
    if (is_damage(mark) || is_in_cold_storage(mark) || is_object_unreadable(mark)) break;
    RWAL_RETURN_IF_ERROR(mark);
    if (!*mark) continue;
    LogSettings settings = (*mark)->settings;
    if (!settings.primary_rack.empty() &&
        std::ranges::none_of(cluster.get_initial_catalog().nodes, [&](const auto& node) {
          return node.second.state == NodeState::kActive && node.second.rack == settings.primary_rack;
        })) {
      warnings += fmt::format("warning: no node is in primary_rack={}, so that setting is not restored\n",
                              std::exchange(settings.primary_rack, ""));
    }
    return settings;
  }
  warnings += "warning: the archive has no readable settings of the log, so it gets the defaults\n";
  return LogSettings{default_log_budget};
}

std::string describe_stopped_replicas(RunningCluster& cluster, const std::string& log_name) {
  const Catalog& catalog = cluster.get_initial_catalog();
  const CatalogLog& log = catalog.logs.at(log_name);
  std::string text;
  for (const std::string& node : log.replicas) {
    const Result<StoppedReplicaPart> store =
        cluster.is_reachable(node)
            ? VolumeReplica(cluster.get_admin(), catalog.nodes.at(node).address, log_name, log.log_id)
                  .describe_store()
            : make_error({ErrorCode::kUnavailable, "it does not answer"});
    text += store ? fmt::format("node={} has last_epoch={} last_batch_index={} last_lsn={} tail_damaged={}\n",
                                node, store->end.epoch, store->end.batch_index, store->end.lsn,
                                store->is_tail_damaged)
                  : fmt::format("node={} is unknown: {}\n", node, store.error().message);
  }
  return text;
}

std::string describe_started_log(const RunningCluster& cluster, const std::string& log_name,
                                 const ContinuedLog& log) {
  std::string text = fmt::format("log {:?} now has log_id={:016x}, starts, and continues at lsn={}\n",
                                 log_name, log.log_id, log.next_lsn);
  const std::map<std::string, CatalogLog>& logs = cluster.get_initial_catalog().logs;
  if (!logs.contains(log_name)) return text;
  return text + fmt::format(
                    "the old replicas keep their space until `rwal log delete {} --log-id {:016x} "
                    "--discard-commits`\n",
                    log_name, logs.at(log_name).log_id);
}

}  // namespace rwal
