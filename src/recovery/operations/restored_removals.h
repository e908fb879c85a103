#pragma once

#include "archive/read/archive_reader.h"
#include "config/config.h"
#include "recovery/stored_log.h"
#include "replica/log/log_state.h"

namespace rwal {

/// Gives the restored `state` the node removals at the end of the archived log, so that no certificate
/// regains its rights. Omits those of configured nodes if the old certificates are not valid for the new log.
/// Fails with kInvalidArgument if the removals would keep the new log from electing a primary on `node`.
Result<void> restore_node_removals(const ClusterConfig& config, const NodeConfig& node, ArchiveReader& reader,
                                   LogState& state);

struct RecoveredRemovals {
  std::vector<NodeRecord> records;  ///< To append to the recovered log.
  std::string report;               ///< Lines of text.
};

/// Returns the node removals that `rwal recover` would lose by keeping only `kept` of `log`: those in etcd's
/// `record`, in the rest of `log` and in `archive`, which may be null. Omits that of `node`, and without TLS
/// those of configured nodes. Fails with kInvalidArgument if they leave `node` without a possible standby.
Result<RecoveredRemovals> find_lost_removals(const ClusterConfig& config, const NodeConfig& node,
                                             const EpochRecord& record, ObjectStore* archive,
                                             const StoredLog& log, const LogState& kept);

}  // namespace rwal
