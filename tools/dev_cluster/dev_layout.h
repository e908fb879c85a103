#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"

namespace rwal {

/// The arguments of `rwal dev`. An absent value is that of the existing cluster, or the default.
struct DevOptions {
  std::string directory;
  std::optional<uint64_t> node_count;
  std::optional<uint64_t> rack_count;
  std::optional<uint64_t> etcd_member_count;
  std::optional<uint64_t> base_port;
  uint64_t log_count = 0;
  std::vector<std::string> overrides;
  bool uses_tls = false;
};

struct ProcessCommand {
  std::string name;
  std::vector<std::string> arguments;
};

/// The files, ports and processes of a local cluster.
struct DevLayout {
  std::filesystem::path directory;
  std::filesystem::path config_path;
  std::string config_text;
  ClusterConfig config;
  bool is_archive_new = false;  ///< This start sets or changes `archive_url`.
  std::vector<uint16_t> ports;
  std::vector<ProcessCommand> etcd_commands;
  std::vector<ProcessCommand> node_commands;
};

/// Combines `options` with the directory's cluster.toml, if it exists. Writes nothing.
Result<DevLayout> plan_dev_layout(const DevOptions& options);

}  // namespace rwal
