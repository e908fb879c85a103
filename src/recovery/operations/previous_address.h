#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/epoch_record.h"
#include "protocol/node_status.h"
#include "rwal/client.h"

namespace rwal {

/// Fails if `record` has the member `moved.node` at another address, and the node may still run there. The
/// data directory at `moved.address` is then a copy. `assumed_stopped` applies only if the node is silent.
Result<void> check_previous_address(const EpochRecord& record, const NodeAddress& moved,
                                    const std::optional<TlsOptions>& tls,
                                    const std::vector<std::string>& assumed_stopped);

}  // namespace rwal
