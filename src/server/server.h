#pragma once

#include "config/config.h"

namespace rwal {

/// Runs `node` until SIGTERM or SIGINT, and hands its role over before it returns. SIGHUP reloads its
/// certificates. Call it on the main thread, before any other thread starts.
Result<void> run_node(const ClusterConfig& config, const NodeConfig& node);

}  // namespace rwal
