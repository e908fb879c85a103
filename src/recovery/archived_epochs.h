#pragma once

#include "archive/read/archive_reader.h"

namespace rwal {

/// Returns the epoch history of the last snapshot that the objects linked from `view` do not contradict, or
/// no epochs. Snapshots in a lost range cannot be attributed to a branch, so this fails with kCorruption if
/// they contradict each other.
Result<ArchivedEpochs> load_archived_epochs(ObjectStore& store, LogId log_id, const ArchiveView& view);

}  // namespace rwal
