#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <sstream>

#include "audit.h"
#include "bench.h"
#include "load_driver.h"
#include "server.h"

namespace rwal::wallet {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;

struct Arguments {
  std::string config_path;
  std::string log_name;
  std::vector<std::string> servers;
  TlsOptions tls;
  InstanceOptions instance;
  WorkloadOptions workload;
  LoadOptions load;
  BenchOptions bench;
  NetworkOptions network;
  std::vector<std::string> audited_paths;
  std::string source_path;
  std::string listen_address;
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
  command.add_option("--log", arguments.log_name, "The log; the default is log_name of --config")
      ->type_name("NAME")
      ->check([](const std::string& name) { return std::string(name.empty() ? "the value is empty" : ""); });
  command.add_option("--servers", arguments.servers, "Node addresses; overrides those of --config")
      ->type_name("HOST:PORT")
      ->delimiter(',');
  add_file_option(command, "--tls-ca", arguments.tls.ca_file,
                  "PEM certificate of the authority; overrides client.tls");
  add_file_option(command, "--tls-certificate", arguments.tls.certificate_file,
                  "PEM certificate of this client");
  add_file_option(command, "--tls-key", arguments.tls.key_file, "PEM private key of this client");
  add_duration_option(command, "--timeout", arguments.instance.engine.timeout,
                      "Timeout of each commit or request")
      ->default_str("3s");
}

void add_instance_options(CLI::App& command, InstanceOptions& instance) {
  add_file_option(command, "--database", instance.database_path,
                  "SQLite file of this instance; created if absent")
      ->required();
  add_duration_option(command, "--checkpoint-interval", instance.engine.checkpoint_interval,
                      "Time between checkpoints")
      ->default_str("2s");
  add_duration_option(command, "--lease-timeout", instance.engine.lease_timeout,
                      "A follower takes over if this instance stops for this long")
      ->default_str("350ms");
  command.add_flag("--new-engine", instance.engine.is_new_engine,
                   "State that the trimmed part of the log had no commit of a wallet");
  add_duration_option(command, "--eviction-timeout", instance.engine.eviction_timeout,
                      "Remove the consumer of an instance that stalls this long and retains half of the log");
}

void add_workload_options(CLI::App& command, WorkloadOptions& workload) {
  command.add_option("--rate", workload.run.rate, "Requests per second, with Poisson arrivals")->required();
  add_duration_option(command, "--duration", workload.run.duration, "Length of the load")->required();
  command.add_flag("--json", workload.prints_json, "Print one JSON object");
  add_file_option(command, "--acknowledgments", workload.acknowledgment_path,
                  "New file for the id and balance of each confirmed payout");
  command
      .add_option("--first-id", workload.first_id, "First transaction id; by default the first unused one")
      ->check(CLI::Range(int64_t{0}, INT64_MAX).description(""));
}

template <typename Target>
void add_count_option(CLI::App& command, const char* name, Target& target, const char* description,
                      int64_t min_value, int64_t max_value) {
  command.add_option(name, target, description)
      ->check(CLI::Range(min_value, max_value).description(""))
      ->capture_default_str();
}

void add_network_options(CLI::App& command, NetworkOptions& network) {
  add_count_option(command, "--threads", network.thread_count, "Network threads", 1, 64);
  add_duration_option(command, "--poll-duration", network.poll_duration,
                      "How long a busy thread polls before it blocks")
      ->default_str("200us");
}

CLI::App& add_serve_command(CLI::App& program, Arguments& arguments) {
  CLI::App& command =
      *program.add_subcommand("serve", "Run one instance, which follows or serves game servers");
  command.footer(
      "Examples:\n  rwal-wallet serve --config cluster.toml --database a.db --listen 10.0.4.5:7500");
  add_connection_options(command, arguments);
  add_instance_options(command, arguments.instance);
  command
      .add_option("--listen", arguments.listen_address, "Address for game servers; port 0 selects a free one")
      ->type_name("HOST:PORT")
      ->required();
  command
      .add_option("--advertise", arguments.instance.engine.address,
                  "Address to publish; by default that of --listen")
      ->type_name("HOST:PORT");
  command
      .add_option("--allow-client", arguments.network.allowed_names,
                  "Also accept the `read` certificate with this name; repeatable")
      ->type_name("NAME");
  add_file_option(command, "--deny-list", arguments.network.deny_list_file,
                  "Revoked certificates; the default is deny_list_file of --config");
  add_network_options(command, arguments.network);
  return command;
}

CLI::App& add_bench_command(CLI::App& program, Arguments& arguments) {
  CLI::App& command = *program.add_subcommand("bench", "Act as game servers, with open-loop load");
  command.footer("Examples:\n  rwal-wallet bench --config cluster.toml --rate 40000 --duration 10s");
  add_connection_options(command, arguments);
  add_workload_options(command, arguments.workload);
  add_count_option(command, "--connections", arguments.bench.connection_count, "Game servers", 1, 1000);
  add_network_options(command, arguments.network);
  add_count_option(command, "--players", arguments.workload.player_count, "Players in use", 1, kPlayerCount);
  add_count_option(command, "--read-percent", arguments.bench.read_percent, "Share of balance reads", 0, 100);
  add_file_option(command, "--history", arguments.workload.history_path,
                  "New file for each request and its result, for a linearizability checker");
  return command;
}

CLI::App& add_load_command(CLI::App& program, Arguments& arguments) {
  CLI::App& command = *program.add_subcommand("load", "Run one instance of the engine under open-loop load");
  command.footer(
      "Examples:\n  rwal-wallet load --config cluster.toml --database a.db --rate 40000 --duration 10s");
  add_connection_options(command, arguments);
  add_instance_options(command, arguments.instance);
  add_workload_options(command, arguments.workload);
  command.add_flag("--follow", arguments.load.follows,
                   "Follow the active instance, and start the load when it fails");
  command.add_flag("--stall-on-signal", arguments.load.stalls_on_signal,
                   "For fault tests: SIGUSR1 blocks or resumes the engine's loop");
  return command;
}

CLI::App& add_audit_command(CLI::App& program, Arguments& arguments) {
  CLI::App& command =
      *program.add_subcommand("audit", "Recompute every balance from a checkpoint and the log");
  command.footer("Examples:\n  rwal-wallet audit --config cluster.toml --database a.db");
  add_connection_options(command, arguments);
  add_file_option(command, "--database", arguments.instance.database_path,
                  "SQLite file of an instance, which may be running")
      ->required();
  add_file_option(command, "--acknowledgments", arguments.audited_paths,
                  "Also find the payouts that `load` or `bench` wrote to this file; repeatable");
  return command;
}

CLI::App& add_seed_command(CLI::App& program, Arguments& arguments) {
  CLI::App& command = *program.add_subcommand("seed", "Copy a checkpoint, for a new instance or as a backup");
  command.footer("Examples:\n  rwal-wallet seed --from a.db --database b.db");
  add_file_option(command, "--from", arguments.source_path,
                  "SQLite file of an instance, which may be running")
      ->required();
  add_file_option(command, "--database", arguments.instance.database_path, "SQLite file to create")
      ->required();
  return command;
}

Result<ClientOptions> build_client_options(const Arguments& arguments) {
  const Timeout timeout = arguments.instance.engine.timeout;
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
  if (!arguments.network.deny_list_file.empty()) options.deny_list_file = arguments.network.deny_list_file;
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
  return options;
}

Result<Client> connect_client(const Arguments& arguments) {
  RWAL_ASSIGN_OR_RETURN(ClientOptions options, build_client_options(arguments));
  if (!arguments.log_name.empty()) options.log_name = arguments.log_name;
  return Client::connect(options, arguments.instance.engine.timeout);
}

/// The wallet's connections use the same certificates as those to the log.
Result<NetworkOptions> build_network_options(const Arguments& arguments) {
  RWAL_ASSIGN_OR_RETURN(const ClientOptions client_options, build_client_options(arguments));
  if (!client_options.tls && !arguments.network.allowed_names.empty())
    return format_failure(ErrorCode::kInvalidArgument, "--allow-client requires TLS");
  if (!client_options.tls && !arguments.network.deny_list_file.empty())
    return format_failure(ErrorCode::kInvalidArgument, "--deny-list requires TLS");
  NetworkOptions options = arguments.network;
  options.tls = client_options.tls;
  options.deny_list_file = client_options.deny_list_file;
  options.log_name = arguments.log_name.empty() ? client_options.log_name : arguments.log_name;
  options.is_initial_log = options.log_name == client_options.log_name;
  return options;
}

Result<void> run_serve_command(const Arguments& arguments) {
  RWAL_ASSIGN_OR_RETURN(const NetworkOptions network, build_network_options(arguments));
  RWAL_ASSIGN_OR_RETURN(const Client client, connect_client(arguments));
  return run_server(client, arguments.instance, network, arguments.listen_address);
}

Result<void> run_bench_command(const Arguments& arguments) {
  RWAL_ASSIGN_OR_RETURN(const auto workload, Workload::create(arguments.workload));
  RWAL_ASSIGN_OR_RETURN(const NetworkOptions network, build_network_options(arguments));
  RWAL_ASSIGN_OR_RETURN(const Client client, connect_client(arguments));
  return run_bench(client, *workload, network, arguments.bench);
}

Result<void> run_load_command(const Arguments& arguments) {
  RWAL_ASSIGN_OR_RETURN(const auto workload, Workload::create(arguments.workload));
  RWAL_ASSIGN_OR_RETURN(const Client client, connect_client(arguments));
  return run_load(client, arguments.instance, *workload, arguments.load);
}

Result<void> run_audit_command(const Arguments& arguments) {
  RWAL_ASSIGN_OR_RETURN(const Client client, connect_client(arguments));
  std::vector<AcknowledgmentSnapshot> snapshots;
  for (const std::string& path : arguments.audited_paths) {
    RWAL_ASSIGN_OR_RETURN(AcknowledgmentSnapshot snapshot, AcknowledgmentSnapshot::read_file(path));
    snapshots.push_back(std::move(snapshot));
  }
  Ledger ledger;
  RWAL_ASSIGN_OR_RETURN(const Position position, recompute_ledger(client, arguments.instance.database_path,
                                                                  arguments.instance.engine.timeout, ledger));
  fmt::print("all {} balances are correct through lsn={}\n", kPlayerCount, position.lsn.value);
  for (size_t index = 0; index < snapshots.size(); ++index) {
    const std::string& path = arguments.audited_paths[index];
    std::istringstream input = snapshots[index].take_lines();
    const auto counts = check_acknowledgments(ledger, input);
    if (!counts) return format_failure(counts.error().code, "{:?}: {}", path, counts.error().message);
    RWAL_RETURN_IF_ERROR(
        find_receipts_in_log(client, counts->expired_receipts, arguments.instance.engine.timeout));
    fmt::print("{:?}: {} payouts found exactly once\n", path,
               counts->found_count + counts->expired_receipts.size());
  }
  return {};
}

Result<void> run_seed_command(const Arguments& arguments) {
  RWAL_ASSIGN_OR_RETURN(Database source, Database::open_for_reading(arguments.source_path));
  return source.copy_checkpoint(arguments.instance.database_path);
}

int report_failure(const Error& error) {
  std::cerr << "rwal-wallet: " << get_error_name(error.code) << ": " << error.message << '\n';
  return error.code == ErrorCode::kInvalidArgument ? kUsageStatus : kFailureStatus;
}

int run_program(int argument_count, char** argument_values) {
  CLI::App program("rwal-wallet: an example wallet engine on rwal", "rwal-wallet");
  program.set_version_flag("--version", "rwal-wallet " RWAL_VERSION);
  program.footer(
      "Examples:\n  rwal-wallet serve --help\n\nExit status: 0 success, 1 the operation failed, 2 bad usage "
      "or configuration.");
  program.get_formatter()->column_width(36);
  program.require_subcommand(0, 1);
  Arguments arguments;
  arguments.config_path = rwal::load::get_default_config_path();
  const std::map<const CLI::App*, Result<void> (*)(const Arguments&)> commands = {
      {&add_audit_command(program, arguments), run_audit_command},
      {&add_bench_command(program, arguments), run_bench_command},
      {&add_load_command(program, arguments), run_load_command},
      {&add_seed_command(program, arguments), run_seed_command},
      {&add_serve_command(program, arguments), run_serve_command}};
  try {
    program.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : kUsageStatus;
  }
  if (program.get_subcommands().empty()) {
    std::cerr << program.help();
    return kUsageStatus;
  }

  arguments.workload.run.timeout = arguments.instance.engine.timeout;
  const Result<void> status = commands.at(program.get_subcommands().front())(arguments);
  if (std::fflush(stdout) != 0)
    return report_failure({ErrorCode::kIoError, "cannot write to standard output"});
  return status ? 0 : report_failure(status.error());
}

}  // namespace
}  // namespace rwal::wallet

int main(int argc, char** argv) {
  // An instance must outlive the reader of its diagnostics. A failure to write a result is reported.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  // A file must not get the descriptor of a closed stream. Writes to a read-only one still fail.
  while (fcntl(STDIN_FILENO, F_GETFD) < 0 || fcntl(STDOUT_FILENO, F_GETFD) < 0 ||
         fcntl(STDERR_FILENO, F_GETFD) < 0) {
    if (open("/dev/null", O_RDONLY) < 0) break;
  }
  try {
    return rwal::wallet::run_program(argc, argv);
  } catch (const std::exception& exception) {
    return rwal::wallet::report_failure({rwal::ErrorCode::kIoError, exception.what()});
  }
}
