#pragma once

#include "replica/service/sequencer.h"
#include "replica/service/state_publisher.h"

namespace rwal {

/// Executes `StartSwitchover` on the primary.
class SwitchoverService {
 public:
  SwitchoverService(const ReplicaOptions& options, const PeerTable& peers, FailoverPolicy& policy,
                    const StatePublisher& publisher)
      : options_(options), peers_(peers), policy_(policy), publisher_(publisher) {}

  Result<ResponseBody> start_switchover(const std::string& node, Sequencer& sequencer);

 private:
  const ReplicaOptions& options_;
  const PeerTable& peers_;
  FailoverPolicy& policy_;
  const StatePublisher& publisher_;
};

}  // namespace rwal
