#pragma once

#include "cli/command.h"
#include "recovery/operations/cluster_restore.h"

namespace rwal {

/// The part of `rwal restore --all` that follows the initial log. Waits for the nodes, restores the catalog
/// logs, and prints one line for each. Adds the names that the initial log has had to
/// `request.cluster_names`.
Result<ExitStatus> restore_all_catalog_logs(const ClusterConfig& config, ArchiveIndex& source,
                                            ArchiveIndex& archive, ClusterRestoreRequest request);

}  // namespace rwal
