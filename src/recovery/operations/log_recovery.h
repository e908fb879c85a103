#pragma once

#include <functional>

#include "recovery/operations/log_host.h"
#include "recovery/operations/log_setup.h"

namespace rwal {

struct RecoveryRequest {
  std::optional<uint64_t> accepted_lsn;
  std::vector<std::string> assumed_stopped;
  bool keeps_unverified = false;
  bool discards_unverified = false;
  bool abandons_archive = false;
  /// Receives the description of what is kept and what may be lost, before any change.
  std::function<Result<void>(std::string_view)> report_plan;
};

/// Continues the log of the host's node under a new log_id. Changes nothing unless `accepted_lsn` is the last
/// lsn that is kept. `archive` may be null.
Result<ContinuedLog> recover_stored_log(LogHost& host, ObjectStore* archive, const RecoveryRequest& request);

/// Release 0.3 and earlier did not record whether a command has finished. Their successor `log_id` counts as
/// an interrupted recovery if etcd's `record` names it, and it has this log_name and no object. One that only
/// `archive` names may be a finished restore with another etcd.
Result<bool> is_attempt_of_earlier_release(const ClusterConfig& config, const EpochRecord& record,
                                           ObjectStore& archive, LogId log_id);

}  // namespace rwal
