#pragma once

#include "simulation/client_process.h"

namespace rwal::simulation {

/// Queries the commit lsn and requests switchovers, archive overrides and the format upgrade.
class OperatorClient final : public ClientProcess {
 public:
  explicit OperatorClient(World& world) : ClientProcess(world, "operator") {}

  void request_switchover(const std::string& node);
  void request_expiry(const ChainPoint& end, const Action& handle_success);
  void override_archive_for(Duration duration);

 private:
  Duration run_step() override;
  /// Assigns a consumer, which may not exist, to an owner that no other request names.
  void assign_unique_owner();
  void upgrade_format();

  uint64_t assignment_count_ = 0;
};

}  // namespace rwal::simulation
