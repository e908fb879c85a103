#pragma once

#include "bench/load_generator.h"
#include "bench/tail_reader.h"
#include "protocol/node_status.h"

namespace rwal {

/// The readers and generators of a run, ready to start.
struct BenchClients {
  std::vector<std::string> log_names;  ///< In order of decreasing rate. A log index refers to this list.
  std::vector<Client> logs;            ///< Those of the readers.
  std::vector<std::unique_ptr<TailReader>> readers;
  std::vector<std::unique_ptr<LoadGenerator>> generators;
  size_t writer_count = 0;
};

/// For the log of `options.client`, whose live log starts at `first_lsn`.
Result<BenchClients> connect_to_one_log(const BenchOptions& options, Lsn first_lsn);
/// For the logs of `--logs`. Fails unless each of them allows the benchmark.
Result<BenchClients> connect_to_many_logs(const BenchOptions& options);

Result<void> check_benchmark_allowed(const NodeStatus& status);

}  // namespace rwal
