#include "cli/cluster_options.h"
#include "cli/command.h"
#include "recovery/operations/log_setup.h"

namespace rwal {
namespace {

class InitCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    config_.declare_options(options);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_.load_config());
    RWAL_ASSIGN_OR_RETURN(const LogId log_id, create_log(config));
    fmt::print("created log {:?} with log_id={:016x}\n", config.log_name, log_id);
    return ExitStatus::kSuccess;
  }

 private:
  ConfigOptions config_;
};

const CommandRegistration kInitCommand("init", "Create the log in etcd, once", make_command<InitCommand>);

}  // namespace
}  // namespace rwal
