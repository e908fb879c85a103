#pragma once

#include "format/control_record.h"
#include "format/storage_messages.h"

// The blocking jobs that a node's archiver submits, and their results.

namespace rwal {

// A node passes these from one job to the next, and does not know their contents.
struct ObjectHeader;
struct ObjectContent;
struct ObjectName;

/// A full object that follows `start` ends with the batch that reaches this log offset.
inline uint64_t get_object_end_offset(const LogPosition& start, uint64_t object_bytes) {
  return (start.offset / object_bytes + 1) * object_bytes;
}

/// Reads and hashes the first object of the committed batches after `start` through `end`.
struct UploadJob {
  ChainPoint previous;  ///< The end of the chain that the upload continues. Before `start` after a gap.
  LogPosition start;
  LogPosition end;
  ArchiveExtent extent;
  std::vector<Batch> cached_batches;  ///< A prefix of the range. The rest is read from the local log.
  std::optional<Snapshot> snapshot;
  std::vector<TimeRunStart> time_runs;
  uint64_t max_io_bytes = kMinIoBytes;  ///< For reads of the local log.
  /// Of the object that ends at `previous`. If it is null, the job reads it from the store.
  std::shared_ptr<const ObjectHeader> previous_header;
  std::optional<Duration> gap_unix_time;  ///< See `ObjectHeader`.
};

struct PreparedObject {
  ChainPoint end;
  std::shared_ptr<const ObjectHeader> header;
  std::shared_ptr<ObjectContent> content;
  Duration core_wait_time{};  ///< How long the thread of the job was runnable without a core.
};

/// Compresses and stores a prepared object, and the snapshot of its `UploadJob`.
struct PutJob {
  std::shared_ptr<ObjectContent> content;
};

/// Writes the index entry of a stored object.
struct IndexJob {
  std::shared_ptr<const ObjectName> name;
};

/// Downloads the objects after `start` through `end`, and verifies every byte and their chain. Fails with
/// kCorruption if they must be uploaded again.
struct VerificationJob {
  ChainPoint start;
  ChainPoint end;
};

/// The state of a repeated search of the recycled history for commits that the store lacks.
struct LossScan {
  std::map<Lsn, Lsn> lost_ranges;  ///< The last lsn of each range, by its first.
  Lsn scanned_lsn;                 ///< The progress of the current pass; 0 between passes.
};

/// Checks that the store still has the objects at both ends of the recycled and of the live part of `view`.
struct StoreCheckJob {
  ArchiveView view;
  LogPosition live_start;                   ///< Later batches can be uploaded again.
  std::optional<BatchIndex> suspect_index;  ///< A live batch that another node did not find.
  bool skips_older_ends = false;  ///< Of the four ends only the head is checked, which needs no search.
  LossScan loss_scan;             ///< Is continued unless `skips_older_ends`.
  std::vector<EpochHistoryEntry> epochs;
};

struct StoreCheck {
  std::optional<BatchIndex> missing_live_index;
  Lsn lost_lsn;  ///< If nonzero, the store lacks recycled history, at least this commit.
  bool has_other_branch = false;
  /// The last batch of an object beyond the head. 0 if there is none, or if `has_other_branch`.
  BatchIndex unrecorded_index;
  LossScan loss_scan;
};

/// A `RecyclingCheckJob` downloads this many full objects at once.
inline constexpr uint64_t kObjectsPerRecyclingCheck = 8;

/// Downloads the recorded objects with the batches after `start` through `end`, and verifies every byte.
struct RecyclingCheckJob {
  ArchiveView view;
  LogPosition start;
  ChainPoint end;
};

struct RecyclingCheck {
  std::optional<BatchIndex> missing_index;  ///< A batch that no intact object holds.
};

/// Extends `view.extent.legacy_digested` by a bounded number of bytes.
struct LegacyDigestJob {
  ArchiveView view;
};

/// Reports whether the log depends on the archive that `rwal restore --source` read.
struct HistoryCopyJob {
  bool copies_objects = false;  ///< Also copies a bounded number of inherited objects to the log's own store.
  BatchIndex expired_index;     ///< The batches through here are not copied.
  BatchIndex resume_index;      ///< If nonzero, the job continues after this batch, beyond a lost object.
  BatchIndex known_lost_index;  ///< The objects after this lost batch have been copied.
  std::vector<EpochHistoryEntry> epochs;
};

enum class HistoryOwnership : uint8_t {
  kOwned,
  kCopying,
  kShared,
  kUnknown,  ///< The log's marker is unreadable.
};

struct HistoryCopyProgress {
  HistoryOwnership ownership = HistoryOwnership::kOwned;
  Lsn copied_lsn;  ///< The end of the prefix that the log's own store has.
  Lsn inherited_lsn;
  bool has_other_marker = false;  ///< With `kUnknown`: the parent of the log may be in its own store.
  BatchIndex resume_index;        ///< For the next job. 0 unless it must continue beyond a lost object.
  BatchIndex lost_index;          ///< If nonzero, the first batch that the job found in neither store.
  std::optional<Error> error;     ///< The cause of that loss, or of the job's early end.
};

using ArchiveJob = std::variant<UploadJob, PutJob, IndexJob, VerificationJob, StoreCheckJob, LegacyDigestJob,
                                HistoryCopyJob, RecyclingCheckJob>;
/// Has the same index as its job.
using ArchiveJobResult = std::variant<Result<PreparedObject>, Result<IndexJob>, Result<void>,
                                      Result<ArchiveRecord>, Result<StoreCheck>, Result<LegacyDigestRecord>,
                                      Result<HistoryCopyProgress>, Result<RecyclingCheck>>;

}  // namespace rwal
