#pragma once

#include "metadata/etcd_store.h"

namespace rwal {

/// The part of `rwal etcd rebuild` for the catalog and the records of its logs. Prints what it has changed.
/// Does nothing in a cluster without a catalog.
Result<void> repair_catalog(const ClusterConfig& config, EtcdStore& etcd);

}  // namespace rwal
