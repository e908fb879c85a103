#pragma once

#include "placement/catalog.h"
#include "protocol/cluster_messages.h"
#include "recovery/node_survey.h"

// The decisions of `rwal etcd rebuild` for the catalog and its logs.

namespace rwal {

/// What one node has answered.
struct CatalogProbe {
  NodeAddress target;
  Result<NodeSummary> summary;
};

/// Returns the newest catalog that a node has.
Result<Catalog> select_newest_catalog(std::span<const CatalogProbe> probes);

/// Returns the generation with which `newest` must replace the catalog of etcd, or nothing if etcd's is
/// current. Fails with kUnavailable if nodes of two racks are silent, because a log could exist on those
/// alone.
Result<std::optional<uint64_t>> select_rebuilt_generation(const Catalog& newest, uint64_t etcd_generation,
                                                          bool is_etcd_intact,
                                                          std::span<const CatalogProbe> probes);

/// Like `rebuild_epoch_record`, from all replicas of `log`, including those that have moved away.
Result<EpochRecord> rebuild_log_record(const Catalog& catalog, const CatalogLog& log,
                                       const EpochRecord& current, std::span<const CatalogProbe> probes);

}  // namespace rwal
