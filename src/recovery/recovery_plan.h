#pragma once

#include "archive/store/object_store.h"
#include "format/archive_jobs.h"
#include "recovery/stopped_replica.h"

namespace rwal {

struct RecoveryOptions {
  EpochRecord record;              ///< Empty if etcd has none.
  ObjectStore* archive = nullptr;  ///< Null without `archive_url`.
  /// Keeps the commits that may have been confirmed, or else replaced by a later epoch.
  bool keeps_unverified = false;
  Epoch probed_epoch;  ///< The highest epoch on the disk of another node that answered.
};

struct RecoveryPlan {
  LogState state;      ///< Of the recovered log. Through its end, it equals the log that clients have seen.
  std::string report;  ///< What is kept and what may be lost, as lines of text.
  /// `RecoveryOptions::keeps_unverified` decides whether some commits are kept.
  bool has_unverified_commits = false;
  std::vector<UploadJob> uploads;  ///< Must be stored before the directory is trimmed.
};

/// Decides which part of `log`, read from `replica`, `rwal recover` keeps. Writes nothing.
Result<RecoveryPlan> plan_recovery(const StoppedReplica& replica, const StoredLog& log,
                                   const RecoveryOptions& options);

}  // namespace rwal
