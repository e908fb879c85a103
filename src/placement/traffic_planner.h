#pragma once

#include "placement/replica_placer.h"

namespace rwal {

struct TrafficMove {
  std::string log_name;
  std::string source;
  std::string target;
};

/// Returns the moves that even out the bytes per second of the heavy logs, the heaviest first. A log can have
/// several. A replica stays unless those of heavier logs already fill its node's share, so the heaviest logs
/// rarely move, and a placement that results from these moves needs no further one.
std::vector<TrafficMove> plan_traffic_moves(const Catalog& catalog, const ReplicaPlacer& placer,
                                            const ClusterLoad& load);

}  // namespace rwal
