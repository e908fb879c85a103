#pragma once

#include "network.h"
#include "workload.h"

namespace rwal::wallet {

struct BenchOptions {
  uint32_t connection_count =
      16;  ///< Each has its own `WalletClient`. Their shares follow a Zipf distribution.
  int read_percent = 0;
};

/// Sends `workload` to the active instance, and prints the report.
Result<void> run_bench(const Client& log, Workload& workload, const NetworkOptions& network_options,
                       const BenchOptions& options);

}  // namespace rwal::wallet
