#pragma once

#include "archive/audit/archive_audit.h"
#include "replica/log/log_state.h"
#include "rwal/utc_time.h"

namespace rwal {

/// The last commit to restore. At most one member is set; the default is the end of the archive.
struct RestoreTarget {
  std::optional<uint64_t> lsn;
  std::optional<UtcTime> time;
};

/// The initial content of a restored log.
struct RestorePoint {
  LogState state;  ///< Of the whole batches that the log inherits from the archive.
  /// If the target is inside a batch: its commits through the target, as the first batch of the live log.
  std::optional<Batch> partial_batch;
  std::optional<Batch> uncut_batch;  ///< The archived batch that `partial_batch` is a part of.

  [[nodiscard]] Lsn get_last_lsn() const {
    return partial_batch ? partial_batch->get_end().lsn : state.end.lsn;
  }
};

using SharedLsns = std::map<LogId, Lsn>;

/// For `log_id` and each related log in `store`, returns the last lsn through `last_lsn` that both have.
Result<SharedLsns> load_shared_lsns(ObjectStore& store, LogId log_id, Lsn last_lsn);

/// Reads only from the last snapshot before `target` on. Fails with kNotFound if `target` is outside the
/// archived history, and with kTrimmed if it has expired or is in a gap.
Result<RestorePoint> load_restore_point(ArchiveReader& reader, const RestoreTarget& target);

/// Audits the retained history through `point` and `options.tokens`, and rebuilds the state from those
/// batches, because no token covers a snapshot. Returns false if an expiry or a gap precedes `point`, which
/// then keeps the state of its snapshot. Fails like `audit_archive`.
Result<bool> replay_restore_point(ArchiveReader& reader, AuditOptions options, RestorePoint& point);

}  // namespace rwal
