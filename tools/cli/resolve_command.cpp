#include "cli/admin_calls.h"
#include "cli/command.h"
#include "cli/json_output.h"

namespace rwal {
namespace {

class ResolveCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --commit-id COMMIT_ID");
    connection_.declare_options(options);
    options.add_option("commit_id,--commit-id", commit_id_, "The commit_id of an unknown outcome")
        .set_required();
    options.add_option("--log-id", log_id_, "The branch to ask about after a fork (default: $RWAL_LOG_ID)");
    log_id_output_.declare_options(options);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(const CommitId commit_id, parse_commit_id(commit_id_));
    RWAL_ASSIGN_OR_RETURN(Client client, connect_operator_client(connection_));
    RWAL_ASSIGN_OR_RETURN(const Outcome outcome,
                          client.resolve_commit(commit_id, log_id_, connection_.get_timeout()));
    RWAL_ASSIGN_OR_RETURN(const LogId current_id, client.get_log_id(connection_.get_timeout()));
    std::string line;
    append_outcome_line(outcome, log_id_output_.format_member(current_id), line);
    fmt::print("{}", line);
    return outcome.kind == OutcomeKind::kUnknown ? report_failure(outcome.reason) : ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_;
  std::string commit_id_;
  LogId log_id_;
  LogIdOutput log_id_output_;
};

const CommandRegistration kResolveCommand("resolve",
                                          "Decide whether a commit with an unknown outcome is in the log",
                                          make_command<ResolveCommand>);

}  // namespace
}  // namespace rwal
