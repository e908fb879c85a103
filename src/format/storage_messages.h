#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "format/batch.h"

// The values that the replication state machine and the log store exchange.

namespace rwal {

/// A batch occupies at most its size plus this many bytes of a segment, for framing and padding.
inline constexpr uint64_t kMaxFlushOverheadBytes = 4 * kKiB + 256;

/// The range of sizes of one background read or prewrite. At the upper end, the fixed cost of the flush
/// between two of them is a small part of a disk's time.
inline constexpr uint64_t kMinIoBytes = 256 * kKiB;
inline constexpr uint64_t kMaxIoBytes = 4 * kMiB;

/// In a volume, the space that a log reserves for each class of its entries. One overlong commit may exceed
/// the reserve, and takes space that no log has been granted.
inline constexpr uint64_t kSharedSpaceUnitBytes = 32 * kKiB;
inline constexpr uint64_t kSharedCommitReserveBytes = 16 * kKiB;

/// The metadata that control records built up.
struct Snapshot {
  /// `state` covers the committed log through here. It is beyond the log's end while a node catches up.
  LogPosition applied;
  LogPosition trimmed;  ///< Batches through here are no longer needed. Never beyond `applied`.
  SharedBytes state;    ///< Opaque to the store.
};

struct AppendBatch {
  Batch batch;
  bool is_background = false;  ///< No commit waits for it, so the batches of other logs may go first.
};

/// Removes all batches after `end`, which is never before the last snapshot's `applied` position.
struct TruncateLog {
  LogPosition end;
};

/// Makes `snapshot` durable, then recycles the segments that end at or before `snapshot.trimmed`. If the log
/// ends before `snapshot.trimmed`, this is a reseed: the log becomes empty and continues from there.
struct SaveSnapshot {
  Snapshot snapshot;
};

/// A flush that uses no log space. It shows that an idle disk still works.
struct ProbeDisk {};

using StorageCommand = std::variant<AppendBatch, TruncateLog, SaveSnapshot, ProbeDisk>;

/// The retained batches after `start` through `end` cannot be read.
struct DamagedRange {
  LogPosition start;
  LogPosition end;

  friend bool operator==(const DamagedRange&, const DamagedRange&) = default;
};

/// Damage after the snapshot, at which a recovery would end the log. A repair closes the gap, and so does a
/// snapshot that is applied through `end_index`.
struct ReplayGap {
  LogPosition acknowledged_end;  ///< Later batches were flushed behind the gap, and must not be acknowledged.
  BatchIndex end_index;

  friend bool operator==(const ReplayGap&, const ReplayGap&) = default;
};

/// Lower bounds on `StorageState::free_bytes`. The store adds segments beyond its budget to keep them.
struct SpaceReserve {
  uint64_t min_free_bytes = 0;
  uint64_t initial_free_bytes = 0;  ///< Applies when the store opens, and shrinks by the size of each flush.
  /// The space that the largest batch needs. With less, the store removes padding and adds a segment.
  uint64_t batch_bytes = 0;
  /// The store adds no segment that makes its files exceed the budget by more than 5% plus this.
  uint64_t max_excess_bytes = UINT64_MAX / 2;
  uint64_t control_free_bytes = 0;  ///< Applies until a third of `max_excess_bytes` remains.
  uint64_t commit_free_bytes = 0;   ///< The space that a commit needs. No segment is added for it.

