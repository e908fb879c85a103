#include "dev_cluster/dev_layout.h"

#include <set>

#include "config/units.h"
#include "dev_cluster/dev_certificates.h"

namespace rwal {
namespace {

// Each node and each etcd member uses two consecutive ports. The nodes come first.
constexpr uint64_t kMaxNodeCount = 64;
/// The etcd members have the ports that the next nodes would have.
constexpr uint64_t kNodeCountBeforeEtcd = 20;
constexpr uint64_t kMaxEtcdMemberCount = 5;
constexpr uint64_t kEtcdPortOffset = 2 * kNodeCountBeforeEtcd;
constexpr uint64_t kPortCount = kEtcdPortOffset + 2 * kMaxEtcdMemberCount;

uint64_t get_node_port_offset(uint64_t node_index) {
  return 2 * (node_index < kNodeCountBeforeEtcd ? node_index : node_index + kMaxEtcdMemberCount);
}

uint16_t get_port(std::string_view address) {
  return parse_unsigned(address.substr(address.rfind(':') + 1)).value_or(0);
}

std::string format_loopback_url(uint64_t port, bool uses_tls) {
  return fmt::format("{}://127.0.0.1:{}", uses_tls ? "https" : "http", port);
}

Result<uint64_t> check_range(std::string_view option, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value >= minimum && value <= maximum) return value;
  return make_error(ErrorCode::kInvalidArgument, "{} {} is outside the range {} to {}", option, value,
                    minimum, maximum);
}

Result<std::string> generate_config_text(const DevOptions& options) {
  RWAL_ASSIGN_OR_RETURN(const auto node_count,
                        check_range("--nodes", options.node_count.value_or(3), 2, kMaxNodeCount));
  RWAL_ASSIGN_OR_RETURN(
      const auto member_count,
      check_range("--etcd-members", options.etcd_member_count.value_or(1), 1, kMaxEtcdMemberCount));
  RWAL_ASSIGN_OR_RETURN(const auto rack_count,
                        check_range("--racks", options.rack_count.value_or(node_count), 2, node_count));
  const uint64_t port_count = std::max(kPortCount, get_node_port_offset(node_count - 1) + 2);
  RWAL_ASSIGN_OR_RETURN(const auto base_port,
                        check_range("--base-port", options.base_port.value_or(7400), 1, 65536 - port_count));

  std::vector<std::string> endpoints;
  endpoints.reserve(member_count);
  for (uint64_t index = 0; index < member_count; ++index) {
    endpoints.push_back(format_loopback_url(base_port + kEtcdPortOffset + 2 * index, options.uses_tls));
  }
  std::vector<std::string> settings = {fmt::format("allow_insecure_network={}", !options.uses_tls),
                                       "allow_fault_injection=true", "allow_benchmark=true",
                                       fmt::format("etcd.endpoints={}", fmt::join(endpoints, ","))};
  for (uint64_t index = 0; index < node_count; ++index) {
    const uint64_t port = base_port + get_node_port_offset(index);
    settings.push_back(fmt::format("nodes.n{}.rack=rack{}", index + 1, index % rack_count + 1));
    settings.push_back(fmt::format("nodes.n{0}.data_directory=n{0}", index + 1));
    settings.push_back(fmt::format("nodes.n{}.address=127.0.0.1:{}", index + 1, port));
    settings.push_back(fmt::format("nodes.n{}.metrics_address=127.0.0.1:{}", index + 1, port + 1));
  }
  if (options.uses_tls) std::ranges::move(list_dev_tls_settings(node_count), std::back_inserter(settings));
  return edit_config("", settings);
}

Result<void> check_unchanged(std::string_view option, std::optional<uint64_t> value,
                             uint64_t existing_value) {
  if (!value || *value == existing_value) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} {} differs from the value {} of the existing cluster",
                    option, *value, existing_value);
}

