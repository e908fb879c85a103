#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace rwal {

inline constexpr uint64_t kMinLogBudget = 256 * kMiB;
inline constexpr uint64_t kMaxLogBudget = 1024 * kGiB;

struct NodeConfig {
  std::string name;
  std::string rack;
  std::string address;          ///< HOST:PORT at which clients and peers reach the node.
  std::string listen_address;   ///< Defaults to `address`.
  std::string metrics_address;  ///< Serves /metrics, /livez and /readyz. Empty disables them.
  std::filesystem::path data_directory;
  std::optional<TlsOptions> tls;
};

struct EtcdConfig {
  std::vector<std::string> endpoints;  ///< URLs.
  std::optional<TlsOptions> tls;
  std::string user;  ///< Empty without etcd's authentication.
  std::filesystem::path password_file;
};

struct DiskModelConfig {
  Duration flush_delay{};
  uint64_t bandwidth = 0;  ///< Bytes per second; 0 is unlimited.
};

/// The contents of cluster.toml. Relative paths are resolved against the file's directory.
struct ClusterConfig {
  std::string log_name = "default";  ///< Of the initial log. Selects its etcd key.
  std::string cluster_name;          ///< Empty selects `log_name`. Use `get_cluster_name`.
  uint64_t log_budget = 4'000'000'000;
  uint64_t node_budget = 0;  ///< The space of a node's volume. 0 selects what one log of `log_budget` needs.
  uint64_t max_commit_bytes = kMiB;
  uint64_t max_connections = 16384;
  uint64_t network_threads = 0;  ///< 0 derives the count from the number of cores.
  Duration poll_duration{};
  Duration failure_timeout = std::chrono::milliseconds(250);
  Duration replacement_delay = std::chrono::minutes(10);
  uint64_t catch_up_rate = 200'000'000;  ///< In bytes per second.
  std::string archive_url;  ///< As written, so that nodes can compare it. See `resolve_url_paths`.
  std::filesystem::path base_directory;  ///< The directory of the file.
  Duration min_archive_retention = std::chrono::days(30);
  bool allow_insecure_network = false;
  bool allow_fault_injection = false;
  bool allow_benchmark = false;
  bool allow_start_without_archive = false;
  DiskModelConfig disk_model;
  EtcdConfig etcd;
  std::optional<TlsOptions> client_tls;
  std::filesystem::path deny_list_file;
  /// The certificate names that may open a writer name, by writer name.
  std::map<std::string, std::vector<std::string>> writer_certificates;
  std::vector<NodeConfig> nodes;

  /// Returns the name that certificates carry, and that selects the catalog in etcd.
  [[nodiscard]] const std::string& get_cluster_name() const {
    return cluster_name.empty() ? log_name : cluster_name;
  }
};

/// Parses and validates a file. Each of `overrides` is KEY=VALUE. Fails with kInvalidArgument.
Result<ClusterConfig> load_config(const std::filesystem::path& path,
                                  const std::vector<std::string>& overrides = {});

/// Like `load_config`, but reads only `log_name`, `deny_list_file`, `client.*` and the address of each node.
/// Other keys may be missing, invalid, or from a later release.
Result<ClusterConfig> load_client_config(const std::filesystem::path& path);

Result<std::string> read_config_text(const std::filesystem::path& path);

/// Like `load_config` for the contents of the file at `path`, which need not exist.
Result<ClusterConfig> parse_config(std::string_view text, const std::filesystem::path& path,
                                   const std::vector<std::string>& overrides = {});

/// Returns the TOML document `text` with each KEY=VALUE of `overrides` set in it. Drops comments.
Result<std::string> edit_config(std::string_view text, const std::vector<std::string>& overrides);

Result<NodeConfig> find_node(const ClusterConfig& config, std::string_view name);

/// Returns the archive `url` with each relative `ca_file` and `credentials_file` resolved against
/// `directory`.
std::string resolve_url_paths(std::string url, const std::filesystem::path& directory);

/// Splits a comma-separated list.
std::vector<std::string> split_list(const std::string& text);

/// Checks the name of a log, node or rack: 1 to 64 letters, digits, '-' or '_'.
Result<void> validate_identifier(std::string_view name);
/// Checks that `address` is HOST:PORT, with an IPv6 host in brackets.
Result<void> validate_address(std::string_view address);

}  // namespace rwal
