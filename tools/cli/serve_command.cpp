#include "cli/cluster_options.h"
#include "cli/command.h"
#include "server/server.h"

namespace rwal {
namespace {

class ServeCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n1");
    config_.declare_options(options);
    options.add_option("--node", node_, "Name of this node in the configuration")
        .set_value_name("NODE")
        .set_required();
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_.load_config());
    RWAL_ASSIGN_OR_RETURN(const NodeConfig node, find_node(config, node_));
    RWAL_RETURN_IF_ERROR(run_node(config, node, [this] { return config_.load_config(); }));
    return ExitStatus::kSuccess;
  }

 private:
  ConfigOptions config_;
  std::string node_;
};

const CommandRegistration kServeCommand("serve", "Run one node; SIGTERM hands its role over first",
                                        make_command<ServeCommand>);

}  // namespace
}  // namespace rwal
