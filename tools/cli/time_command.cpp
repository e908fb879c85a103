#include "cli/admin_calls.h"
#include "cli/command.h"

namespace rwal {
namespace {

class TimeResetCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --reason 'the time server was a year ahead'");
    connection_.declare_options(options);
    options
        .add_option("--reason", record_.reason,
                    "Why the earlier times are wrong. The text is recorded in the log")
        .set_required();
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(AdminClient client, connect_admin_client(connection_));
    RWAL_RETURN_IF_ERROR(client.call_primary(record_, connection_.get_timeout()));
    RWAL_RETURN_IF_ERROR(write_output("time reset: later commits get the time of the nodes' clocks\n"));
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_;
  TimeResetRecord record_;
};

const CommandRegistration kTimeCommand("time", "Correct the time that commits get");
const CommandRegistration kTimeResetCommand("time reset",
                                            "Let commit times go back after most nodes' clocks were ahead",
                                            make_command<TimeResetCommand>);

}  // namespace
}  // namespace rwal
