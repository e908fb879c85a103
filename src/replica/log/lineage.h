#pragma once

#include <span>
#include <vector>

#include "base/error.h"
#include "format/control_record.h"
#include "rwal/outcome.h"

namespace rwal {

/// The forks that led to this branch. `own_id` is the log_id of this branch, and `named_id` the one that a
/// client gave with a position, or zero.
struct Lineage {
  std::vector<RelatedBranch> branches;

  /// Adds a fork if the last epoch of `history` has another log_id than its predecessor, and then returns
  /// true.
  bool apply_epoch_start(std::span<const EpochHistoryEntry> history);

  /// Fails with kLogMismatch unless the client's commit at `lsn` is certainly that of this branch.
  [[nodiscard]] Result<void> check_position(LogId own_id, LogId named_id, Lsn lsn) const;
  /// For a commit that this branch cannot show, and that another one may have confirmed. Fails with
  /// kLogMismatch unless there is no other branch or the client asks about this one.
  [[nodiscard]] Result<void> check_absent_commit(LogId own_id, LogId named_id,
                                                 const CommitId& commit_id) const;
};

}  // namespace rwal
