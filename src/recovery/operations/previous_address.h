#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/epoch_record.h"
#include "protocol/node_status.h"
#include "rwal/client.h"

// The checks of a member that moves from its address in `record` to `moved.address`. They succeed for any
// other node.

namespace rwal {

/// Fails if the previous address is silent, unless `assumed_stopped` has the node.
Result<void> check_previous_address_responds(const EpochRecord& record, const NodeAddress& moved,
                                             const std::optional<TlsOptions>& tls,
                                             const std::string& deny_list_file,
                                             const std::vector<std::string>& assumed_stopped);

/// Fails if the node runs at its previous address, and may use the same etcd. etcd must have the new address
/// already: such a node then reports it within seconds, whereas the original of a copy with its own etcd does
/// not.
Result<void> check_previous_member_stopped(const EpochRecord& record, const NodeAddress& moved,
                                           const std::optional<TlsOptions>& tls);

}  // namespace rwal
