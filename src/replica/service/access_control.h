#pragma once

#include "replica/failover/peer_table.h"
#include "replica/log/problem_registry.h"
#include "replica/service/certificate_state.h"
#include "replica/service/client_table.h"

namespace rwal {

/// Rejects the certificates that the deny list names, and those of removed nodes.
class AccessControl {
 public:
  AccessControl(const LogState& state, const PeerTable& peers, const ClientTable& clients,
                ProblemRegistry& problems);

  /// Adds the expiry of the connected clients' certificates to `state`.
  void set_certificate_state(CertificateState state);
  /// Fails with kPermissionDenied.
  [[nodiscard]] Result<void> authorize_client(const ClientOrigin& origin) const;
  /// Sufficient for a peer: `PeerTable` rejects a removed node once it has handed its role over.
  [[nodiscard]] Result<void> check_deny_list(const ClientOrigin& origin) const;
  /// Fails with kInvalidArgument if a purge would give the certificate of `node` its rights back.
  [[nodiscard]] Result<void> check_purge(const std::string& node, const ClientOrigin& sender) const;
  /// Returns the connections that have lost their rights since the previous call. The caller must close them.
  std::vector<ConnectionClosure> take_revoked_connections();

  [[nodiscard]] const std::map<std::string, int64_t>& get_expiry_times() const {
    return certificates_.expiry_times;
  }

 private:
  const LogState& state_;
  const PeerTable& peers_;
  const ClientTable& clients_;
  CertificateState certificates_;
  std::shared_ptr<const DenyList> enforced_deny_list_;
  std::vector<std::string> enforced_removals_;
};

}  // namespace rwal
