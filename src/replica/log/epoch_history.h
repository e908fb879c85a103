#pragma once

#include <algorithm>

#include "format/log_position.h"

namespace rwal {

/// Returns true if the log whose epochs start at `history` contains the batch that ends at `position`. The
/// last epoch of `history` has no end: its primary may still be appending.
template <typename History>
bool is_in_history(const LogPosition& position, const History& history) {
  const auto next = std::partition_point(history.begin(), history.end(), [&](const auto& boundary) {
    return boundary.start_batch_index <= position.batch_index;
  });
  return next != history.begin() && std::prev(next)->epoch == position.epoch;
}

}  // namespace rwal
