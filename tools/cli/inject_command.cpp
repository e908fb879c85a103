#include <future>

#include "cli/admin_calls.h"
#include "cli/command.h"

namespace rwal {
namespace {

class InjectCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --node n1 --stall 2s");
    connection_.declare_options(options);
    options.add_option("--node", nodes_, "Node whose disk model changes; repeatable")
        .set_value_name("NODE")
        .set_required();
    options.add_option("--flush-delay", fault_.flush_delay, "Minimum duration of each flush");
    options.add_size_option("--bandwidth", fault_.bandwidth, "Bytes per second; 0 removes the cap");
    options.add_option("--stall", fault_.stall, "Complete no flush for this duration");
    options.add_flag("--fail-flush", fault_.fails_flush, "Fail the next flush, which ends the process");
    options.add_flag("--power-loss", fault_.loses_power,
                     "End the process, and drop or tear unflushed writes");
  }

  Result<ExitStatus> run() override {
    if (!fault_.flush_delay && !fault_.bandwidth && !fault_.stall && !fault_.fails_flush &&
        !fault_.loses_power) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--flush-delay, --bandwidth, --stall, --fail-flush or --power-loss is required");
    }
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    std::vector<std::string> addresses;
    for (const std::string& node : nodes_) {
      RWAL_ASSIGN_OR_RETURN(addresses.emplace_back(), find_node_address(admin, node));
    }
    // Concurrent calls make the disks change at about the same time.
    std::vector<std::future<Result<ResponseBody>>> responses;
    responses.reserve(addresses.size());
    for (const std::string& address : addresses) {
      responses.push_back(std::async(std::launch::async | std::launch::deferred, [&] {
        return admin.call_node(address, fault_, connection_.get_timeout());
      }));
    }
    for (auto& response : responses) RWAL_RETURN_IF_ERROR(response.get());
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_;
  std::vector<std::string> nodes_;
  InjectFault fault_;
};

const CommandRegistration kInjectCommand("inject", "Change a node's disk model; needs allow_fault_injection",
                                         make_command<InjectCommand>);

}  // namespace
}  // namespace rwal
