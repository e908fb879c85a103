#pragma once

#include <openssl/ssl.h>

#include "pki/openssl.h"
#include "protocol/deny_list.h"

namespace rwal {

/// The contents of the files of `TlsOptions`.
struct PemFiles {
  std::string authorities;
  std::string certificate;
  std::string key;

  friend bool operator==(const PemFiles&, const PemFiles&) = default;
};

/// A loaded authority, certificate and key. Immutable and cheap to copy.
struct TlsContext {
  std::shared_ptr<SSL_CTX> handle;
  Identity identity;
  std::shared_ptr<const PemFiles> files;
  /// Unix times in seconds between which the certificate and all its issuers are valid.
  int64_t start_time = 0;
  int64_t expiry_time = INT64_MAX;
  /// Why a remote side with the same `ca_file` would reject the certificate, or empty.
  std::string verification_error;
};

/// Reads a file of at most 16 MiB. `key` names the setting in the error, which is kInvalidArgument.
Result<std::string> read_credential_file(std::string_view key, const std::string& path);
Result<PemFiles> read_pem_files(const TlsOptions& options);

/// Accepts any subject, as etcd's certificates have, and leaves `identity` empty. Fails with
/// kInvalidArgument.
Result<TlsContext> load_certificates(const TlsOptions& options);

/// Like `load_certificates`, but the subject must have a role, and equal `expected_identity` if that is set.
Result<TlsContext> load_tls_context(const TlsOptions& options,
                                    const std::optional<Identity>& expected_identity);

/// Fails with `error_code` if the subject of `certificate` has no valid role.
Result<Identity> read_identity(const X509* certificate, ErrorCode error_code);
/// Returns `Identity::log_patterns`, in ascending order.
std::vector<std::string> read_log_patterns(const X509* certificate);

/// Returns the public key of each authority in `ca_file`, except those that have issued another one there.
std::set<std::string> list_authority_keys(const TlsContext& context);

/// Returns the RFC 3339 form of a Unix time in seconds.
std::string format_certificate_time(int64_t unix_time);

}  // namespace rwal
