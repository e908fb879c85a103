#pragma once

#include <memory>

#include "protocol/deny_list.h"
#include "protocol/node_status.h"

namespace rwal {

inline constexpr std::chrono::seconds kExpiryWarningPeriod = std::chrono::days(30);

/// What the owner of a node has read from the certificate files and the deny list.
struct CertificateState {
  std::shared_ptr<const DenyList> deny_list;    ///< May be null. A changed list is another object.
  std::map<std::string, int64_t> expiry_times;  ///< See `NodeStatus::certificate_expiry_times`.
  std::vector<Problem> problems;
  int64_t unix_time = 0;  ///< In seconds, when the files were read.

  /// Fails with kPermissionDenied.
  [[nodiscard]] Result<void> check_deny_list(const ClientOrigin& origin) const {
    if (!origin.identity || !deny_list || !deny_list->contains(*origin.identity)) return {};
    return make_error(ErrorCode::kPermissionDenied,
                      "deny_list_file has revoked the certificate with name={} serial={}",
                      origin.identity->name, origin.identity->serial_number);
  }
};

}  // namespace rwal
