#pragma once

#include <optional>

#include "format/epoch_record.h"

namespace rwal {

/// This run of the node, and the highest active epoch that it knows. Only `Replicator` changes it.
struct Membership {
  Member self;
  std::optional<ActiveEpoch> active;
  /// The active epoch, or zero if this node is a member or the standby of a candidate. Each append reads it.
  Epoch spare_epoch{};

  [[nodiscard]] Epoch get_active_epoch() const { return active ? active->epoch : Epoch{}; }
  /// Returns true if commits wait for this node, as the primary or the standby.
  [[nodiscard]] bool is_member() const { return active && active->find_member(self.node) != nullptr; }
};

}  // namespace rwal
