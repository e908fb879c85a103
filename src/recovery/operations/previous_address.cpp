#include "recovery/operations/previous_address.h"

#include "recovery/operations/node_probe.h"

namespace rwal {

Result<void> check_previous_address(const EpochRecord& record, const NodeAddress& moved,
                                    const std::optional<TlsOptions>& tls,
                                    const std::vector<std::string>& assumed_stopped) {
  const auto previous = record.member_addresses.find(moved.node);
  if (previous == record.member_addresses.end() || previous->second == moved.address) return {};
  return check_old_nodes_stopped(record.log_id, {moved.node},
                                 probe_nodes({{moved.node, previous->second}}, tls), assumed_stopped);
}

}  // namespace rwal
