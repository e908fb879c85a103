#pragma once

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "config/config.h"
#include "config/units.h"

namespace rwal {

inline std::string format_writer_certificates(const ClusterConfig& config) {
  std::string text;
  for (const auto& [writer, names] : config.writer_certificates) {
    const std::set<std::string> sorted_names(names.begin(), names.end());
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", writer, fmt::join(sorted_names, ","));
  }
  return text;
}

/// Returns the text of each setting that changes what clients get from the log when another node becomes the
/// primary, by key.
inline std::map<std::string, std::string> list_shared_settings(const ClusterConfig& config) {
  return {{"allow_benchmark", fmt::to_string(config.allow_benchmark)},
          {"allow_start_without_archive", fmt::to_string(config.allow_start_without_archive)},
          {"archive_url", config.archive_url},
          {"failure_timeout", format_duration(config.failure_timeout)},
          {"log_budget", format_size(config.log_budget)},
          {"max_commit_bytes", format_size(config.max_commit_bytes)},
          {"max_connections", fmt::to_string(config.max_connections)},
          {"min_archive_retention", format_duration(config.min_archive_retention)},
          {"writer_certificates", format_writer_certificates(config)}};
}

}  // namespace rwal
