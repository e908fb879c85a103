#include <algorithm>

#include "cli/admin_calls.h"
#include "cli/cluster_status.h"
#include "cli/cluster_survey.h"
#include "cli/command.h"
#include "cli/record_update.h"
#include "recovery/operations/previous_address.h"

namespace rwal {
namespace {

/// A member must be able to move in any case, because no primary may be able to start without it.
bool is_removed_spare(const EpochRecord& record, const std::string& node) {
  return std::ranges::count(record.removed_nodes, node) > 0 && !record.member_addresses.contains(node);
}

/// Only a cluster of format 4 can have a catalog.
Result<void> change_catalog_node(const ConnectionOptions& connection, const RequestBody& request) {
  RWAL_ASSIGN_OR_RETURN(Cluster cluster, connect_operator_cluster(connection));
  RWAL_RETURN_IF_ERROR(AdminCluster(std::move(cluster))
                           .call_any_node(request, std::max(connection.get_timeout(), kDefaultTimeout)));
  return {};
}

class AddNodeCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n4 --rack a --address d.example:7400");
    connection_.declare_cluster_options(options);
    options.add_option("--node", record_.node, "Name of the node").set_value_name("NODE").set_required();
    options.add_option("--address", record_.address, "Address for clients and peers")
        .set_value_name("HOST:PORT")
        .set_required();
    options.add_option("--rack", rack_, "Its rack; required for a new node of a cluster with several logs")
        .set_value_name("RACK");
    declare_assume_stopped(options, assumed_stopped_);
  }

  Result<ExitStatus> run() override {
    RWAL_RETURN_IF_ERROR(validate_identifier(record_.node));
    RWAL_RETURN_IF_ERROR(validate_address(record_.address));
    Result<AdminClient> admin = connect_admin_client(connection_);
    Result<NodeStatus> primary = query_primary(admin);
    if (primary && changes_known_node(*primary)) {
      if (const auto checked = assign_address_in_etcd(primary, /*is_dry_run=*/true); !checked)
        return report_failure(describe_etcd_failure(ErrorCode::kUnavailable, checked.error()));
    }
    const AddNode addition{record_.node, rack_, record_.address};
    if (primary && primary->format_version >= kClusterFormatVersion)
      RWAL_RETURN_IF_ERROR(change_catalog_node(connection_, addition));
    const bool has_asked_catalog = primary.has_value();
    if (primary) {
      if (const auto response = admin->call_primary(record_, connection_.get_timeout()); !response)
        primary = make_error(response.error());
    }
    if (!primary && primary.error().code != ErrorCode::kUnavailable &&
        primary.error().code != ErrorCode::kOutcomeUnknown)
      return make_error(primary.error());
    const Result<void> assigned = assign_address_in_etcd(primary, /*is_dry_run=*/false);
    if (!primary && !assigned) {
      return report_failure(format_error(primary.error().code, "{}; etcd's record is unchanged: {}",
                                         primary.error().message, assigned.error().message));
    }
    // The repetition of a command whose outcome was unknown finds the new address in the log.
    if (!assigned && (changes_known_node(*primary) ||
                      (is_listed(*primary) && assigned.error().code == ErrorCode::kUnavailable)))
      return report_failure(describe_etcd_failure(ErrorCode::kOutcomeUnknown, assigned.error()));
    // Without a primary, the checks above must first show that the node has left its previous address.
    if (admin && !has_asked_catalog) {
      if (const auto changed = change_catalog_node(connection_, addition);
          !changed && changed.error().code != ErrorCode::kUnsupportedVersion)
        fmt::print(stderr, "warning: if the cluster has several logs, repeat this command: {}\n",
                   changed.error().message);
    }
    fmt::print("{} node {} at {}\n", primary ? "added" : "no primary answered; etcd now records",
               record_.node, record_.address);
    return ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] Result<void> check_address_unused(const auto& nodes) const {
    for (const auto& [node, address] : nodes) {
      if (address == record_.address && node != record_.node)
        return make_error(ErrorCode::kAlreadyExists, "--address {} belongs to node {}", address, node);
    }
    return {};
  }

  [[nodiscard]] Result<NodeStatus> query_primary(Result<AdminClient>& admin) const {
    RWAL_RETURN_IF_ERROR(admin);
    RWAL_RETURN_IF_ERROR(check_address_unused(admin->get_topology().nodes));
    return admin->get_primary_status(connection_.get_timeout());
  }

  [[nodiscard]] Error describe_etcd_failure(ErrorCode code, const Error& cause) const {
    return format_error(code, "node={} is not new, so etcd must record its address too: {}", record_.node,
                        cause.message);
  }

  [[nodiscard]] tl::unexpected<Error> make_removed_node_error() const {
    return make_error(ErrorCode::kUnavailable, "node={} was removed, and only a primary can add it again",
                      record_.node);
  }

