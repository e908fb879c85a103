#pragma once

#include "format/schema.h"
#include "placement/catalog.h"

namespace rwal {

RWAL_DEFINE_FIELDS(CatalogNode, (1, rack), (2, address), (3, state));
RWAL_DEFINE_FIELDS(LogSettings, (1, log_budget), (2, primary_rack));
RWAL_DEFINE_FIELDS(ReplicaMove, (1, source), (2, target), (3, reason));
RWAL_DEFINE_FIELDS(SupersededLog, (1, log_id), (2, replicas));
RWAL_DEFINE_FIELDS(CatalogLog, (1, log_name), (2, log_id), (3, settings), (4, replicas), (5, move),
                   (440, run_state), (441, stopped_nodes), (442, superseded_logs), (443, settings_version));
RWAL_DEFINE_FIELDS(Catalog, (1, cluster_name), (2, generation), (3, nodes), (4, logs), (5, tombstones));

}  // namespace rwal