  [[nodiscard]] uint64_t get_bytes() const { return std::max(min_free_bytes, initial_free_bytes); }
};

struct StorageState {
  LogPosition durable_end;
  /// The size of all segments that the budget, or a full file system, allows.
  uint64_t capacity_bytes = 0;
  uint64_t segment_bytes = 0;
  /// The rest of the current segment plus all unused segments, prewritten or not.
  uint64_t free_bytes = 0;
  uint64_t unprepared_bytes = 0;
  bool is_file_system_full = false;
  /// The end of each retained segment before the current one, oldest first.
  std::vector<LogPosition> segment_ends;
  std::optional<DamagedRange> damaged_range;  ///< The oldest one.
  uint64_t flush_count = 0;                   ///< Flushes of batches since the process started.
  uint64_t extra_free_bytes =
      0;  ///< The part of `free_bytes` that is beyond the budget. Commits never use it.
  bool has_unprepared_segment = false;  ///< Also one beyond the budget, or on a full file system.
  /// Prewritten space for batches that another node already has. It can be beyond the budget.
  uint64_t catch_up_bytes = 0;
  /// The budget is used up, and padding takes a segment. Only batches that a snapshot covers are compacted.
  bool needs_compaction = false;
  /// The current segment is damaged. `damaged_range` includes it once the log has space to leave it.
  bool is_current_segment_damaged = false;
  std::optional<ReplayGap> replay_gap;
  /// Prewritten space for a log that exceeds `catch_up_bytes` even without padding, as after a budget change.
  uint64_t excess_catch_up_bytes = 0;
  bool lacks_descriptors = false;  ///< The last prewrite failed at a limit on file descriptors.
  /// The log is in the node's volume, which prewrites and scrubs by itself. `capacity_bytes` then depends on
  /// the other logs, the writable bytes are the log's grant, and `segment_bytes` grows with the log.
  bool is_shared = false;
  /// In a volume: how much of the log should be trimmed, as far as it is released, to make room for other
  /// logs.
  uint64_t requested_trim_bytes = 0;
  bool needs_snapshot = false;  ///< A copy of the stored snapshot is damaged.

  /// Returns the part of `free_bytes` that is prewritten, and can be used even if the file system becomes
  /// full.
  [[nodiscard]] uint64_t get_writable_bytes() const {
    return subtract_saturating(free_bytes, unprepared_bytes);
  }

  friend bool operator==(const StorageState&, const StorageState&) = default;
};

/// Replaces these two members of the last `StorageState`. Its other members, including the writable space,
/// also hold after the new `durable_end`.
struct DurableProgress {
  LogPosition durable_end;
  uint64_t flush_count = 0;
};

/// Recovery found that the log continued durably after `durable_end`, but cannot be replayed. The store keeps
/// those bytes until the first append, truncation or reseed.
struct TailDamage {
  /// The highest `BatchHeader::commit_batch_index` among the readable batches after the damage.
  BatchIndex commit_batch_index;
};

struct OpenedStore {
  StorageState state;
  std::optional<TailDamage> tail_damage;
};

/// Selects the batch with this index, or the batch that holds the commit with this lsn.
using ReadStart = std::variant<BatchIndex, Lsn>;

/// Returns true if the log prefix through `end` holds the batch that `start` selects.
inline bool is_within(ReadStart start, const LogPosition& end) {
  const auto* lsn = std::get_if<Lsn>(&start);
  return lsn != nullptr ? *lsn <= end.lsn : std::get<BatchIndex>(start) <= end.batch_index;
}

/// Who waits for a read.
enum class ReadPriority : uint8_t {
  kBackground,  ///< A reader, a repair or the archive. The read yields to commits.
  kCatchUp,     ///< A spare, without which the log may be unable to fail over.
  kCommitPath,  ///< Commits, which resume when the follower has caught up. The read must not be paced.
};

/// Reads consecutive durable batches: at least one, and more until they occupy about `max_bytes` of their
/// files. With zero, the store reads one extent.
struct ReadRequest {
  ReadStart start;
  uint64_t max_bytes = 0;
  ReadPriority priority = ReadPriority::kBackground;
  BatchIndex last_batch_index{UINT64_MAX};  ///< Later batches are not needed, but may be returned.
  /// Only for the archive, with a `BatchIndex` start: selects only the first batch that is not earlier, if
  /// there is one through `last_batch_index`.
  std::optional<Duration> min_unix_time;
  uint64_t max_io_bytes = kMaxIoBytes;  ///< The store divides the read, so that flushes can run in between.
};

/// Receives the stored state during recovery: the snapshot, if any, then each batch after its `applied`.
class RecoveryHandler {
 public:
  virtual ~RecoveryHandler() = default;
  virtual Result<void> restore_snapshot(const Snapshot& snapshot) = 0;
  virtual void replay_batch(const Batch& batch) = 0;
};

}  // namespace rwal
