#pragma once

#include "config/config.h"
#include "server/logger.h"

namespace rwal {

/// Raises RLIMIT_NOFILE, and returns `max_connections` as far as that limit leaves the node the descriptors
/// for its other work. Fails if it leaves too few for clients.
Result<uint64_t> reserve_client_descriptors(const ClusterConfig& config, const NodeConfig& node,
                                            Logger& logger);

}  // namespace rwal
