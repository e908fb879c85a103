#include "cli/admin_calls.h"
#include "cli/command.h"
#include "cli/list_command.h"
#include "cli/listing.h"
#include "cli/record_update.h"

namespace rwal {
namespace {

class ListNodesCommand : public ListCommand {
 public:
  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    RWAL_ASSIGN_OR_RETURN(const auto status, admin.get_primary_status(connection_.get_timeout()));
    auto rows = nlohmann::ordered_json::array();
    for (const NodeAddress& node : status.nodes) {
      if (std::ranges::count(status.removed_nodes, node.node) == 0)
        rows.push_back({{"node", node.node}, {"address", node.address}, {"removed", false}});
    }
    for (const std::string& node : status.removed_nodes)
      rows.push_back({{"node", node}, {"address", nullptr}, {"removed", true}});
    fmt::print("{}", format_listing(rows, prints_json_, ""));
    return ExitStatus::kSuccess;
  }
};

class PurgeNodeCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n4");
    connection_.declare_cluster_options(options);
    options.add_option("--node", record_.node, "Name of the removed node")
        .set_value_name("NODE")
        .set_required();
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    const auto response = admin.call_primary(record_, connection_.get_timeout());
    if (!response) return report_failure(response.error());
    // A remaining entry only keeps a later spare of this name from `rwal node add` without a primary.
    const auto erased = update_etcd_record(connection_, admin.get_topology().log_id,
                                           [&](const ClusterConfig&, EpochRecord& record) {
                                             std::erase(record.removed_nodes, record_.node);
                                             record.assigned_addresses.erase(record_.node);
                                             return Result<void>();
                                           });
    if (!erased)
      fmt::print(stderr, "warning: cannot update removed_nodes in etcd: {}\n", erased.error().message);
    fmt::print("purged node {:?}\n", record_.node);
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_;
  NodePurgeRecord record_;
};

const CommandRegistration kNodeListCommand("node list", "List the current and the removed nodes",
                                           make_command<ListNodesCommand>);
const CommandRegistration kNodePurgeCommand(
    "node purge", "Delete the record of a removed node; with TLS, the deny list must name it",
    make_command<PurgeNodeCommand>);

}  // namespace
}  // namespace rwal
