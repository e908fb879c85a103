#include <algorithm>

#include "cli/admin_calls.h"
#include "cli/catalog_repair.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "recovery/operations/log_setup.h"
#include "recovery/operations/node_probe.h"
#include "recovery/operations/old_log.h"

namespace rwal {
namespace {

/// Probes the configured nodes, and then those that only other nodes know.
std::vector<NodeProbe> probe_all_nodes(const ClusterConfig& config) {
  std::set<std::string> names;
  std::vector<NodeAddress> targets;
  const auto add_target = [&](const NodeAddress& target) {
    if (names.insert(target.node).second) targets.push_back(target);
  };
  for (const NodeConfig& node : config.nodes) add_target({node.name, node.address});
  std::vector<NodeProbe> probes;
  while (!targets.empty()) {
    for (NodeProbe& probe :
         probe_nodes(std::exchange(targets, {}), config.client_tls, config.deny_list_file)) {
      if (probe.status) std::ranges::for_each(probe.status->nodes, add_target);
      probes.push_back(std::move(probe));
    }
  }
  return probes;
}

/// Fails if the node of `probe` has another address in its log's last epoch, and a process still serves it
/// there.
Result<void> check_not_a_copy(const ClusterConfig& config, const NodeProbe& probe) {
  RWAL_ASSIGN_OR_RETURN(Client client, Client::connect({.servers = {probe.target.address},
                                                        .tls = config.client_tls,
                                                        .deny_list_file = config.deny_list_file}));
  RWAL_ASSIGN_OR_RETURN(
      const auto history,
      extract_response<std::vector<EpochHistoryEntry>>(
          AdminClient(std::move(client)).call_node(probe.target.address, GetHistory{}, kDefaultTimeout)));
  if (history.empty() || !history.back().start.addresses.contains(probe.target.node)) return {};
  const NodeAddress recorded{probe.target.node, history.back().start.addresses.at(probe.target.node)};
  const auto has_recorded_address = [&](const Result<NodeStatus>& status) {
    return status && status->node == recorded.node && status->log_id == probe.status->log_id &&
           std::ranges::count(status->nodes, recorded) > 0;
  };
  if (has_recorded_address(probe.status) ||
      !has_recorded_address(probe_nodes({recorded}, config.client_tls, config.deny_list_file).front().status))
    return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "node={} at address={} may be a copy: it also runs at address={}; `rwal restore "
                    "--source` makes an independent copy",
                    recorded.node, probe.target.address, recorded.address);
}

class RebuildRecordCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    config_options_.declare_log_options(options);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config_for_any_log());
    RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
    if (const std::string log_name = config_options_.get_catalog_log_name(config); !log_name.empty()) {
      RWAL_RETURN_IF_ERROR(repair_catalog(config, etcd, log_name));
      return ExitStatus::kSuccess;
    }
    RWAL_ASSIGN_OR_RETURN(const MetadataReply current, read_record_if_present(etcd));
    const std::vector<NodeProbe> probes = probe_all_nodes(config);
    // The initial log's format_version does not tell: a node that waits for its record has not applied it.
    const bool may_have_catalog =
        !config_options_.has_log_name() && std::ranges::any_of(probes, [](const NodeProbe& probe) {
          return probe.status && probe.status->max_format_version >= kClusterFormatVersion;
        });
    // One log's trouble must not prevent the repair of the others.
    Result<ExitStatus> status = rebuild_initial_record(config, etcd, current, probes);
    const Result<void> repaired = may_have_catalog ? repair_catalog(config, etcd) : Result<void>();
    if (repaired) return status;
    if (!status) report_failure(status.error());
    return make_error(repaired.error());
  }

 private:
  static Result<ExitStatus> rebuild_initial_record(const ClusterConfig& config, EtcdStore& etcd,
                                                   const MetadataReply& current,
                                                   const std::vector<NodeProbe>& probes) {
    RWAL_ASSIGN_OR_RETURN(EpochRecord record, rebuild_epoch_record(current.record, probes));
    if (record == current.record) {
      fmt::print("the record of log {:?} is current; nothing was changed\n", config.log_name);
      return ExitStatus::kSuccess;
    }
    for (const NodeProbe& probe : probes) {
      if (probe.status) RWAL_RETURN_IF_ERROR(check_not_a_copy(config, probe));
    }
    RWAL_ASSIGN_OR_RETURN(const auto archive, open_configured_archive(config));
    // A node that waits for its record has not applied all its batches.
    const bool was_archived = std::ranges::any_of(probes, [](const NodeProbe& probe) {
      return probe.status && (probe.status->archived_lsn != Lsn{} || probe.status->role == Role::kStarting);
    });
    RWAL_RETURN_IF_ERROR(check_rebuilt_record(config, archive.get(), was_archived, record));
    RWAL_RETURN_IF_ERROR(replace_record(etcd, current.revision, record));
    fmt::print("rebuilt the record of log {:?} with log_id={:016x} and epoch={}\n", config.log_name,
               record.log_id, record.get_active_epoch());
    return ExitStatus::kSuccess;
  }

  ConfigOptions config_options_;
};

const CommandRegistration kEtcdCommand("etcd", "Repair the cluster's keys in etcd");
const CommandRegistration kEtcdRebuildCommand(
    "etcd rebuild", "Rebuild lost or stale records and the catalog from the running nodes, without loss",
    make_command<RebuildRecordCommand>);

}  // namespace
}  // namespace rwal
