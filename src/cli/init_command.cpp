#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/log_setup.h"

namespace rwal {
namespace {

class InitCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    config_.declare_options(options);
    options.add_flag("--add-archive", adds_archive_,
                     "Create no log; set up archive_url for the existing one");
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_.load_config());
    if (adds_archive_) {
      RWAL_ASSIGN_OR_RETURN(const LogId log_id, add_archive(config));
      fmt::print("added the archive to log_id={:016x}; restart each node with this archive_url\n", log_id);
    } else {
      RWAL_ASSIGN_OR_RETURN(const LogId log_id, create_log(config));
      fmt::print("created log {:?} with log_id={:016x}\n", config.log_name, log_id);
    }
    return ExitStatus::kSuccess;
  }

 private:
  ConfigOptions config_;
  bool adds_archive_ = false;
};

const CommandRegistration kRegistration("init", "Create the log in etcd, once", make_command<InitCommand>);

}  // namespace
}  // namespace rwal
