#pragma once

// Lets an engine's own server refuse the certificates that the log's deny list revokes, and those of other
// logs.

#include <cstdint>
#include <functional>
#include <string>

#include "rwal/result.h"

struct x509_st;  // OpenSSL's X509.

namespace rwal {

/// Returns the role that a verified certificate of the cluster has in the log `log_name`, such as "write".
/// `is_initial_log` is true for the log of `rwal init`. Fails with kPermissionDenied if it has none.
Result<std::string> get_certificate_role(const x509_st* certificate, const std::string& log_name,
                                         bool is_initial_log);

/// Returns true if the certificate with this common name and hexadecimal serial number is revoked.
/// Thread-safe, and does not block.
using RevocationCheck = std::function<bool(const std::string& name, const std::string& serial_number)>;

/// Reads the deny list at `path` once. Fails with kInvalidArgument if it is missing or has an invalid line.
/// The check has no expiry time, so an entry with `notAfter` matches every certificate with its serial
/// number.
Result<RevocationCheck> load_deny_list(const std::string& path);

/// Like `RevocationCheck`. `expiry_time` is the certificate's `notAfter` as a Unix time in seconds.
using ExactRevocationCheck =
    std::function<bool(const std::string& name, const std::string& serial_number, int64_t expiry_time)>;

/// Like `load_deny_list`, but distinguishes the certificates of two authorities that have one serial number.
Result<ExactRevocationCheck> load_deny_list_with_expiry(const std::string& path);

/// Reads a deny list again on each call, and fails like `load_deny_list`. Not thread-safe.
using DenyListLoader = std::function<Result<ExactRevocationCheck>()>;

/// For a server that reloads `path` periodically. As on a node, a removed entry applies until the file has
/// been valid, unchanged and not empty for 10 s, so that a rewrite in place does not suspend a revocation.
DenyListLoader create_deny_list_loader(std::string path);

/// Returns the `deny_list_file` of a cluster configuration file, or an empty string if it has none.
Result<std::string> load_deny_list_path(const std::string& config_path);

}  // namespace rwal
