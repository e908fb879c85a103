#include "replica/service/skipped_range_recorder.h"

#include <algorithm>

namespace rwal {

void SkippedRangeRecorder::handle_tick(std::set<ConnectionId> connections) {
  const LogState& tail = sequencer_.get_tail_state();
  const auto& ranges = tail.engines.skipped_ranges;
  if (!std::ranges::includes(connections_, connections)) {
    for (const auto& [consumer, range] : ranges) pending_consumers_.insert(consumer);
  }
  connections_ = std::move(connections);
  for (; !pending_consumers_.empty(); pending_consumers_.erase(pending_consumers_.begin())) {
    const auto range = ranges.find(*pending_consumers_.begin());
    const auto consumer = tail.consumers.find(*pending_consumers_.begin());
    if (range == ranges.end() || consumer == tail.consumers.end()) continue;
    CheckpointRecord record{consumer->first, consumer->second, range->second};
    record.skipped_range->last_lsn = std::min(range->second.last_lsn, record.lsn);
    // It must not use the reserved space. The next tick repeats a refused record.
    if (!sequencer_.append_record(record, SpaceClass::kCommit)) return;
  }
}

}  // namespace rwal
