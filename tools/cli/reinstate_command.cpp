#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/selected_archive.h"
#include "recovery/operations/log_reinstatement.h"
#include "recovery/operations/log_setup.h"

namespace rwal {
namespace {

class ReinstateCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    config_options_.declare_log_options(options);
    options.add_option("--log-id", request_.log_id_text, "The superseded log, if etcd has another or none")
        .set_value_name("ID");
    declare_assume_stopped(options, request_.assumed_stopped);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config_for_any_log());
    const std::string log_name = config_options_.get_catalog_log_name(config);
    RWAL_ASSIGN_OR_RETURN(const ReinstatedLog log, log_name.empty() ? reinstate_log(config, request_)
                                                                    : reinstate_on_nodes(config, log_name));
    fmt::print("log {:?} with log_id={:016x} {} superseded\n", log_name.empty() ? config.log_name : log_name,
               log.log_id, log.was_superseded ? "is no longer" : "was not");
    if (!log.has_record)
      fmt::print("etcd has no record of it: start its nodes, and run `rwal etcd rebuild`\n");
    return ExitStatus::kSuccess;
  }

 private:
  [[nodiscard]] Result<ReinstatedLog> reinstate_on_nodes(const ClusterConfig& config,
                                                         const std::string& log_name) const {
    RWAL_ASSIGN_OR_RETURN(auto store, open_configured_archive(config));
    const SelectedArchive archive(std::move(store), log_name);
    RWAL_ASSIGN_OR_RETURN(const auto cluster, RunningCluster::connect(config, request_.assumed_stopped,
                                                                      /*creates_catalog=*/false));
    return reinstate_catalog_log(*cluster, log_name, archive.get_store(), request_);
  }

  ConfigOptions config_options_;
  ReinstatementRequest request_;
};

const CommandRegistration kReinstateCommand("reinstate",
                                            "Let a log start again that a restore has superseded",
                                            make_command<ReinstateCommand>);

}  // namespace
}  // namespace rwal
