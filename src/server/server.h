#pragma once

#include <functional>

#include "config/config.h"

namespace rwal {

using ConfigLoader = std::function<Result<ClusterConfig>()>;

/// Runs `node` until SIGTERM or SIGINT, then hands its role over and ends the process. SIGHUP reloads its
/// certificates. Returns only if the node cannot start. Call it on the main thread, before any other thread
/// starts. It calls `reload_config` once a second, and applies its `etcd.endpoints`.
Result<void> run_node(const ClusterConfig& config, const NodeConfig& node, const ConfigLoader& reload_config);

}  // namespace rwal
