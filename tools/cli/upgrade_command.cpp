#include "cli/admin_calls.h"
#include "cli/command.h"

namespace rwal {
namespace {

class UpgradeCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    connection_.declare_cluster_options(options);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    RWAL_ASSIGN_OR_RETURN(const auto upgrade, extract_response<FormatUpgraded>(admin.call_primary(
                                                  UpgradeFormat{}, connection_.get_timeout())));
    if (upgrade.version == upgrade.previous_version) {
      fmt::print("format_version is already {}\n", upgrade.version);
    } else {
      fmt::print("raised format_version from {} to {}\n", upgrade.previous_version, upgrade.version);
    }
    if (!upgrade.outdated_nodes.empty()) {
      fmt::print(stderr, "warning: node={} runs an earlier release than the others\n",
                 fmt::join(upgrade.outdated_nodes, ","));
    }
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_;
};

const CommandRegistration kUpgradeCommand(
    "upgrade", "Raise format_version to the highest that all nodes support; irreversible",
    make_command<UpgradeCommand>);

}  // namespace
}  // namespace rwal
