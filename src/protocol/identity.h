#pragma once

#include <optional>
#include <string>

#include "base/error.h"

namespace rwal {

/// Each role includes the permissions of those before it. No message or file has the numeric values.
enum class AccessRole : uint8_t { kRead, kConsume, kWrite, kAdmin, kNode };

std::string_view get_access_role_name(AccessRole role);
Result<AccessRole> parse_access_role(std::string_view name);

/// The subject of a certificate: O=`log_name`, OU=`role`, CN=`name`.
struct Identity {
  std::string log_name;
  AccessRole role = AccessRole::kRead;
  std::string name;
  std::string serial_number;  ///< In upper-case hexadecimal, without leading zeros.
  int64_t expiry_time = 0;    ///< Unix time in seconds.

  /// Compares only the subjects.
  friend bool operator==(const Identity& left, const Identity& right) {
    return left.log_name == right.log_name && left.role == right.role && left.name == right.name;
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
};

}  // namespace rwal
