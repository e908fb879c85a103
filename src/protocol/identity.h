#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace rwal {

/// Each role includes the permissions of those before it. No message or file has the numeric values.
enum class AccessRole : uint8_t { kRead, kConsume, kWrite, kAdmin, kNode };

std::string_view get_access_role_name(AccessRole role);
Result<AccessRole> parse_access_role(std::string_view name);

/// A certificate that lists logs has this after the role in its OU. Release 0.4 therefore rejects it, instead
/// of granting it the initial log.
inline constexpr std::string_view kListedRoleSuffix = "-logs";
/// Each log pattern is a URI among the subject's alternative names, after this prefix.
inline constexpr std::string_view kLogPatternUriPrefix = "rwal:log:";

/// The subject of a certificate: O=`log_name`, OU=`role`, CN=`name`.
struct Identity {
  std::string log_name;  ///< The `cluster_name`, whose default is the `log_name`.
  AccessRole role = AccessRole::kRead;
  std::string name;
  std::string serial_number;  ///< In upper-case hexadecimal, without leading zeros.
  int64_t expiry_time = 0;    ///< Unix time in seconds.
  /// Each is a name, or a prefix and '*'. Without any, a client's certificate covers only the initial log.
  std::vector<std::string> log_patterns;

  [[nodiscard]] bool covers_log(std::string_view log, bool is_initial_log) const;
  [[nodiscard]] bool covers_all_logs() const;
  /// Compares only the subjects and their logs.
  friend bool operator==(const Identity& left, const Identity& right) {
    return left.log_name == right.log_name && left.role == right.role && left.name == right.name &&
           left.log_patterns == right.log_patterns;
  }
};

std::string format_identity(const Identity& identity);

/// What a connection carries. It determines the thread that serves the connection.
enum class ConnectionPurpose : uint8_t { kControl, kCommits, kReads, kStream, kSpareStream };

/// What the network layer knows about the other end of an accepted connection.
struct ClientOrigin {
  std::string address;
  std::optional<Identity> identity;  ///< Absent without TLS.

  [[nodiscard]] std::string get_certificate_name() const { return identity ? identity->name : ""; }
  /// Without TLS, a client has every role.
  [[nodiscard]] bool has_role(AccessRole role) const { return !identity || identity->role >= role; }
  [[nodiscard]] bool covers_log(std::string_view log_name, std::string_view initial_log_name) const {
    return !identity || identity->covers_log(log_name, log_name == initial_log_name);
  }
};

}  // namespace rwal
