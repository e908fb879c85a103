#pragma once

#include "placement/replica_placer.h"

// The controller's decisions, as pure functions. A *move* adds a replica on its target, and drops the one on
// its source from the catalog once the new one is synchronized. The source then hands its role over and
// deletes its data, under rules of its own. No decision here can therefore lose a commit.

namespace rwal {

/// The limits on the moves of logs that can still commit.
inline constexpr size_t kMaxMovesPerTarget = 16;
/// Of those. Each takes seconds, and all moves to a node share one `catch_up_rate`.
inline constexpr size_t kMaxHeavyMovesPerTarget = 4;
inline constexpr size_t kMaxMovesPerSource = 48;

/// What the controller's node has observed.
struct ControllerInput {
  PlacementLimits limits;
  std::set<std::string> lost_nodes;  ///< Unreachable for `replacement_delay`.

  friend bool operator==(const ControllerInput&, const ControllerInput&) = default;
};

/// Cancels the moves that have lost their reason or their target, and starts new ones: first those that
/// restore redundancy, then those of a drain, then those that balance traffic and replica counts.
void plan_moves(Catalog& catalog, const ControllerInput& input, const ClusterLoad& load = {});

/// Ends the move of `log` to `target`, if that is still its move. `target` takes the source's preferred role.
void finish_move(CatalogLog& log, const std::string& target);

}  // namespace rwal
