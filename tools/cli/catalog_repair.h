#pragma once

#include "metadata/etcd_store.h"

namespace rwal {

/// The part of `rwal etcd rebuild` for the catalog and the records of its logs. Prints what it has changed.
/// Does nothing in a cluster without a catalog.
/// A nonempty `selected_name` limits it to the record of that log, and requires a current catalog.
Result<void> repair_catalog(const ClusterConfig& config, EtcdStore& etcd,
                            const std::string& selected_name = "");

}  // namespace rwal
