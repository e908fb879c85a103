#include "cli/command.h"
#include "wallet/database.h"

namespace rwal::wallet {
namespace {

class SeedCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_option("--from", source_path_, "SQLite file of an instance, which may be running")
        .set_value_name("FILE")
        .set_required();
    options.add_option("--database", target_path_, "SQLite file to create")
        .set_value_name("FILE")
        .set_required();
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(Database source, Database::open_for_reading(source_path_));
    RWAL_RETURN_IF_ERROR(source.copy_checkpoint(target_path_));
    return ExitStatus::kSuccess;
  }

 private:
  std::string source_path_;
  std::string target_path_;
};

const CommandRegistration kRegistration("seed", "Copy a checkpoint for a new instance",
                                        make_command<SeedCommand>);

}  // namespace
}  // namespace rwal::wallet
