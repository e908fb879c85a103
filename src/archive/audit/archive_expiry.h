#pragma once

#include "archive/read/archive_reader.h"

namespace rwal {

/// Returns the end of the last object before the first point that `is_kept` selects, and at least the end of
/// the history that has already expired.
Result<ChainPoint> find_expiry_end(ArchiveReader& reader, const ObjectLocator::PointPredicate& is_kept);

/// Deletes the objects and snapshots of a log and of its ancestors in the same store that end at or before
/// `expired`. Returns the number of data objects. Can be repeated after an interruption.
Result<uint64_t> delete_expired_objects(ObjectStore& store, LogId log_id, const LogPosition& expired);

}  // namespace rwal
