#pragma once

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"
#include "recovery/stopped_replica.h"

namespace rwal {

struct TrimCheck {
  std::vector<UploadJob> uploads;  ///< Replace the damaged objects whose batches the directory still has.
  std::string report;              ///< One line for each range that is damaged in both places.
};

/// Reads the archived batches that a trim of `log` through `trim_end` would remove. Fails with kCorruption if
/// the directory has the only intact copy of one, and cannot replace its object. Writes nothing.
Result<TrimCheck> check_recovery_trim(ObjectStore& archive, const StoppedReplica& replica,
                                      const StoredLog& log, std::span<const SegmentDamage> damages,
                                      const LogPosition& trim_end);

/// Stores the objects of `uploads`, and reads their batches again.
Result<void> replace_damaged_objects(ObjectStore& archive, const StoredLog& log,
                                     std::span<const UploadJob> uploads);

}  // namespace rwal
