#pragma once

#include <rwal/load.h>

struct WorkloadOptions {
  std::string config_path;
  std::string directory;
  std::string database_options;
  std::string instance;
  rwal::load::RunOptions run;
  size_t thread_count = 256;
  bool follows = false;
  bool uses_native_wal = false;
  bool prints_json = false;
  std::string acknowledgment_path;
};

/// Runs threads that each write a transaction and wait. A transaction stores 4 to 6 values of a player, and
/// adds 1 to the counter of its id, which reveals a transaction that is applied twice.
rwal::Result<void> run_load(const WorkloadOptions& options);

/// Brings the database up to the end of the log, and prints the id and the counter of each transaction.
rwal::Result<void> print_transactions(const WorkloadOptions& options);
