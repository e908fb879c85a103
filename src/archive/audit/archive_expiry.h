#pragma once

#include "archive/read/archive_reader.h"

namespace rwal {

/// Returns the end of the last object before the first point that `is_kept` selects, and at least the end of
/// the history that has already expired. `is_kept` must be monotonic along the chain.
Result<ChainPoint> find_expiry_end(ArchiveReader& reader, const ObjectLocator::PointPredicate& is_kept);

/// Returns the index of a batch in the first retained object that has any time at or after `unix_time`, or
/// nothing. Consecutive lost objects count as one. `runs` are all runs of times of the log.
Result<std::optional<BatchIndex>> find_first_recent_object(ArchiveReader& reader,
                                                           std::span<const TimeRun> runs, Duration unix_time);

/// Omits each run that a reset before `cutoff` has ended, if all of its times that reach `cutoff` are after
/// `current_time`, and thus wrong.
Result<std::vector<TimeRun>> remove_corrected_runs(ArchiveReader& reader, std::span<const TimeRun> runs,
                                                   Duration cutoff, Duration current_time);

struct LockedObject {
  ObjectName name;
  std::string lock_description;
};

/// Returns the first object that ends after `start` and at or before `end`, and that the store forbids to
/// delete.
Result<std::optional<LockedObject>> find_first_locked_object(ObjectStore& store, LogId log_id,
                                                             const LogPosition& start, const ChainPoint& end);

/// Returns the number of data objects that `delete_expired_objects` would delete.
Result<uint64_t> count_expired_objects(ObjectStore& store, LogId log_id, const ChainPoint& expired);

/// Stores `snapshot`, the state at the end of an expiry, with the log that holds the next batch.
Result<void> store_expiry_snapshot(ObjectStore& store, LogId log_id, const Snapshot& snapshot);

/// Deletes the objects of a log and of its ancestors in the same store that end at or before `expired`, and
/// the snapshots before it. Returns the number of data objects. Can be repeated after an interruption.
Result<uint64_t> delete_expired_objects(ObjectStore& store, LogId log_id, const ChainPoint& expired);

}  // namespace rwal