  [[nodiscard]] Result<void> assign_address_in_etcd(const Result<NodeStatus>& primary,
                                                    bool is_dry_run) const {
    NodeStatus status = primary.value_or(NodeStatus{});
    RWAL_ASSIGN_OR_RETURN(const ClientOptions options, connection_.get_client_options());
    if (!primary) {
      RWAL_ASSIGN_OR_RETURN(const ClusterStatus cluster,
                            query_cluster_status(options, connection_.get_timeout()));
      status = cluster.log;
      if (std::ranges::count(status.removed_nodes, record_.node) > 0) return make_removed_node_error();
    }
    EpochRecord previous;
    Result<void> result = update_etcd_record(
        connection_, status.log_id, [&](const ClusterConfig& config, EpochRecord& stored) -> Result<void> {
          EpochRecord record = previous = stored;
          // The address of a node that has left the cluster is free.
          std::erase_if(record.assigned_addresses, [&](const auto& entry) {
            return entry.second == record_.address &&
                   (primary ? std::ranges::count(status.nodes, entry.first, &NodeAddress::node) == 0
                            : is_removed_spare(record, entry.first));
          });
          AddressMap addresses = record.assigned_addresses;
          addresses.insert(record.member_addresses.begin(), record.member_addresses.end());
          RWAL_RETURN_IF_ERROR(check_address_unused(addresses));
          if (!primary) RWAL_RETURN_IF_ERROR(check_offline_change(config, record, options));
          std::erase(record.removed_nodes, record_.node);
          record.assigned_addresses[record_.node] = record_.address;
          if (!is_dry_run) stored = std::move(record);
          return {};
        });
    if (!result || primary) return result;
    result = check_previous_member_stopped(previous, {record_.node, record_.address}, options.tls);
    if (!result) RWAL_RETURN_IF_ERROR(revert_assignment(previous));
    return result;
  }

  [[nodiscard]] Result<void> revert_assignment(EpochRecord previous) const {
    const auto entry = previous.assigned_addresses.extract(record_.node);
    return update_etcd_record(connection_, previous.log_id, [&](const ClusterConfig&, EpochRecord& record) {
      record.assigned_addresses.erase(record_.node);
      if (entry) record.assigned_addresses[record_.node] = entry.mapped();
      return Result<void>();
    });
  }

  [[nodiscard]] Result<void> check_offline_change(const ClusterConfig& config, const EpochRecord& record,
                                                  const ClientOptions& options) const {
    if (is_removed_spare(record, record_.node)) return make_removed_node_error();
    if (!record.assigned_addresses.contains(record_.node) && !record.member_addresses.contains(record_.node))
      RWAL_RETURN_IF_ERROR(find_node(config, record_.node));
    return check_previous_address_responds(record, {record_.node, record_.address}, options.tls,
                                           options.deny_list_file, assumed_stopped_);
  }

  [[nodiscard]] bool is_listed(const NodeStatus& status) const {
    return std::ranges::count(status.nodes, record_.node, &NodeAddress::node) > 0 ||
           (status.active && status.active->find_member(record_.node) != nullptr);
  }

  /// Returns true for a move or a readmission. etcd may have the previous address, or the removal.
  [[nodiscard]] bool changes_known_node(const NodeStatus& status) const {
    return std::ranges::count(status.removed_nodes, record_.node) > 0 ||
           (is_listed(status) &&
            std::ranges::count(status.nodes, NodeAddress{record_.node, record_.address}) == 0);
  }

  ConnectionOptions connection_;
  NodeRecord record_;
  std::string rack_;
  std::vector<std::string> assumed_stopped_;
};

class RemoveNodeCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n4");
    connection_.declare_cluster_options(options);
    options.add_option("--node", record_.node, "Name of the node").set_value_name("NODE").set_required();
    options.add_flag("--abandon-superseded", abandons_superseded_,
                     "Proceed although the node has replicas of replaced logs");
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    // The topology omits a node that only an old record names, but the primary can remove it.
    const Result<std::string> address = find_node_address(admin, record_.node);
    record_.address = address.value_or("");
    RWAL_ASSIGN_OR_RETURN(const auto status, admin.get_primary_status(connection_.get_timeout()));
    if (status.format_version >= kClusterFormatVersion)
      RWAL_RETURN_IF_ERROR(change_catalog_node(connection_, RemoveNode{record_.node, abandons_superseded_}));
    // etcd comes first: a later change would fail the compare-and-swap of the epoch change that replaces a
    // member.
    std::vector<std::string> removed_nodes = status.removed_nodes;
    removed_nodes.push_back(record_.node);
    if (const auto recorded = set_removed_nodes_in_etcd(status.log_id, removed_nodes); !recorded) {
      return make_error(recorded.error().code, "etcd must record the removal of node={}: {}", record_.node,
                        recorded.error().message);
    }
    const auto response = admin.call_primary(record_, connection_.get_timeout());
    if (!response && response.error().code != ErrorCode::kOutcomeUnknown) {
      if (const auto reverted = set_removed_nodes_in_etcd(status.log_id, status.removed_nodes); !reverted)
        fmt::print(stderr, "warning: cannot update removed_nodes in etcd: {}\n", reverted.error().message);
    }
    if (!response && !address && response.error().code == ErrorCode::kNotFound)
      return make_error(address.error());
    if (!response) return report_failure(response.error());
    fmt::print("removed node {}\n", record_.node);
    return ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] Result<void> set_removed_nodes_in_etcd(LogId log_id,
                                                       const std::vector<std::string>& nodes) const {
    return update_etcd_record(connection_, log_id, [&](const ClusterConfig&, EpochRecord& record) {
      record.removed_nodes = nodes;
      return Result<void>();
    });
  }

  ConnectionOptions connection_;
  NodeRecord record_{.is_removed = true};
  bool abandons_superseded_ = false;
};

const CommandRegistration kNodeCommand("node", "Add, drain or remove nodes");
const CommandRegistration kNodeAddCommand("node add", "Add a node, or change a node's address",
                                          make_command<AddNodeCommand>);
const CommandRegistration kNodeRemoveCommand("node remove", "Remove a node from the cluster",
                                             make_command<RemoveNodeCommand>);

}  // namespace
}  // namespace rwal
