#pragma once

#include <filesystem>
#include <vector>

#include "base/error.h"

// Creates P-256 keys and X.509 certificates in PEM files. Key files have mode 0600.

namespace rwal {

struct CertificateRequest {
  std::string log_name;
  std::string role;
  std::string name;
  /// DNS names and IP addresses. Only HTTPS clients check them: those of etcd and of the metrics.
  std::vector<std::string> hosts;
  std::chrono::days validity{365};
  std::vector<std::string> log_patterns;  ///< See `Identity`. The caller validates them.
};

/// Returns the paths `directory`/{ca.crt, `name`.crt, `name`.key}.
TlsOptions get_certificate_paths(const std::filesystem::path& directory, const std::string& name);

/// Creates `directory`/{ca.crt, ca.key}. Fails with kAlreadyExists if either exists.
Result<void> create_authority(const std::filesystem::path& directory);

/// Creates a key, and a certificate that the authority in `directory` signs. Replaces the files of the same
/// name only if their certificate has the same subject, and otherwise fails with kAlreadyExists.
Result<TlsOptions> issue_certificate(const std::filesystem::path& directory,
                                     const CertificateRequest& request);

}  // namespace rwal
