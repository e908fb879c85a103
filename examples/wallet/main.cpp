#include <CLI/CLI.hpp>

#include "audit.h"
#include "load_driver.h"

namespace rwal::wallet {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;

struct Arguments {
  std::string config_path;
  std::vector<std::string> servers;
  TlsOptions tls;
  LoadOptions load;
  std::vector<std::string> audited_paths;
  std::string source_path;
};

template <typename Target>
CLI::Option* add_duration_option(CLI::App& command, const char* name, Target& target,
                                 const char* description) {
  return command.add_option(name)
      ->description(description)
      ->type_name("DURATION")
      ->each([&target](const std::string& text) {
        const Result<Timeout> duration = load::parse_duration(text);
        if (!duration) throw CLI::ValidationError(duration.error().message);
        target = *duration;
      });
}

template <typename Target>
CLI::Option* add_file_option(CLI::App& command, const char* name, Target& target, const char* description) {
  return command.add_option(name, target, description)->type_name("FILE")->check([](const std::string& path) {
    return std::string(path.empty() ? "the value is empty" : "");
  });
}

void add_connection_options(CLI::App& command, Arguments& arguments) {
  add_file_option(command, "--config", arguments.config_path,
                  "Cluster configuration file; the default is $RWAL_CONFIG");
  command.add_option("--servers", arguments.servers, "Node addresses; overrides those of --config")
      ->type_name("HOST:PORT")
      ->delimiter(',');
  add_file_option(command, "--tls-ca", arguments.tls.ca_file,
                  "PEM certificate of the authority; overrides client.tls");
  add_file_option(command, "--tls-certificate", arguments.tls.certificate_file,
                  "PEM certificate of this client");
  add_file_option(command, "--tls-key", arguments.tls.key_file, "PEM private key of this client");
  add_duration_option(command, "--timeout", arguments.load.engine.timeout,
                      "Timeout of each commit or request")
      ->default_str("3s");
}

CLI::App& add_load_command(CLI::App& program, Arguments& arguments) {
  CLI::App& command = *program.add_subcommand("load", "Run one instance of the engine under open-loop load");
  command.footer(
      "Examples:\n  rwal-wallet load --config cluster.toml --database a.db --rate 40000 --duration 10s");
  add_connection_options(command, arguments);
  LoadOptions& load = arguments.load;
  add_file_option(command, "--database", load.database_path,
                  "SQLite file of this instance; created if absent")
      ->required();
  command.add_option("--rate", load.run.rate, "Transactions per second, with Poisson arrivals")->required();
  add_duration_option(command, "--duration", load.run.duration, "Length of the load")->required();
  command.add_flag("--json", load.prints_json, "Print one JSON object");
  command.add_flag("--follow", load.follows, "Follow the active instance, and start the load when it fails");
  add_file_option(command, "--acknowledgments", load.acknowledgment_path,
                  "New file for the id and balance of each confirmed payout");
  command.add_option("--first-id", load.first_id, "First transaction id; by default the first unused one")
      ->check(CLI::Range(int64_t{0}, INT64_MAX).description(""));
  add_duration_option(command, "--checkpoint-interval", load.engine.checkpoint_interval,
                      "Time between checkpoints")
      ->default_str("2s");
  add_duration_option(command, "--lease-timeout", load.engine.lease_timeout,
                      "A follower takes over if this instance stops for this long")
      ->default_str("350ms");
  add_duration_option(command, "--eviction-timeout", load.engine.eviction_timeout,
                      "Remove the consumer of an instance that stalls this long while the log is half full");
  command.add_flag("--stall-on-signal", load.stalls_on_signal,
                   "For fault tests: SIGUSR1 blocks or resumes the engine's loop");
  return command;
}

CLI::App& add_audit_command(CLI::App& program, Arguments& arguments) {
  CLI::App& command =
      *program.add_subcommand("audit", "Recompute every balance from a checkpoint and the log");
  command.footer("Examples:\n  rwal-wallet audit --config cluster.toml --database a.db");
  add_connection_options(command, arguments);
  add_file_option(command, "--database", arguments.load.database_path,
                  "SQLite file of an instance, which may be running")
      ->required();
  add_file_option(command, "--acknowledgments", arguments.audited_paths,
                  "Also find the payouts that `load` wrote to this file; repeatable");
  return command;
}

void add_seed_command(CLI::App& program, Arguments& arguments) {
  CLI::App& command = *program.add_subcommand("seed", "Copy a checkpoint for a new instance");
  command.footer("Examples:\n  rwal-wallet seed --from a.db --database b.db");
  add_file_option(command, "--from", arguments.source_path,
                  "SQLite file of an instance, which may be running")
      ->required();
  add_file_option(command, "--database", arguments.load.database_path, "SQLite file to create")->required();
}

Result<Client> connect_client(const Arguments& arguments) {
  const Timeout timeout = arguments.load.engine.timeout;
  if (timeout <= Timeout{} || timeout > std::chrono::hours(24)) {
    return format_failure(ErrorCode::kInvalidArgument, "--timeout {}s must be above 0s and at most 24h",
                          std::chrono::duration<double>(timeout).count());
  }
  const std::string& config_path = arguments.config_path;
  if (config_path.empty() && arguments.servers.empty()) {
    return format_failure(ErrorCode::kInvalidArgument,
                          "--config or --servers is required unless RWAL_CONFIG is set");
  }
  RWAL_ASSIGN_OR_RETURN(ClientOptions options,
                        config_path.empty() ? Result<ClientOptions>() : load_client_options(config_path));
  if (!arguments.servers.empty()) options.servers = arguments.servers;
  for (const auto file : {&TlsOptions::ca_file, &TlsOptions::certificate_file, &TlsOptions::key_file}) {
    if ((arguments.tls.*file).empty()) continue;
    if (!options.tls) options.tls.emplace();
    *options.tls.*file = arguments.tls.*file;
  }
  if (options.tls && (options.tls->ca_file.empty() || options.tls->certificate_file.empty() ||
                      options.tls->key_file.empty())) {
    return format_failure(ErrorCode::kInvalidArgument,
                          "--tls-ca, --tls-certificate and --tls-key require each other");
  }
  return Client::connect(options, timeout);
}

Result<void> run_audit(const Arguments& arguments) {
  RWAL_ASSIGN_OR_RETURN(const Client client, connect_client(arguments));
  Ledger ledger;
  RWAL_ASSIGN_OR_RETURN(const Position position, recompute_ledger(client, arguments.load.database_path,
                                                                  arguments.load.engine.timeout, ledger));
  fmt::print("all {} balances are correct through lsn={}\n", kPlayerCount, position.lsn.value);
  for (const std::string& path : arguments.audited_paths) {
    std::ifstream input(path);
    const auto counts = check_acknowledgments(ledger, input);
    if (!counts) return format_failure(counts.error().code, "{:?}: {}", path, counts.error().message);
    fmt::print("{:?}: {} payouts found exactly once, {} below the id window and not checked\n", path,
               counts->found_count, counts->expired_count);
  }
  return {};
}

Result<void> run_seed(const Arguments& arguments) {
  RWAL_ASSIGN_OR_RETURN(Database source, Database::open_for_reading(arguments.source_path));
  return source.copy_checkpoint(arguments.load.database_path);
}

int report_failure(const Error& error) {
  std::cerr << "rwal-wallet: " << get_error_name(error.code) << ": " << error.message << '\n';
  return error.code == ErrorCode::kInvalidArgument ? kUsageStatus : kFailureStatus;
}

int run_program(int argument_count, char** argument_values) {
  CLI::App program("rwal-wallet: an example wallet engine on rwal", "rwal-wallet");
  program.set_version_flag("--version", "rwal-wallet " RWAL_VERSION);
  program.footer(
      "Examples:\n  rwal-wallet load --help\n\nExit status: 0 success, 1 the operation failed, 2 bad usage "
      "or configuration.");
  program.get_formatter()->column_width(36);
  program.require_subcommand(0, 1);
  Arguments arguments;
  // With `envname`, a subcommand that is not selected would overwrite the --config of the selected one.
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  if (const char* path = std::getenv("RWAL_CONFIG")) arguments.config_path = path;
  const CLI::App& audit = add_audit_command(program, arguments);
  const CLI::App& load = add_load_command(program, arguments);
  add_seed_command(program, arguments);
  try {
    program.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : kUsageStatus;
  }
  if (program.get_subcommands().empty()) {
    std::cerr << program.help();
    return kUsageStatus;
  }

  arguments.load.run.timeout = arguments.load.engine.timeout;
  const Result<void> status = load.parsed()
                                  ? run_load([&] { return connect_client(arguments); }, arguments.load)
                              : audit.parsed() ? run_audit(arguments)
                                               : run_seed(arguments);
  if (std::fflush(stdout) != 0)
    return report_failure({ErrorCode::kIoError, "cannot write to standard output"});
  return status ? 0 : report_failure(status.error());
}

}  // namespace
}  // namespace rwal::wallet

int main(int argc, char** argv) {
  try {
    return rwal::wallet::run_program(argc, argv);
  } catch (const std::exception& exception) {
    return rwal::wallet::report_failure({rwal::ErrorCode::kIoError, exception.what()});
  }
}
