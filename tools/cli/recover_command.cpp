#include "cli/cluster_options.h"
#include "cli/command.h"
#include "recovery/operations/log_recovery.h"

namespace rwal {
namespace {

class RecoverCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n1");
    config_options_.declare_log_options(options);
    options
        .add_option("--node", request_.node, "The local node, whose log is kept. All nodes must be stopped")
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
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config());
    RWAL_ASSIGN_OR_RETURN(const ContinuedLog log, recover_stored_log(config, request_));
    fmt::print(
        "log {:?} now has log_id={:016x} and continues at lsn={}; move the data directories of the other "
        "nodes away, then start all nodes\n",
        config.log_name, log.log_id, log.next_lsn);
    return ExitStatus::kSuccess;
  }

 private:
  ConfigOptions config_options_;
  RecoveryRequest request_{.report_plan = write_output};
};

const CommandRegistration kRecoverCommand(
    "recover", "Continue from one node's data directory, at the risk of losing commits",
    make_command<RecoverCommand>);

}  // namespace
}  // namespace rwal
