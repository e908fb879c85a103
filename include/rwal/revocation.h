#pragma once

// Lets an engine's own server refuse the certificates that the log's deny list revokes.

#include <functional>
#include <string>

#include "rwal/result.h"

namespace rwal {

/// Returns true if the certificate with this common name and hexadecimal serial number is revoked.
/// Thread-safe, and does not block.
using RevocationCheck = std::function<bool(const std::string& name, const std::string& serial_number)>;

/// Reads the deny list at `path` once. Fails with kInvalidArgument if it is missing or has an invalid line.
Result<RevocationCheck> load_deny_list(const std::string& path);

/// Returns the `deny_list_file` of a cluster configuration file, or an empty string if it has none.
Result<std::string> load_deny_list_path(const std::string& config_path);

}  // namespace rwal
