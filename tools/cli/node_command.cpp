#include <algorithm>

#include "cli/admin_calls.h"
#include "cli/cluster_status.h"
#include "cli/command.h"
#include "metadata/etcd_store.h"
#include "recovery/operations/previous_address.h"

namespace rwal {
namespace {

/// `log_id` is that of the nodes that answered, or 0. With --servers, the configuration can name another log.
Result<void> update_etcd_record(
    const ConnectionOptions& connection, LogId log_id,
    const std::function<Result<void>(const ClusterConfig&, EpochRecord&)>& change_record) {
  if (connection.get_config_path().empty())
    return make_error(ErrorCode::kInvalidArgument, "--config is required");
  RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, load_config(connection.get_config_path()));
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  RWAL_ASSIGN_OR_RETURN(MetadataReply reply, etcd.read_record());
  while (!reply.is_swapped) {
    if (log_id != LogId{} && reply.record.log_id != log_id) {
      return make_error(ErrorCode::kLogMismatch, "etcd has log_id={:016x}, but the nodes have log_id={:016x}",
                        reply.record.log_id, log_id);
    }
    RWAL_RETURN_IF_ERROR(change_record(config, reply.record));
    RWAL_ASSIGN_OR_RETURN(reply, etcd.swap_record(reply.revision, reply.record));
  }
  return {};
}

class AddNodeCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n4 --address d.example:7400");
    connection_.declare_options(options);
    options.add_option("--node", record_.node, "Name of the node").set_value_name("NODE").set_required();
    options.add_option("--address", record_.address, "Address for clients and peers")
        .set_value_name("HOST:PORT")
        .set_required();
    declare_assume_stopped(options, assumed_stopped_);
  }

  Result<ExitStatus> run() override {
    RWAL_RETURN_IF_ERROR(validate_identifier(record_.node));
    RWAL_RETURN_IF_ERROR(validate_address(record_.address));
    const Result<NodeStatus> primary = append_node_record();
    if (!primary && primary.error().code != ErrorCode::kUnavailable &&
        primary.error().code != ErrorCode::kOutcomeUnknown)
      return make_error(primary.error());
    const Result<void> assigned = assign_address_in_etcd(primary);
    if (!primary && !assigned) {
      return report_failure(format_error(primary.error().code, "{}; etcd's record is unchanged: {}",
                                         primary.error().message, assigned.error().message));
    }
    if (!assigned && is_moving_member(*primary)) {
      return report_failure(format_error(ErrorCode::kUnavailable,
                                         "node={} is a member, so etcd must record its new address too: {}",
                                         record_.node, assigned.error().message));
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

  /// Returns the primary's status before the change.
  [[nodiscard]] Result<NodeStatus> append_node_record() const {
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    RWAL_RETURN_IF_ERROR(check_address_unused(admin.get_topology().nodes));
    RWAL_ASSIGN_OR_RETURN(NodeStatus status, admin.get_primary_status(connection_.get_timeout()));
    RWAL_RETURN_IF_ERROR(admin.call_primary(record_, connection_.get_timeout()));
    return status;
  }

  [[nodiscard]] tl::unexpected<Error> make_removed_node_error() const {
    return make_error(ErrorCode::kUnavailable, "node={} was removed, and only a primary can add it again",
                      record_.node);
  }

  [[nodiscard]] Result<void> assign_address_in_etcd(const Result<NodeStatus>& primary) const {
    NodeStatus status = primary.value_or(NodeStatus{});
    RWAL_ASSIGN_OR_RETURN(const ClientOptions options, connection_.get_client_options());
    if (!primary) {
      RWAL_ASSIGN_OR_RETURN(const ClusterStatus cluster,
                            query_cluster_status(options, connection_.get_timeout()));
      status = cluster.log;
      if (std::ranges::count(status.removed_nodes, record_.node) > 0) return make_removed_node_error();
    }
    return update_etcd_record(
        connection_, status.log_id, [&](const ClusterConfig& config, EpochRecord& record) -> Result<void> {
          AddressMap addresses = record.assigned_addresses;
          addresses.insert(record.member_addresses.begin(), record.member_addresses.end());
          RWAL_RETURN_IF_ERROR(check_address_unused(addresses));
          if (std::erase(record.removed_nodes, record_.node) > 0 && !primary)
            return make_removed_node_error();
          if (!primary && !addresses.contains(record_.node))
            RWAL_RETURN_IF_ERROR(find_node(config, record_.node));
          if (!primary) {
            RWAL_RETURN_IF_ERROR(check_previous_address(record, {record_.node, record_.address}, options.tls,
                                                        assumed_stopped_));
          }
          record.assigned_addresses[record_.node] = record_.address;
          return {};
        });
  }

  [[nodiscard]] bool is_moving_member(const NodeStatus& status) const {
    return status.active && status.active->find_member(record_.node) != nullptr &&
           std::ranges::count(status.nodes, NodeAddress{record_.node, record_.address}) == 0;
  }

  ConnectionOptions connection_;
  NodeRecord record_;
  std::vector<std::string> assumed_stopped_;
};

class RemoveNodeCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n4");
    connection_.declare_options(options);
    options.add_option("--node", record_.node, "Name of the node").set_value_name("NODE").set_required();
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    // The topology omits a node that only an old record names, but the primary can remove it.
    const Result<std::string> address = find_node_address(admin, record_.node);
    record_.address = address.value_or("");
    RWAL_ASSIGN_OR_RETURN(const auto status, admin.get_primary_status(connection_.get_timeout()));
    // etcd comes first: a later change would fail the compare-and-swap of the epoch change that replaces a
    // member.
    std::vector<std::string> removed_nodes = status.removed_nodes;
    removed_nodes.push_back(record_.node);
    set_removed_nodes_in_etcd(status.log_id, removed_nodes);
    const auto response = admin.call_primary(record_, connection_.get_timeout());
    if (!response && response.error().code != ErrorCode::kOutcomeUnknown)
      set_removed_nodes_in_etcd(status.log_id, status.removed_nodes);
    if (!response && !address && response.error().code == ErrorCode::kNotFound)
      return make_error(address.error());
    if (!response) return report_failure(response.error());
    fmt::print("removed node {}\n", record_.node);
    return ExitStatus::kSuccess;
  }

 private:
  void set_removed_nodes_in_etcd(LogId log_id, const std::vector<std::string>& nodes) const {
    const auto result =
        update_etcd_record(connection_, log_id, [&](const ClusterConfig&, EpochRecord& record) {
          record.removed_nodes = nodes;
          return Result<void>();
        });
    if (!result)
      fmt::print(stderr, "warning: cannot update removed_nodes in etcd: {}\n", result.error().message);
  }

  ConnectionOptions connection_;
  NodeRecord record_{.is_removed = true};
};

const CommandRegistration kNodeCommand("node", "Add or remove nodes");
const CommandRegistration kNodeAddCommand("node add", "Add a node as a spare, or change a node's address",
                                          make_command<AddNodeCommand>);
const CommandRegistration kNodeRemoveCommand("node remove", "Remove a node from the cluster",
                                             make_command<RemoveNodeCommand>);

}  // namespace
}  // namespace rwal
