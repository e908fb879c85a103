#include "cli/cluster_options.h"
#include "cli/command.h"
#include "recovery/operations/log_reinstatement.h"

namespace rwal {
namespace {

class ReinstateCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    config_options_.declare_log_options(options);
    options.add_option("--log-id", request_.log_id_text, "The archived log, if etcd has no record of it")
        .set_value_name("ID");
    declare_assume_stopped(options, request_.assumed_stopped);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config());
    RWAL_ASSIGN_OR_RETURN(const ReinstatedLog log, reinstate_log(config, request_));
    fmt::print("log {:?} with log_id={:016x} {} superseded\n", config.log_name, log.log_id,
               log.was_superseded ? "is no longer" : "was not");
    if (!log.has_record)
      fmt::print("etcd has no record of it: start its nodes, and run `rwal etcd rebuild`\n");
    return ExitStatus::kSuccess;
  }

 private:
  ConfigOptions config_options_;
  ReinstatementRequest request_;
};

const CommandRegistration kReinstateCommand("reinstate",
                                            "Let a log start again that a restore has superseded",
                                            make_command<ReinstateCommand>);

}  // namespace
}  // namespace rwal
