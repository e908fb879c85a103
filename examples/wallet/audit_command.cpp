#include <fstream>

#include "cli/admin_calls.h"
#include "cli/command.h"
#include "wallet/audit.h"

namespace rwal::wallet {
namespace {

class AuditCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    connection_.declare_options(options);
    options.add_option("--database", database_path_, "SQLite file of an instance, which may be running")
        .set_value_name("FILE")
        .set_required();
    options
        .add_option("--acknowledgments", acknowledgment_paths_,
                    "Also find the payouts that `load` wrote to this file; repeatable")
        .set_value_name("FILE");
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(Client client, connect_client(connection_));
    Ledger ledger;
    RWAL_ASSIGN_OR_RETURN(const Lsn lsn,
                          recompute_ledger(client, database_path_, connection_.get_timeout(), ledger));
    fmt::print("all {} balances are correct through lsn={}\n", kPlayerCount, lsn);
    for (const std::string& path : acknowledgment_paths_) {
      std::ifstream input(path);
      const auto counts = check_acknowledgments(ledger, input);
      if (!counts) return make_error(counts.error().code, "{:?}: {}", path, counts.error().message);
      fmt::print("{:?}: {} payouts found exactly once, {} below the id window and not checked\n", path,
                 counts->found_count, counts->expired_count);
    }
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_;
  std::string database_path_;
  std::vector<std::string> acknowledgment_paths_;
};

const CommandRegistration kRegistration("audit", "Recompute every balance from a checkpoint and the log",
                                        make_command<AuditCommand>);

}  // namespace
}  // namespace rwal::wallet
