#pragma once

#include <functional>

#include "recovery/operations/log_setup.h"

namespace rwal {

struct RecoveryRequest {
  std::string node;
  std::optional<uint64_t> accepted_lsn;
  std::vector<std::string> assumed_stopped;
  bool keeps_unverified = false;
  bool discards_unverified = false;
  bool abandons_archive = false;
  /// Receives the description of what is kept and what may be lost, before any change.
  std::function<Result<void>(std::string_view)> report_plan;
};

/// Continues the log in the node's data directory under a new log_id. Changes nothing unless `accepted_lsn`
/// is the last lsn that is kept.
Result<ContinuedLog> recover_stored_log(const ClusterConfig& config, const RecoveryRequest& request);

}  // namespace rwal
