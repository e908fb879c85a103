#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/selected_archive.h"
#include "recovery/operations/catalog_log_host.h"
#include "recovery/operations/log_recovery.h"

namespace rwal {
namespace {

class RecoverCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n1");
    options.add_example("--config cluster.toml --log wallet-1 --node n4");
    config_options_.declare_log_options(options);
    options.add_option("--node", node_, "The node whose replica is kept. For the initial log, the local node")
        .set_value_name("NODE")
        .set_required();
    options
        .add_option("--accept-loss-after", request_.accepted_lsn,
                    "Confirms the last kept lsn. Without it, only prints what may be lost")
        .set_value_name("LSN");
    declare_assume_stopped(options, request_.assumed_stopped);
    options.add_flag("--keep-unverified", request_.keeps_unverified,
                     "Keep the node's last commits, which nothing shows to be confirmed or replaced");
    options.add_flag("--discard-unverified", request_.discards_unverified, "Discard those commits");
    options.add_flag("--abandon-archive", request_.abandons_archive,
                     "Recover without archive_url, and give up the archived history");
  }

  Result<ExitStatus> run() override {
    if (request_.keeps_unverified && request_.discards_unverified)
      return make_error(ErrorCode::kInvalidArgument, "--keep-unverified excludes --discard-unverified");
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config_for_any_log());
    const std::string log_name = config_options_.get_catalog_log_name(config);
    RWAL_ASSIGN_OR_RETURN(auto store, open_configured_archive(config));
    const SelectedArchive archive(std::move(store), log_name);
    if (!log_name.empty()) return recover_catalog_log(config, log_name, archive.get_store());
    RWAL_ASSIGN_OR_RETURN(const auto host, open_initial_log_host(config, node_));
    RWAL_ASSIGN_OR_RETURN(const ContinuedLog log, recover_stored_log(*host, archive.get_store(), request_));
    fmt::print(
        "log {:?} now has log_id={:016x} and continues at lsn={}; on the other nodes, move the files "
        "identity, "
        "snapshot-* and segment-* out of the data directory, and keep the rest; then start all nodes\n",
        config.log_name, log.log_id, log.next_lsn);
    return ExitStatus::kSuccess;
  }

 private:
  Result<ExitStatus> recover_catalog_log(const ClusterConfig& config, const std::string& log_name,
                                         ObjectStore* archive) const {
    RWAL_RETURN_IF_ERROR(validate_identifier(node_));
    RWAL_ASSIGN_OR_RETURN(const auto cluster, RunningCluster::connect(config, request_.assumed_stopped,
                                                                      /*creates_catalog=*/false));
    RWAL_ASSIGN_OR_RETURN(const auto host,
                          open_catalog_log_host(*cluster, log_name, node_, /*new_settings=*/{}));
    RWAL_RETURN_IF_ERROR(write_output(describe_stopped_replicas(*cluster, log_name)));
    RWAL_ASSIGN_OR_RETURN(const ContinuedLog log, recover_stored_log(*host, archive, request_));
    fmt::print("{}", describe_started_log(*cluster, log_name, log));
    return ExitStatus::kSuccess;
  }

  std::string node_;
  ConfigOptions config_options_;
  RecoveryRequest request_{.report_plan = write_output};
};

const CommandRegistration kRecoverCommand(
    "recover", "Continue from one node's data directory, at the risk of losing commits",
    make_command<RecoverCommand>);

}  // namespace
}  // namespace rwal
