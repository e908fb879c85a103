#pragma once

#include "simulation/client_process.h"

namespace rwal::simulation {

/// Queries the commit lsn and requests switchovers.
class OperatorClient final : public ClientProcess {
 public:
  explicit OperatorClient(World& world) : ClientProcess(world, "operator") {}

  void request_switchover(const std::string& node);

 private:
  Duration run_step() override;
};

}  // namespace rwal::simulation
