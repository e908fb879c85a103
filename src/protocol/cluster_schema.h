#pragma once

#include "format/schema.h"
#include "protocol/cluster_messages.h"

namespace rwal {

RWAL_DEFINE_FIELDS(LocateLogs, (1, log_names));
RWAL_DEFINE_FIELDS(CreateLogs, (1, log_names), (2, log_budget), (3, primary_rack));
RWAL_DEFINE_FIELDS(LogLocation, (1, log_name), (2, log_id), (3, replicas), (4, shares_connections));
RWAL_DEFINE_FIELDS(LogLocations, (1, logs), (2, nodes));

}  // namespace rwal
