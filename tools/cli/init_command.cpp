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
    RWAL_ASSIGN_OR_RETURN(const EpochRecord record, create_log(config));
    fmt::print("created log {:?} with log_id={:016x}\n", config.log_name, record.log_id);
    for (const RelatedBranch& branch : record.related_branches) {
      fmt::print(
          "it replaces log_id={:016x}, so a stored lsn needs its log_id: pass --log-id or set RWAL_LOG_ID\n",
          branch.log_id);
    }
    return ExitStatus::kSuccess;
  }

 private:
  ConfigOptions config_;
};

const CommandRegistration kInitCommand("init", "Create the log in etcd, once", make_command<InitCommand>);

}  // namespace
}  // namespace rwal
