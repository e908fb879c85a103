#pragma once

#include <map>

#include "config/config.h"
#include "config/units.h"

namespace rwal {

/// Returns the text of each setting that changes what clients get from the log when another node becomes the
/// primary, by key.
inline std::map<std::string, std::string> list_shared_settings(const ClusterConfig& config) {
  return {{"allow_benchmark", fmt::to_string(config.allow_benchmark)},
          {"archive_url", config.archive_url},
          {"failure_timeout", format_duration(config.failure_timeout)},
          {"log_budget", format_size(config.log_budget)},
          {"max_commit_bytes", format_size(config.max_commit_bytes)},
          {"max_connections", fmt::to_string(config.max_connections)},
          {"min_archive_retention", format_duration(config.min_archive_retention)}};
}

}  // namespace rwal
