#include "recovery/stopped_replica.h"

namespace rwal {

std::vector<Batch> DirectoryReplica::read_intact_batches(const StoredLog& log, LogPosition start,
                                                         BatchIndex last_index) const {
  std::vector<Batch> batches;
  for (auto [segment, end] : log.segments) {
    if (end.batch_index <= start.batch_index) continue;
    if (start.batch_index >= last_index || segment.start.batch_index > start.batch_index ||
        !build_index(segment, end, log.identity.segment_bytes))
      break;
    const auto extents = find_extents(
        segment, end,
        {.start = start.batch_index + 1, .max_bytes = UINT64_MAX, .last_batch_index = last_index});
    for (const Batch& batch : read_extents(extents, kMaxIoBytes).value_or(std::vector<Batch>{})) {
      if (batch.is_successor_of(start) && batch.get_index() <= last_index)
        start = batches.emplace_back(batch).get_end();
    }
  }
  return batches;
}

}  // namespace rwal
