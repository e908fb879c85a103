#include <algorithm>

#include "cli/admin_calls.h"
#include "cli/command.h"
#include "cli/engine_output.h"
#include "cli/list_command.h"
#include "cli/outage_retry.h"
#include "client/runtime/engine_requests.h"

namespace rwal {
namespace {

class ListEnginesCommand : public PositionListCommand {
 public:
  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    RWAL_ASSIGN_OR_RETURN(const NodeStatus status, admin.get_primary_status(connection_.get_timeout()));
    if (status.max_format_version < kEngineFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "primary={} runs release 0.2, which does not list engines", status.node);
    }
    if (status.role != Role::kPrimary) {
      return make_error(ErrorCode::kUnavailable, "node={} has role={}, expected primary; repeat the command",
                        status.node, get_role_name(status.role));
    }
    fmt::print("{}", prints_json_ ? log_id_output_.format_rows(encode_engines(status.engines), status.log_id)
                                  : log_id_output_.format_heading(status.log_id) +
                                        format_engines_table(status.engines));
    return ExitStatus::kSuccess;
  }
};

class ActiveInstanceCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --engine wallet --watch");
    connection_.declare_options(options);
    options.add_option("--engine", engine_, "Name of the engine").set_value_name("NAME").set_required();
    options.add_flag("--watch", is_watching_, "Print another line at each change, until interrupted");
    options.add_flag("--json", prints_json_, "Print each line as a JSON object");
  }

  Result<ExitStatus> run() override {
    // A watch must not occupy the connections that nodes reserve for operators.
    RWAL_ASSIGN_OR_RETURN(Client client, retry_during_outage(is_watching_, [&] {
                            return is_watching_ ? connect_client(connection_)
                                                : connect_operator_client(connection_);
                          }));
    RWAL_ASSIGN_OR_RETURN(auto active, retry_during_outage(is_watching_, [&] {
                            return client.get_active_instance(engine_, connection_.get_timeout());
                          }));
    if (const Result<void> checked = active ? Result<void>() : check_engine_exists(client); !checked) {
      if (!is_watching_) return make_error(checked.error());
      // A watch may start before the engine does.
      fmt::print(stderr, "warning: {}\n", checked.error().message);
    }
    while (true) {
      RWAL_RETURN_IF_ERROR(write_output(format_instance(active)));
      if (!is_watching_) return active ? ExitStatus::kSuccess : ExitStatus::kFailure;
      for (const auto previous = active; active == previous;) {
        RWAL_ASSIGN_OR_RETURN(active,
                              client.wait_for_instance_change(engine_, previous, std::chrono::hours(1)));
      }
    }
  }

 private:
  Result<void> check_engine_exists(Client& client) const {
    RWAL_ASSIGN_OR_RETURN(const EngineInfo info,
                          get_engine_info(client, {engine_}, connection_.get_timeout()));
    if (info.holder_id != 0 || !info.consumers.empty()) return {};
    // Below format 3, the log has no record of an engine before its first takeover.
    RWAL_ASSIGN_OR_RETURN(const NodeStatus status,
                          AdminClient(client).get_primary_status(connection_.get_timeout()));
    if (std::ranges::count(status.engines, engine_, &EngineStatus::engine) != 0) return {};
    return make_error(ErrorCode::kNotFound, "engine={:?} does not exist; see `rwal engine list`", engine_);
  }

  [[nodiscard]] std::string format_instance(const std::optional<ActiveInstance>& active) const {
    const auto [instance, address, takeover_id] = active.value_or(ActiveInstance{});
    if (!prints_json_)
      return active ? fmt::format("instance={:?} address={:?}\n", instance, address)
                    : "No active instance.\n";
    return format_line(
        {{"engine", engine_},
         {"active", active.has_value()},
         {"instance", encode_optional_text(instance)},
         {"address", encode_optional_text(address)},
         {"takeover_id", encode_optional_text(active ? fmt::format("{:016x}", takeover_id) : "")}});
  }

  ConnectionOptions connection_;
  std::string engine_;
  bool is_watching_ = false;
  bool prints_json_ = false;
};

class RetireEngineCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --engine old-wallet");
    connection_.declare_options(options);
    options.add_option("--engine", request_.engine, "Engine to retire").set_value_name("NAME").set_required();
  }

  Result<ExitStatus> run() override {
    return request_change(connection_, request_, fmt::format("retired engine {:?}", request_.engine));
  }

 private:
  ConnectionOptions connection_;
  RetireEngine request_;
};

const CommandRegistration kEngineCommand("engine", "List, find or retire the engines of the log");
const CommandRegistration kEngineActiveCommand("engine active",
                                               "Print the active instance of an engine and its address",
                                               make_command<ActiveInstanceCommand>);
const CommandRegistration kEngineListCommand("engine list",
                                             "List each instance with its state, address, position and lag",
                                             make_command<ListEnginesCommand>);
const CommandRegistration kEngineRetireCommand(
    "engine retire", "Remove the consumers of a stopped engine, and end its monitoring",
    make_command<RetireEngineCommand>);

}  // namespace
}  // namespace rwal
