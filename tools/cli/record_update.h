#pragma once

#include <functional>

#include "cli/cluster_options.h"
#include "format/epoch_record.h"

namespace rwal {

/// Applies `change_record` to etcd's record, and writes the result if it differs.
/// `log_id` is that of the nodes that answered, or 0. With --servers, the configuration can name another log.
Result<void> update_etcd_record(
    const ConnectionOptions& connection, LogId log_id,
    const std::function<Result<void>(const ClusterConfig&, EpochRecord&)>& change_record);

}  // namespace rwal
