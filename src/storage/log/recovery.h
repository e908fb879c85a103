#pragma once

#include <deque>
#include <map>

#include "storage/log/metadata_files.h"

namespace rwal {

/// Segment files by number.
using SegmentFiles = std::map<uint64_t, std::shared_ptr<File>>;

struct RecoveredLog {
  std::deque<Segment> segments;
  LogPosition end;
  uint64_t last_segment_sequence = 0;
  std::optional<TailDamage> tail_damage;
  SegmentFiles unused_files;
  /// A segment file gets its name when it is complete, so these have been truncated. They count as lost.
  std::vector<std::string> short_file_names;
};

/// Finds the log from `stored` and the first block of each segment file, and replays the part after the
/// snapshot to `handler`. Writes nothing.
Result<RecoveredLog> recover_log(FileSystem& files, const StoredSnapshot& stored, uint64_t segment_bytes,
                                 RecoveryHandler& handler);

}  // namespace rwal
