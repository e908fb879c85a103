#pragma once

#include "recovery/operations/log_host.h"
#include "recovery/operations/log_setup.h"
#include "recovery/operations/replaced_logs.h"

namespace rwal {

/// A new log that continues the history of another.
struct Branch {
  MetadataReply initial_record;  ///< What etcd had under the log's name when the command started.
  EpochRecord record;
  ParentLog parent;
  Lsn last_lsn;  ///< Of the shared history.
  /// The logs that earlier commands have started instead of `sources`. They end first.
  ReplacedLogs successors;
  ReplacedLogs sources;
  /// Runs once those logs have ended. Fails if the branch was planned from an outdated state. May be empty.
  std::function<Result<void>()> check_plan;
  /// Writes the first primary's store, and whatever else the log needs before it can start.
  std::function<Result<void>()> write_store;
};

/// The transaction of `rwal recover` and `rwal restore`: ends the old logs, writes the marker and the store
/// of the new one, and commits it with `LogHost::commit_record`. Nothing can start the new log before that,
/// and nothing is missing after it. A repeated command ends an interrupted attempt like any other successor.
/// `archive` may be null.
Result<ContinuedLog> create_branch(LogHost& host, ObjectStore* archive, Branch branch);

/// Returns the record under which the next epoch change selects the store of `node`, which has `state`.
EpochRecord create_branch_record(const NodeConfig& node, const LogState& state, Epoch reserved_epoch);

/// Returns etcd's record. Fails if another log has taken its name, or has run, since it was `initial`.
Result<MetadataReply> read_unchanged_record(LogHost& host, const EpochRecord& initial);

}  // namespace rwal
