#pragma once

#include <string>
#include <vector>

#include "cli/options.h"
#include "config/config.h"
#include "rwal/client.h"

namespace rwal {

/// `--config` and `--set`, for a command that needs the whole configuration.
class ConfigOptions {
 public:
  void declare_options(OptionList& options);
  /// Also declares `--log`, which `load_config` accepts only for the initial log.
  void declare_log_options(OptionList& options);
  [[nodiscard]] Result<ClusterConfig> load_config() const;
  /// For a command that can also act on a catalog log.
  [[nodiscard]] Result<ClusterConfig> load_config_for_any_log() const;
  /// Returns an empty string if `--log` is absent, or names the initial log of `config`.
  [[nodiscard]] std::string get_catalog_log_name(const ClusterConfig& config) const {
    return log_name_ == config.log_name ? "" : log_name_;
  }
  [[nodiscard]] bool has_log_name() const { return !log_name_.empty(); }

 private:
  std::string log_name_;
  std::string config_path_;
  std::vector<std::string> overrides_;
};

/// `--config`, `--log`, `--servers`, `--tls-*` and `--timeout`, for a command that is a client of the nodes.
class ConnectionOptions {
 public:
  explicit ConnectionOptions(Duration default_timeout = kDefaultTimeout) : timeout_(default_timeout) {}

  void declare_options(OptionList& options);
  /// Omits `--log`, for a command that acts on the whole cluster.
  void declare_cluster_options(OptionList& options);
  [[nodiscard]] Result<ClientOptions> get_client_options() const;
  /// Empty without `--config`.
  [[nodiscard]] const std::string& get_config_path() const { return config_path_; }
  /// Empty without `--log`.
  [[nodiscard]] const std::string& get_log_name() const { return log_name_; }
  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  std::string config_path_;
  std::string log_name_;
  std::string servers_;
  TlsOptions tls_;
  Duration timeout_;
};

/// Declares `--log`.
void declare_log_option(OptionList& options, std::string& log_name);

void declare_assume_stopped(OptionList& options, std::vector<std::string>& nodes);

}  // namespace rwal
