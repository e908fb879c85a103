#include <CLI/CLI.hpp>

#include "workload.h"

namespace {

CLI::Option* add_duration_option(CLI::App& command, const char* name, rwal::Timeout& target,
                                 const char* description) {
  return command.add_option(name)
      ->description(description)
      ->type_name("DURATION")
      ->check([&target](const std::string& text) {
        const auto duration = rwal::load::parse_duration(text);
        target = duration.value_or(target);
        return duration ? std::string() : duration.error().message;
      });
}

}  // namespace

int main(int argc, char** argv) {
  WorkloadOptions options;
  options.config_path = rwal::load::get_default_config_path();
  CLI::App program("rwal-rocksdb: RocksDB with rwal as its write-ahead log", "rwal-rocksdb");
  program.require_subcommand(1);
  CLI::App& load = *program.add_subcommand("load", "Run threads that each write a transaction and wait");
  CLI::App& list =
      *program.add_subcommand("list", "Print each transaction's id and how often it was applied");
  load.footer("Example: rwal-rocksdb load --config cluster.toml --directory a --instance a --duration 10s");
  list.footer("Example: rwal-rocksdb list --config cluster.toml --directory a --instance a");
  for (CLI::App* command : {&load, &list}) {
    command->add_option("--config", options.config_path,
                        "Cluster configuration file; the default is $RWAL_CONFIG");
    command->add_option("--directory", options.directory, "RocksDB directory; created if absent")->required();
    command->add_option("--options", options.database_options, "RocksDB options, as NAME=VALUE;NAME=VALUE");
    command->add_option("--instance", options.instance, "Unique name of this instance; required on rwal");
    add_duration_option(*command, "--timeout", options.run.timeout, "Timeout of each commit or request")
        ->default_str("3s");
  }
  add_duration_option(load, "--duration", options.run.duration, "Length of the load")->required();
  load.add_option("--threads", options.thread_count, "Writing threads")
      ->check(CLI::Range(1, 4096))
      ->capture_default_str();
  load.add_option("--acknowledgments", options.acknowledgment_path,
                  "File for the id and result of each transaction");
  load.add_flag("--follow", options.follows, "Follow the active instance, and start the load when it fails");
  load.add_flag("--native-wal", options.uses_native_wal, "Use RocksDB's own synchronous WAL instead of rwal")
      ->excludes("--follow");
  load.add_flag("--json", options.prints_json, "Print one JSON object");
  try {
    program.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : 2;
  }

  const rwal::Result<void> status = load.parsed() ? run_load(options) : print_transactions(options);
  if (status) return std::cout.flush() ? 0 : 1;
  std::cerr << "rwal-rocksdb: " << rwal::get_error_name(status.error().code) << ": " << status.error().message
            << '\n';
  return status.error().code == rwal::ErrorCode::kInvalidArgument ? 2 : 1;
}
