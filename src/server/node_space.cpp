#include "server/node_space.h"

#include <algorithm>

namespace rwal {

void NodeSpace::limit_initial_log(StorageState& state, uint64_t min_writable_bytes) {
  if (node_budget_ == 0) return;
  constexpr uint64_t kSnapshotFileBytes = 20 * kMiB;
  // One segment may be partly prewritten.
  const uint64_t file_bytes = subtract_saturating(state.capacity_bytes, state.unprepared_bytes) +
                              kSnapshotFileBytes + state.segment_bytes;
  initial_log_bytes_.store(file_bytes, std::memory_order_relaxed);
  const uint64_t volume_bytes = volume_bytes_;
  if (volume_bytes == 0) return;

  // Released commits must not take the space of the other logs.
  if (const uint64_t used_bytes = subtract_saturating(state.capacity_bytes, state.free_bytes);
      used_bytes > node_budget_ / 8)
    state.requested_trim_bytes = used_bytes - node_budget_ / 16;
  const uint64_t unused_bytes =
      subtract_saturating(node_budget_, file_bytes + std::max(volume_bytes, get_min_volume_bytes()));
  const uint64_t excess_bytes = std::min(
      subtract_saturating(state.unprepared_bytes, unused_bytes / state.segment_bytes * state.segment_bytes),
      state.free_bytes);
  if (excess_bytes == 0 || state.get_writable_bytes() < min_writable_bytes) return;
  state.capacity_bytes -= excess_bytes;
  state.free_bytes -= excess_bytes;
  state.unprepared_bytes -= excess_bytes;
  state.has_unprepared_segment = state.unprepared_bytes > 0;
}

uint64_t NodeSpace::get_max_volume_bytes() const {
  if (node_budget_ == 0) return UINT64_MAX;
  return std::max(subtract_saturating(node_budget_, initial_log_bytes_), get_min_volume_bytes());
}

}  // namespace rwal
