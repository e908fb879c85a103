#include "cli/command.h"
#include "config/config.h"
#include "pki/certificates.h"
#include "protocol/authorization.h"

namespace rwal {
namespace {

/// Not an `AccessRole`, so no node accepts such a certificate, even if it trusts the wrong authority.
constexpr std::string_view kEtcdRole = "etcd";
constexpr uint64_t kMaxValidityDays = 3650;

class CreateAuthoritiesCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--directory certs");
    options.add_option("--directory", directory_, "Receives ca.crt, ca.key, etcd/ca.crt and etcd/ca.key")
        .set_value_name("DIRECTORY")
        .set_required();
  }

  Result<ExitStatus> run() override {
    const std::filesystem::path etcd_directory = std::filesystem::path(directory_) / kEtcdRole;
    RWAL_RETURN_IF_ERROR(create_authority(directory_));
    RWAL_RETURN_IF_ERROR(create_authority(etcd_directory));
    fmt::print("created the log's authority in {} and etcd's authority in {}\n", directory_,
               etcd_directory.string());
    return ExitStatus::kSuccess;
  }

 private:
  std::string directory_;
};

/// A client certificate of etcd's authority could change the epoch record.
bool is_etcd_authority_directory(const std::filesystem::path& directory) {
  std::error_code ignored_error;
  return std::filesystem::equivalent(directory, directory / ".." / kEtcdRole, ignored_error) &&
         std::filesystem::exists(get_certificate_paths(directory / "..", {}).ca_file, ignored_error);
}

Result<void> validate_log_patterns(const CertificateRequest& request) {
  constexpr size_t kMaxPatternCount = 64;
  const size_t max_count = request.role == kEtcdRole || request.role == "node" ? 0 : kMaxPatternCount;
  if (request.log_patterns.size() > max_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--log is given {} times, expected at most {} for --role {}",
                      request.log_patterns.size(), max_count, request.role);
  }
  for (const std::string_view pattern : request.log_patterns) {
    if (pattern != "*" &&
        !validate_identifier(pattern.substr(0, pattern.size() - (pattern.ends_with('*') ? 1 : 0))))
      return make_error(ErrorCode::kInvalidArgument,
                        "--log {:?} is not a log's name, or a prefix of one and *", pattern);
  }
  return {};
}

class IssueCertificateCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--directory certs --role write --name engine");
    options.add_option("--directory", directory_, "The directory of `rwal certs init`")
        .set_value_name("DIRECTORY")
        .set_required();
    options
        .add_option("--role", request_.role,
                    "read, consume, write, admin, node, or etcd for etcd's members and clients")
        .set_value_name("ROLE")
        .set_required();
    options
        .add_option("--name", request_.name,
                    "Name of the node or client; creates or renews NAME.crt and NAME.key")
        .set_value_name("NAME")
        .set_required();
    options
        .add_option("--log-name,--cluster-name", request_.log_name,
                    "The cluster that accepts the certificate: its cluster_name, or else its log_name")
        .set_value_name("NAME");
    options
        .add_option("--log", request_.log_patterns,
                    "A client's log: a name, or a prefix and *; repeatable (default: only the initial log)")
        .set_value_name("PATTERN");
    options.add_option("--host", request_.hosts, "DNS name or IP address of an HTTPS server; repeatable")
        .set_value_name("HOST");
    options.add_option("--days", validity_days_, "Days until the certificate expires");
  }

  Result<ExitStatus> run() override {
    RWAL_RETURN_IF_ERROR(validate_identifier(request_.name));
    RWAL_RETURN_IF_ERROR(validate_identifier(request_.log_name));
    RWAL_RETURN_IF_ERROR(validate_log_patterns(request_));
    if (validity_days_ == 0 || validity_days_ > kMaxValidityDays) {
      return make_error(ErrorCode::kInvalidArgument, "--days {} is outside the range 1 to {}", validity_days_,
                        kMaxValidityDays);
    }
    request_.validity = std::chrono::days(validity_days_);
    std::filesystem::path directory = directory_;
    if (is_etcd_authority_directory(directory)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--directory {:?} holds etcd's authority; pass its parent directory, also for --role etcd",
          directory_);
    }
    if (request_.role == kEtcdRole) {
      directory /= kEtcdRole;
    } else if (const auto role = parse_access_role(request_.role); !role) {
      return make_error(ErrorCode::kInvalidArgument, "{}, {}", role.error().message, kEtcdRole);
    }
    RWAL_ASSIGN_OR_RETURN(const TlsOptions paths, issue_certificate(directory, request_));
    fmt::print("ca_file = {:?}\ncertificate_file = {:?}\nkey_file = {:?}\n", paths.ca_file,
               paths.certificate_file, paths.key_file);
    return ExitStatus::kSuccess;
  }

 private:
  std::string directory_;
  CertificateRequest request_{.log_name = ClusterConfig().log_name};
  uint64_t validity_days_ = request_.validity.count();
};

const CommandRegistration kCertsCommand("certs", "Create certificates for mutual TLS");
const CommandRegistration kCertsInitCommand("certs init",
                                            "Create one certificate authority for logs and one for etcd",
                                            make_command<CreateAuthoritiesCommand>);
const CommandRegistration kCertsIssueCommand("certs issue", "Create a key and a certificate with a role",
                                             make_command<IssueCertificateCommand>);

}  // namespace
}  // namespace rwal
