#include "platform/posix_file_system.h"
#include "recovery/forced_recovery.h"
#include "recovery/operations/log_host.h"
#include "recovery/operations/node_probe.h"
#include "recovery/restore_directory.h"

namespace rwal {
namespace {

class InitialLogHost final : public LogHost {
 public:
  InitialLogHost(const ClusterConfig& config, NodeConfig node, EtcdStore etcd)
      : config_(config), node_(std::move(node)), etcd_(std::move(etcd)) {}

  [[nodiscard]] const ClusterConfig& get_config() const override { return config_; }
  [[nodiscard]] const NodeConfig& get_node() const override { return node_; }
  EtcdStore& get_etcd() override { return etcd_; }
  StopPolicy create_stop_policy(std::vector<std::string> assumed_stopped) override {
    return create_initial_stop_policy(config_, node_.tls, std::move(assumed_stopped));
  }

  Result<const StoppedReplica*> open_replica(AccessMode mode) override {
    RWAL_ASSIGN_OR_RETURN(files_, open_data_directory(node_.data_directory, mode));
    return &replica_.emplace(*files_);
  }

  Result<void> check_recovered_size(const StoredLog& log, const LogState& state) override {
    return rwal::check_recovered_size(log, state, config_.log_budget);
  }

  Result<void> write_recovered_log(LogId log_id, const StoredLog& log, const LogState& state,
                                   const std::optional<Batch>& last_batch) override {
    recovered_identity_ = {log_id, log.identity.segment_bytes};
    RWAL_RETURN_IF_ERROR(rewrite_stored_log(
        *files_, {log_id, log.identity.segment_bytes, log.identity.log_id}, config_.log_budget, state));
    if (!last_batch) return {};
    return execute_offline_command(*files_, log_id, config_.log_budget, AppendBatch{*last_batch});
  }

  /// A restore replaces only the record of an unfinished restore on this node whose log has not run.
  Result<LogId> find_replaced_log(const EpochRecord& current, bool /*is_copy*/) override {
    if (current.log_id == LogId{} || (current.active && current.active->standbys.empty() &&
                                      find_restore_attempts(node_).contains(current.log_id)))
      return LogId{};
    return make_error(ErrorCode::kAlreadyExists,
                      "etcd already has log_name={} with log_id={:016x}; restore under a new log_name",
                      config_.log_name, current.log_id);
  }

  Result<void> open_empty_store() override {
    RWAL_ASSIGN_OR_RETURN(files_, open_data_directory(node_.data_directory));
    const auto attempts = list_restore_attempts(*files_);
    if (attempts) return {};
    return make_error(attempts.error().code, "cannot restore into data_directory={}: {}",
                      node_.data_directory.string(), attempts.error().message);
  }

  Result<void> write_restored_log(LogId log_id, const RestorePoint& point) override {
    return rwal::write_restored_log(*files_, log_id, config_.log_budget, point);
  }

  Result<void> commit_record(const MetadataReply& current, const EpochRecord& record) override {
    RWAL_RETURN_IF_ERROR(replace_record(etcd_, current.revision, record));
    return {};
  }

  Result<void> finish_store() override {
    return replica_ ? repair_identity(*files_, recovered_identity_) : remove_restore_attempts(*files_);
  }

  Result<void> discard_store() override {
    // A recovered directory may have the only copy of its commits.
    if (replica_) return {};
    RWAL_RETURN_IF_ERROR(remove_log_files(*files_));
    return remove_restore_attempts(*files_);
  }

 private:
  const ClusterConfig& config_;
  const NodeConfig node_;
  EtcdStore etcd_;
  std::unique_ptr<FileSystem> files_;
  std::optional<DirectoryReplica> replica_;  ///< Only for a recovery.
  StoreIdentity recovered_identity_;
};

}  // namespace

Result<std::unique_ptr<LogHost>> open_initial_log_host(const ClusterConfig& config, const std::string& node) {
  RWAL_ASSIGN_OR_RETURN(NodeConfig node_config, find_node(config, node));
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  return std::make_unique<InitialLogHost>(config, std::move(node_config), std::move(etcd));
}

std::set<LogId> find_restore_attempts(const NodeConfig& node) {
  const auto files = open_data_directory(node.data_directory, AccessMode::kReadOnly);
  return files ? list_restore_attempts(**files).value_or(std::set<LogId>{}) : std::set<LogId>{};
}

}  // namespace rwal
