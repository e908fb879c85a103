#include "archive/audit/archive_branches.h"
#include "cli/live_archive_command.h"

namespace rwal {
namespace {

class ArchiveDigestCommand : public LiveArchiveCommand {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    options.add_example("--archive file:///mnt/archive");
    LiveArchiveCommand::declare_options(options);
    options
        .add_option("--log-id", log_id_text_,
                    "Selects one of several logs in --archive, which needs no cluster")
        .set_value_name("ID");
  }

  Result<ExitStatus> run() override {
    if (!is_offline() && !log_id_text_.empty())
      return make_error(ErrorCode::kInvalidArgument, "--log-id requires --archive");
    if (!is_offline()) return LiveArchiveCommand::run();
    RWAL_ASSIGN_OR_RETURN(const auto store, open_store());
    RWAL_ASSIGN_OR_RETURN(ArchiveReader reader,
                          DigestOption().open_reader(*store, log_id_text_, get_log_name()));
    RWAL_ASSIGN_OR_RETURN(const DigestToken token, create_store_token(reader));
    RWAL_RETURN_IF_ERROR(write_output(format_digest_token(token) + "\n"));
    return ExitStatus::kSuccess;
  }

 private:
  Result<std::string> run_on_archive(AdminClient& /*client*/, const NodeStatus& /*status*/,
                                     ArchiveReader& reader) override {
    RWAL_ASSIGN_OR_RETURN(const DigestToken token, create_digest_token(reader));
    return format_digest_token(token);
  }

  std::string log_id_text_;
};

class ArchivePruneCommand : public LiveArchiveCommand {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    LiveArchiveCommand::declare_options(options);
  }

 private:
  Result<std::string> run_on_archive(AdminClient& /*client*/, const NodeStatus& status,
                                     ArchiveReader& reader) override {
    RWAL_ASSIGN_OR_RETURN(const uint64_t object_count,
                          prune_other_branches(reader.get_store(), status.log_id, status.archive));
    return fmt::format("deleted object_count={} of other branches", object_count);
  }
};

const CommandRegistration kArchiveDigestCommand("archive digest",
                                                "Print a token that proves the archived history later",
                                                make_command<ArchiveDigestCommand>);
const CommandRegistration kArchivePruneCommand("archive prune",
                                               "Delete what a copy of this cluster wrote to the archive",
                                               make_command<ArchivePruneCommand>);

}  // namespace
}  // namespace rwal
