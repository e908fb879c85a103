#pragma once

#include "instance.h"
#include "workload.h"

namespace rwal::wallet {

struct LoadOptions {
  /// For fault tests: SIGUSR1 blocks the engine's loop, as a deadlock would, and the next one resumes it.
  bool stalls_on_signal = false;
  bool follows = false;
};

/// Runs one instance: recovers, takes over, offers `workload` from within the process and prints the report.
Result<void> run_load(const Client& client, const InstanceOptions& instance, Workload& workload,
                      const LoadOptions& options);

}  // namespace rwal::wallet
