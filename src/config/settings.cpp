#include "config/settings.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/names.h"
#include "config/units.h"
#include "format/commit.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using std::filesystem::path;
using Validator = Result<void> (*)(std::string_view);

constexpr std::string_view kNodesPrefix = "nodes.";
constexpr std::string_view kWriterCertificatesPrefix = "writer_certificates.";

Result<void> validate_nonempty(std::string_view text) {
  if (text.empty()) return make_error(ErrorCode::kInvalidArgument, "the value is empty");
  return {};
}

Result<void> validate_optional_address(std::string_view address) {
  return address.empty() ? Result<void>() : validate_address(address);
}

Result<void> validate_archive_url(std::string_view url) {
  RWAL_RETURN_IF_ERROR(validate_url_size("the URL", url));
  if (url.empty() || url.starts_with("file:///") || url.starts_with("s3://")) return {};
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not file:///ABSOLUTE/PATH or s3://BUCKET/PREFIX",
                    url);
}

Result<void> validate_endpoint(std::string_view url) {
  for (const std::string_view scheme : {"https://", "http://"}) {
    if (url.starts_with(scheme) && validate_address(url.substr(scheme.size()))) return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not https://HOST:PORT or http://HOST:PORT", url);
}

Setting bind_string(std::string key, std::string& target, Validator validate) {
  return {std::move(key), SettingType::kString, [&target, validate](std::string_view text) {
            target = text;
            return validate(text);
          }};
}

Setting bind_string_list(std::string key, std::vector<std::string>& target, Validator validate) {
  return {std::move(key), SettingType::kStringList,
          [&target, validate](std::string_view text) { return validate(target.emplace_back(text)); }};
}

Setting bind_boolean(std::string key, bool& target) {
  return {std::move(key), SettingType::kBoolean, [&target](std::string_view text) -> Result<void> {
            RWAL_ASSIGN_OR_RETURN(target, parse_boolean(text));
            return {};
          }};
}

template <typename Value>
auto make_range_assigner(Value& target, Value minimum, Value maximum, auto parse, auto format) {
  return [=, &target](std::string_view text) -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(target, parse(text));
    if (target >= minimum && target <= maximum) return {};
    return make_error(ErrorCode::kInvalidArgument, "{} is outside the range {} to {}", text, format(minimum),
                      format(maximum));
  };
}

Setting bind_integer(std::string key, uint64_t& target, uint64_t minimum, uint64_t maximum) {
  const auto format = [](uint64_t value) { return std::to_string(value); };
  return {std::move(key), SettingType::kInteger,
          make_range_assigner(target, minimum, maximum, parse_unsigned, format)};
}

Setting bind_size(std::string key, uint64_t& target, uint64_t minimum, uint64_t maximum) {
  return {std::move(key), SettingType::kString,
          make_range_assigner(target, minimum, maximum, parse_size, format_size)};
}

Setting bind_duration(std::string key, Duration& target, Duration minimum, Duration maximum) {
  return {std::move(key), SettingType::kString,
          make_range_assigner(target, minimum, maximum, parse_duration, format_duration)};
}

Setting bind_path(std::string key, const path& base_directory, auto store) {
  return {std::move(key), SettingType::kString, [base_directory, store](std::string_view text) {
            store((base_directory / text).lexically_normal());
            return validate_nonempty(text);
          }};
}

void bind_tls(const std::string& table, std::optional<TlsOptions>& tls, const path& base_directory,
              std::vector<Setting>& settings) {
  const auto bind_file = [&](const char* key, std::string TlsOptions::*field) {
    settings.push_back(bind_path(table + key, base_directory, [&tls, field](const path& file) {
      (tls ? *tls : tls.emplace()).*field = file;
    }));
  };
  bind_file(".ca_file", &TlsOptions::ca_file);
  bind_file(".certificate_file", &TlsOptions::certificate_file);
  bind_file(".key_file", &TlsOptions::key_file);
}

std::vector<Setting> bind_cluster_settings(ClusterConfig& config, const path& base_directory) {
  std::vector<Setting> settings = {
      bind_string("log_name", config.log_name, validate_identifier),
      bind_string("cluster_name", config.cluster_name, validate_identifier),
      bind_size("log_budget", config.log_budget, kMinLogBudget, kMaxLogBudget),
      bind_size("node_budget", config.node_budget, 256 * kMiB, 65536 * kGiB),
      bind_size("max_commit_bytes", config.max_commit_bytes, 1, kMaxCommitBytesLimit),
      bind_integer("max_connections", config.max_connections, 1, 1'000'000),
      bind_integer("network_threads", config.network_threads, 0, 256),
      bind_duration("poll_duration", config.poll_duration, 0ms, 10ms),
      bind_duration("failure_timeout", config.failure_timeout, 10ms, 1h),
      bind_duration("replacement_delay", config.replacement_delay, 1s, std::chrono::days(36500)),
      bind_size("catch_up_rate", config.catch_up_rate, kMiB, 1024 * kGiB),
      bind_string("archive_url", config.archive_url, validate_archive_url),
      bind_duration("min_archive_retention", config.min_archive_retention, 0s, std::chrono::days(36500)),
      bind_boolean("allow_insecure_network", config.allow_insecure_network),
      bind_path("deny_list_file", base_directory,
                [&config](const path& file) { config.deny_list_file = file; }),
      bind_boolean("allow_fault_injection", config.allow_fault_injection),
      bind_boolean("allow_benchmark", config.allow_benchmark),
      bind_boolean("allow_start_without_archive", config.allow_start_without_archive),
      bind_duration("disk_model.flush_delay", config.disk_model.flush_delay, 0s, 1h),
      bind_size("disk_model.bandwidth", config.disk_model.bandwidth, 0, 1024 * kGiB),
      bind_string_list("etcd.endpoints", config.etcd.endpoints, validate_endpoint),
      bind_string("etcd.user", config.etcd.user, validate_nonempty),
      bind_path("etcd.password_file", base_directory,
                [&config](const path& file) { config.etcd.password_file = file; }),
  };
  bind_tls("etcd.tls", config.etcd.tls, base_directory, settings);
  bind_tls("client.tls", config.client_tls, base_directory, settings);
  return settings;
}

