#include "cli/cluster_options.h"

#include <cstdlib>

#include "config/units.h"
#include "pki/tls_context.h"

namespace rwal {
namespace {

constexpr Duration kMaxTimeout = std::chrono::hours(24);

void add_config_option(OptionList& options, std::string& config_path) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  if (const char* default_path = std::getenv("RWAL_CONFIG")) config_path = default_path;
  options.add_option("--config", config_path, "Cluster configuration file; the default is $RWAL_CONFIG")
      .set_value_name("FILE");
}

}  // namespace

void ConfigOptions::declare_options(OptionList& options) {
  add_config_option(options, config_path_);
  options.add_option("--set", overrides_, "Override a configuration key; repeatable")
      .set_value_name("KEY=VALUE");
}

void ConfigOptions::declare_log_options(OptionList& options) {
  declare_options(options);
  declare_log_option(options, log_name_);
}

Result<ClusterConfig> ConfigOptions::load_config_for_any_log() const {
  if (config_path_.empty())
    return make_error(ErrorCode::kInvalidArgument, "--config is required unless RWAL_CONFIG is set");
  return rwal::load_config(config_path_, overrides_);
}

Result<ClusterConfig> ConfigOptions::load_config() const {
  RWAL_ASSIGN_OR_RETURN(ClusterConfig config, load_config_for_any_log());
  if (get_catalog_log_name(config).empty()) return config;
  return make_error(
      ErrorCode::kInvalidArgument,
      "this command cannot act on --log {}, but only on the initial log, log_name={}; nothing was "
      "changed",
      log_name_, config.log_name);
}

void ConnectionOptions::declare_options(OptionList& options) {
  declare_cluster_options(options);
  declare_log_option(options, log_name_);
}

void ConnectionOptions::declare_cluster_options(OptionList& options) {
  add_config_option(options, config_path_);
  options.add_option("--servers", servers_, "Node addresses; overrides those of --config")
      .set_value_name("HOST:PORT,...");
  options.add_option("--tls-ca", tls_.ca_file, "PEM certificate of the authority; overrides client.tls")
      .set_value_name("FILE");
  options.add_option("--tls-certificate", tls_.certificate_file, "PEM certificate of this client")
      .set_value_name("FILE");
  options.add_option("--tls-key", tls_.key_file, "PEM private key of this client").set_value_name("FILE");
  options.add_option("--timeout", timeout_, "Timeout of each commit or request");
}

Result<ClientOptions> ConnectionOptions::get_client_options() const {
  if (timeout_ <= Duration::zero() || timeout_ > kMaxTimeout) {
    return make_error(ErrorCode::kInvalidArgument, "--timeout {} must be above 0s and at most {}",
                      format_duration(timeout_), format_duration(kMaxTimeout));
  }
  ClientOptions options;
  if (!config_path_.empty()) {
    RWAL_ASSIGN_OR_RETURN(options, load_client_options(config_path_));
  }
  if (!log_name_.empty()) options.log_name = log_name_;
  if (!servers_.empty()) options.servers = split_list(servers_);
  if (options.servers.empty())
    return make_error(ErrorCode::kInvalidArgument,
                      "--config or --servers is required unless RWAL_CONFIG is set");
  for (const std::string& address : options.servers) RWAL_RETURN_IF_ERROR(validate_address(address));

  TlsOptions tls = options.tls.value_or(TlsOptions{});
  size_t file_count = 0;
  for (const auto field : {&TlsOptions::ca_file, &TlsOptions::certificate_file, &TlsOptions::key_file}) {
    if (!(tls_.*field).empty()) tls.*field = tls_.*field;
    if (!(tls.*field).empty()) ++file_count;
  }
  if (file_count == 3) {
    options.tls = tls;
  } else if (file_count != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--tls-ca, --tls-certificate and --tls-key require each other");
  }
  // `Client::connect` reports a missing file.
  if (std::error_code error; options.tls && std::filesystem::exists(options.deny_list_file, error)) {
    const std::string text = read_credential_file("deny_list_file", options.deny_list_file).value_or("");
    if (const auto list = parse_deny_list(text, [](const std::string&) { return true; }); !list) {
      fmt::print(stderr, "warning: this client skips an entry of deny_list_file={}: {}\n",
                 options.deny_list_file, list.error().message);
    }
  }
  return options;
}

void declare_log_option(OptionList& options, std::string& log_name) {
  Option& option =
      options.add_option("--log", log_name, "The log; the default is log_name").set_value_name("NAME");
  // An empty shell variable must not select the initial log.
  option.assign = [&log_name](const std::string& text) { return validate_identifier(log_name = text); };
}

void declare_assume_stopped(OptionList& options, std::vector<std::string>& nodes) {
  options
      .add_option("--assume-stopped", nodes,
                  "Proceed although this old node is silent or rejects the certificate; repeatable")
      .set_value_name("NODE");
}

}  // namespace rwal