Result<void> check_options_match(const DevOptions& options, const ClusterConfig& config) {
  RWAL_RETURN_IF_ERROR(check_unchanged("--nodes", options.node_count, config.nodes.size()));
  std::set<std::string> racks;
  for (const NodeConfig& node : config.nodes) racks.insert(node.rack);
  RWAL_RETURN_IF_ERROR(check_unchanged("--racks", options.rack_count, racks.size()));
  RWAL_RETURN_IF_ERROR(
      check_unchanged("--etcd-members", options.etcd_member_count, config.etcd.endpoints.size()));
  if (options.uses_tls && !config.etcd.tls) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--tls is set, but the existing cluster was created without it");
  }
  if (config.etcd.endpoints.empty())
    return make_error(ErrorCode::kInvalidArgument, "etcd.endpoints is required");
  return check_unchanged("--base-port", options.base_port,
                         get_port(config.etcd.endpoints[0]) - kEtcdPortOffset);
}

Result<void> add_etcd_members(DevLayout& layout) {
  const bool uses_tls = layout.config.etcd.tls.has_value();
  std::vector<std::string> peers;
  for (const std::string& client_url : layout.config.etcd.endpoints) {
    const uint16_t port = get_port(client_url);
    if (client_url != format_loopback_url(port, uses_tls)) {
      return make_error(ErrorCode::kInvalidArgument, "etcd.endpoints: `rwal dev` needs {}, not {}",
                        format_loopback_url(port, uses_tls), client_url);
    }
    const std::string name = fmt::format("etcd{}", peers.size() + 1);
    const std::string peer_url = format_loopback_url(port + 1, uses_tls);
    peers.push_back(fmt::format("{}={}", name, peer_url));
    layout.ports.push_back(port);
    layout.ports.push_back(port + 1);
    layout.etcd_commands.push_back(
        {name,
         {"etcd", "--name=" + name, "--data-dir=" + (layout.directory / name).string(),
          "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
          "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
          "--heartbeat-interval=25", "--election-timeout=250", "--pre-vote", "--logger=zap"}});
  }
  for (ProcessCommand& command : layout.etcd_commands) {
    command.arguments.push_back(fmt::format("--initial-cluster={}", fmt::join(peers, ",")));
    if (uses_tls)
      std::ranges::move(list_etcd_tls_arguments(layout.directory), std::back_inserter(command.arguments));
  }
  return {};
}

void add_nodes(DevLayout& layout) {
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  for (const NodeConfig& node : layout.config.nodes) {
    layout.ports.push_back(get_port(node.listen_address));
    if (!node.metrics_address.empty()) layout.ports.push_back(get_port(node.metrics_address));
    layout.node_commands.push_back(
        {node.name, {program, "serve", "--config", layout.config_path, "--node", node.name}});
  }
}

}  // namespace

Result<DevLayout> plan_dev_layout(const DevOptions& options) {
  DevLayout layout{.directory = std::filesystem::absolute(options.directory)};
  layout.config_path = layout.directory / "cluster.toml";
  std::string previous_archive_url;
  if (std::filesystem::exists(layout.config_path)) {
    RWAL_ASSIGN_OR_RETURN(layout.config_text, read_config_text(layout.config_path));
    RWAL_ASSIGN_OR_RETURN(const auto existing_config, parse_config(layout.config_text, layout.config_path));
    RWAL_RETURN_IF_ERROR(check_options_match(options, existing_config));
    previous_archive_url = existing_config.archive_url;
  } else {
    RWAL_ASSIGN_OR_RETURN(layout.config_text, generate_config_text(options));
  }
  if (!options.overrides.empty()) {
    RWAL_ASSIGN_OR_RETURN(layout.config_text, edit_config(layout.config_text, options.overrides));
  }
  RWAL_ASSIGN_OR_RETURN(layout.config, parse_config(layout.config_text, layout.config_path));
  if (options.log_count > 0 && layout.config.node_budget == 0) {
    // With `node_budget`, the initial log does not prewrite its whole `log_budget` on every node.
    const std::vector settings{fmt::format("node_budget={}", layout.config.log_budget / 2 * 3)};
    RWAL_ASSIGN_OR_RETURN(layout.config_text, edit_config(layout.config_text, settings));
    RWAL_ASSIGN_OR_RETURN(layout.config, parse_config(layout.config_text, layout.config_path));
  }
  layout.is_archive_new =
      !layout.config.archive_url.empty() && layout.config.archive_url != previous_archive_url;
  RWAL_RETURN_IF_ERROR(add_etcd_members(layout));
  add_nodes(layout);
  return layout;
}

}  // namespace rwal
