#pragma once

#include <deque>

#include "replica/log/log_state.h"
#include "storage/log/metadata_files.h"

namespace rwal {

struct StoredSegment {
  Segment segment;
  LogPosition end;
};

/// What a node would recover from a data directory.
struct StoredLog {
  StoreIdentity identity;
  LogPosition end;
  /// Includes batches that are not known to be committed. It ends after `end` if the snapshot does.
  LogState state;
  LogPosition committed_end;                 ///< As far as the snapshot and the batch headers show.
  std::deque<LogPosition> uncommitted_ends;  ///< Of each later batch.
  std::vector<StoredSegment> segments;       ///< Those that hold an untrimmed batch.
  bool is_tail_damaged = false;
  uint32_t directory_version = 0;
  std::vector<std::string> short_file_names;

  /// Returns false for a directory that `rwal recover` or `rwal restore` has written, until its log starts.
  [[nodiscard]] bool has_own_epoch() const {
    return !state.history.empty() && state.history.back().start.log_id == identity.log_id;
  }
};

/// Sets `state`, `committed_end` and `uncommitted_ends` of `log`. Ignores the batches after `max_index`.
class StoredLogBuilder final : public RecoveryHandler {
 public:
  StoredLogBuilder(StoredLog& log, BatchIndex max_index) : log_(log), max_index_(max_index) {}

  Result<void> restore_snapshot(const Snapshot& snapshot) override;
  void replay_batch(const Batch& batch) override;

 private:
  StoredLog& log_;
  BatchIndex max_index_;
};

/// Writes nothing. Fails with kNotFound if `files` holds no log. Ignores the batches after `max_index`,
/// except in `segments`.
Result<StoredLog> read_stored_log(FileSystem& files, BatchIndex max_index = BatchIndex{UINT64_MAX});

/// Writes a damaged or missing identity again if the last epoch of the stored log has `log_id`. Otherwise
/// fails without a change.
Result<void> restore_lost_identity(FileSystem& files, LogId log_id);

struct BatchLocation {
  std::string file_name;
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};

/// Finds the batch with the commit `lsn`. Its segment must be intact.
Result<BatchLocation> locate_stored_batch(const StoredLog& log, Lsn lsn);

struct SegmentDamage {
  DamagedRange range;
  std::string description;
};

/// Verifies every batch of every segment, and returns the damaged segments, oldest first.
/// Fails with kUnsupportedVersion for intact data of a later release.
Result<std::vector<SegmentDamage>> find_damaged_segments(const StoredLog& log);

/// Returns one line for each of `damages`, each short segment file and a damaged tail.
std::string format_damage(const StoredLog& log, std::span<const SegmentDamage> damages);

}  // namespace rwal
