#pragma once

#include "archive/read/archive_reader.h"
#include "config/config.h"
#include "node/log/log_state.h"

namespace rwal {

/// Gives the restored `state` the node removals at the end of the archived log, so that no certificate
/// regains its rights. Omits those of configured nodes if the old certificates are not valid for the new log.
/// Fails with kInvalidArgument if the removals would keep the new log from electing a primary on `node`.
Result<void> restore_node_removals(const ClusterConfig& config, const NodeConfig& node, ArchiveReader& reader,
                                   LogState& state);

}  // namespace rwal
