#include "replica/service/switchover_service.h"

#include "replica/log/names.h"

namespace rwal {

Result<ResponseBody> SwitchoverService::start_switchover(const std::string& node, Sequencer& sequencer) {
  if (!node.empty()) RWAL_RETURN_IF_ERROR(validate_name("node", node));
  RWAL_ASSIGN_OR_RETURN(const std::string target,
                        policy_.select_switchover_target(publisher_.create_view(), node));
  if (target != options_.node) {
    // The next primary must know the request, or a copy of it would start a second switchover.
    RWAL_RETURN_IF_ERROR(sequencer.append_record(SwitchoverRecord{target}, SpaceClass::kEpochStart));
    sequencer.defer_action([this, target] { policy_.start_switchover(target); });
  }
  const std::vector<NodeAddress> addresses = peers_.list_addresses();
  return *std::find_if(addresses.begin(), addresses.end(),
                       [&](const NodeAddress& entry) { return entry.node == target; });
}

}  // namespace rwal
