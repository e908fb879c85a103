#pragma once

#include "replica/service/sequencer.h"

namespace rwal {

/// Decides who may advance each consumer, and remembers denied checkpoints for the status.
class ConsumerOwnership {
 public:
  ConsumerOwnership(const TimePoint& now, Sequencer& sequencer) : now_(now), sequencer_(sequencer) {}

  /// Fails with kPermissionDenied if the consumer belongs to another certificate name or writer name. The
  /// role `consume` may create a consumer, but not claim an existing one that has no owner.
  Result<void> authorize_checkpoint(const AdvanceCheckpoint& request, const ClientHello& client);
  /// Call directly after the checkpoint record of `request` is appended.
  void record_owner(const AdvanceCheckpoint& request, const ClientOrigin& sender);
  Result<ResponseBody> assign_owner(const ConsumerOwnerRecord& record);
  void clear_denials(const std::string& consumer) { denials_.erase(consumer); }
  void add_problems(std::vector<Problem>& problems) const;

 private:
  struct Denials {
    uint64_t count = 0;
    TimePoint last_time;
    std::string last_message;
  };

  [[nodiscard]] ConsumerOwner get_owner(const std::string& consumer) const;

  const TimePoint& now_;
  Sequencer& sequencer_;
  std::map<std::string, Denials> denials_;  ///< By consumer.
};

}  // namespace rwal
