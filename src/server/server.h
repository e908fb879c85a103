#pragma once

#include "config/config.h"

namespace rwal {

/// Runs `node` until SIGTERM or SIGINT, then hands its role over and ends the process. SIGHUP reloads its
/// certificates. Returns only if the node cannot start. Call it on the main thread, before any other thread
/// starts.
Result<void> run_node(const ClusterConfig& config, const NodeConfig& node);

}  // namespace rwal
