#pragma once

#include "config/config.h"

namespace rwal {

struct ReinstatementRequest {
  std::string log_id_text;  ///< Selects the archived log, if etcd has no record of it.
  std::vector<std::string> assumed_stopped;
};

struct ReinstatedLog {
  LogId log_id;
  bool was_superseded = false;
  bool has_record = false;
};

/// Ends the successor of a superseded log, and cancels the marks that prevent that log from starting.
Result<ReinstatedLog> reinstate_log(const ClusterConfig& config, const ReinstatementRequest& request);

}  // namespace rwal
