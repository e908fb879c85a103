#include "dev_cluster/dev_certificates.h"

#include "pki/certificates.h"

namespace rwal {
namespace {

constexpr const char* kLogAuthority = "certs";
constexpr const char* kEtcdAuthority = "certs/etcd";

}  // namespace

std::vector<std::string> list_dev_tls_settings(uint64_t node_count) {
  std::vector<std::string> settings;
  const auto add_table = [&](const std::string& table, const TlsOptions& paths) {
    settings.push_back(table + ".tls.ca_file=" + paths.ca_file);
    settings.push_back(table + ".tls.certificate_file=" + paths.certificate_file);
    settings.push_back(table + ".tls.key_file=" + paths.key_file);
  };
  add_table("etcd", get_certificate_paths(kEtcdAuthority, "client"));
  add_table("client", get_certificate_paths(kLogAuthority, "admin"));
  for (uint64_t number = 1; number <= node_count; ++number) {
    const std::string node = fmt::format("n{}", number);
    add_table("nodes." + node, get_certificate_paths(kLogAuthority, node));
  }
  return settings;
}

std::vector<std::string> list_etcd_tls_arguments(const std::filesystem::path& directory) {
  const TlsOptions paths = get_certificate_paths(directory / kEtcdAuthority, "member");
  std::vector<std::string> arguments;
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + paths.ca_file);
    arguments.push_back(prefix + "cert-file=" + paths.certificate_file);
    arguments.push_back(prefix + "key-file=" + paths.key_file);
  }
  return arguments;
}

Result<void> create_dev_certificates(const std::filesystem::path& directory, const ClusterConfig& config) {
  if (std::filesystem::exists(directory / kLogAuthority)) return {};
  const auto issue = [&](const char* authority, const char* role, const std::string& name) {
    return issue_certificate(directory / authority, {config.get_cluster_name(), role, name, {"127.0.0.1"}});
  };
  RWAL_RETURN_IF_ERROR(create_authority(directory / kLogAuthority));
  RWAL_RETURN_IF_ERROR(create_authority(directory / kEtcdAuthority));
  RWAL_RETURN_IF_ERROR(issue(kEtcdAuthority, "etcd", "member"));
  RWAL_RETURN_IF_ERROR(
      issue_certificate(directory / kEtcdAuthority, {config.get_cluster_name(), "etcd", "client"}));
  CertificateRequest admin{config.get_cluster_name(), "admin", "admin", {"127.0.0.1"}};
  admin.log_patterns = {"*"};
  RWAL_RETURN_IF_ERROR(issue_certificate(directory / kLogAuthority, admin));
  for (const NodeConfig& node : config.nodes) RWAL_RETURN_IF_ERROR(issue(kLogAuthority, "node", node.name));
  return {};
}

}  // namespace rwal