std::vector<Setting> bind_node_settings(NodeConfig& node, const path& base_directory) {
  const std::string table = std::string(kNodesPrefix) + node.name;
  std::vector<Setting> settings = {
      bind_string(table + ".rack", node.rack, validate_identifier),
      bind_string(table + ".address", node.address, validate_address),
      bind_string(table + ".listen_address", node.listen_address, validate_optional_address),
      bind_string(table + ".metrics_address", node.metrics_address, validate_optional_address),
      bind_path(table + ".data_directory", base_directory,
                [&node](const path& directory) { node.data_directory = directory; }),
  };
  bind_tls(table + ".tls", node.tls, base_directory, settings);
  return settings;
}

Result<void> require_key(std::string_view table, std::string_view key, const auto& value) {
  if (value.empty()) return make_error(ErrorCode::kInvalidArgument, "{}.{} is required", table, key);
  return {};
}

Result<void> validate_tls(std::string_view table, const std::optional<TlsOptions>& tls) {
  if (!tls) return {};
  RWAL_RETURN_IF_ERROR(require_key(table, "tls.ca_file", tls->ca_file));
  RWAL_RETURN_IF_ERROR(require_key(table, "tls.certificate_file", tls->certificate_file));
  return require_key(table, "tls.key_file", tls->key_file);
}

Result<void> validate_etcd(const EtcdConfig& etcd) {
  for (const std::string& endpoint : etcd.endpoints) {
    if (endpoint.starts_with("https://") != etcd.tls.has_value()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "etcd.endpoints: {:?} must use https:// if etcd.tls is set, and http:// otherwise",
                        endpoint);
    }
  }
  if (etcd.user.empty() != etcd.password_file.empty())
    return make_error(ErrorCode::kInvalidArgument, "etcd.user and etcd.password_file require each other");
  return validate_tls("etcd", etcd.tls);
}

}  // namespace

Result<Setting> bind_setting(std::string_view key, ClusterConfig& config, const path& base_directory) {
  if (key.starts_with(kWriterCertificatesPrefix)) {
    const std::string writer_name(key.substr(kWriterCertificatesPrefix.size()));
    return bind_string_list(std::string(key), config.writer_certificates[writer_name], validate_nonempty);
  }
  std::vector<Setting> settings;
  if (key.starts_with(kNodesPrefix)) {
    const std::string_view node_key = key.substr(kNodesPrefix.size());
    const std::string name(node_key.substr(0, node_key.find('.')));
    RWAL_RETURN_IF_ERROR(validate_identifier(name));
    auto node = std::ranges::find(config.nodes, name, &NodeConfig::name);
    if (node == config.nodes.end()) {
      node = config.nodes.insert(node, NodeConfig{.name = name, .data_directory = base_directory / name});
    }
    settings = bind_node_settings(*node, base_directory);
  } else {
    settings = bind_cluster_settings(config, base_directory);
  }
  std::vector<std::string_view> keys;
  for (const Setting& setting : settings) {
    if (setting.key == key) return setting;
    keys.emplace_back(setting.key);
  }
  if (!key.starts_with(kNodesPrefix)) keys.insert(keys.end(), {"writer_certificates.NAME", "nodes.NAME.*"});
  return make_error(ErrorCode::kInvalidArgument, "unknown key {:?}; the keys are {}", key,
                    fmt::join(keys, ", "));
}

bool is_client_key(std::string_view key) {
  if (key.starts_with(kNodesPrefix)) {
    const size_t separator = key.find('.', kNodesPrefix.size());
    return separator == std::string_view::npos || key.substr(separator) == ".address";
  }
  return key == "log_name" || key == "deny_list_file" || key == "nodes" || key == "client" ||
         key.starts_with("client.");
}

Result<void> finalize_config(ClusterConfig& config, ConfigScope scope) {
  if (config.nodes.empty())
    return make_error(ErrorCode::kInvalidArgument, "a [nodes.NAME] table is required");
  std::map<std::string_view, std::string_view> nodes_by_address;
  for (NodeConfig& node : config.nodes) {
    const std::string table = std::string(kNodesPrefix) + node.name;
    if (scope == ConfigScope::kAll) RWAL_RETURN_IF_ERROR(require_key(table, "rack", node.rack));
    RWAL_RETURN_IF_ERROR(require_key(table, "address", node.address));
    RWAL_RETURN_IF_ERROR(validate_tls(table, node.tls));
    if (const auto [other, is_new] = nodes_by_address.emplace(node.address, node.name); !is_new) {
      return make_error(ErrorCode::kInvalidArgument, "nodes {} and {} have the same address={}",
                        other->second, node.name, node.address);
    }
    if (node.listen_address.empty()) node.listen_address = node.address;
  }
  // Each endpoint counts once towards a majority.
  std::vector<std::string>& endpoints = config.etcd.endpoints;
  for (const std::string& endpoint : std::exchange(endpoints, {})) {
    if (std::ranges::count(endpoints, endpoint) == 0) endpoints.push_back(endpoint);
  }
  RWAL_RETURN_IF_ERROR(validate_etcd(config.etcd));
  return validate_tls("client", config.client_tls);
}

}  // namespace rwal
