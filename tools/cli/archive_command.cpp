#include "cli/admin_calls.h"
#include "cli/command.h"
#include "recovery/operations/log_setup.h"

namespace rwal {
namespace {

class ArchiveInitCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    config_options_.declare_log_options(options);
    options.add_flag("--abandon-archive", abandons_archive_,
                     "Give up the archived history from before a recovery or a restore");
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, config_options_.load_config());
    RWAL_ASSIGN_OR_RETURN(const LogId log_id, add_archive(config, abandons_archive_));
    fmt::print("added the archive to log_id={:016x}; restart each node with this archive_url\n", log_id);
    return ExitStatus::kSuccess;
  }

 private:
  ConfigOptions config_options_;
  bool abandons_archive_ = false;
};

class ArchiveOverrideCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --reason 'archive outage'");
    connection_options_.declare_options(options);
    options.add_option("--reason", reason_, "Starts the override. The text is recorded in the log");
    options.add_flag("--end", ends_override_, "Ends the override: only archived commits are discarded again");
  }

  Result<ExitStatus> run() override {
    if (ends_override_ != reason_.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "exactly one of --reason and --end is required");
    }
    RWAL_ASSIGN_OR_RETURN(AdminClient client, connect_admin_client(connection_options_));
    const ArchiveOverrideRecord record{.is_enabled = !ends_override_, .reason = reason_};
    RWAL_RETURN_IF_ERROR(client.call_primary(record, connection_options_.get_timeout()));
    RWAL_RETURN_IF_ERROR(write_output(
        record.is_enabled
            ? "override started: commits that every consumer has passed may be discarded unarchived\n"
            : "override ended: only archived commits are discarded\n"));
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_options_;
  std::string reason_;
  bool ends_override_ = false;
};

const CommandRegistration kArchiveCommand("archive", "Set up or override the archive");
const CommandRegistration kArchiveInitCommand("archive init",
                                              "Make archive_url the archive of an existing log",
                                              make_command<ArchiveInitCommand>);
const CommandRegistration kArchiveOverrideCommand("archive override",
                                                  "Let checkpoints release commits that are not archived",
                                                  make_command<ArchiveOverrideCommand>);

}  // namespace
}  // namespace rwal
