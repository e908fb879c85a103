#pragma once

#include <set>

#include "config/config.h"
#include "pki/certificate_store.h"
#include "pki/effective_deny_list.h"
#include "replica/service/certificate_state.h"
#include "server/logger.h"

namespace rwal {

/// Reloads a node's certificates and its deny list, and reports their problems. Not thread-safe.
class CertificateMonitor {
 public:
  /// Fails with kInvalidArgument if a file is invalid.
  static Result<CertificateMonitor> open(const ClusterConfig& config, const NodeConfig& node);

  /// Blocks on file I/O. An invalid file leaves its previous contents in use.
  CertificateState reload_files(Logger& logger);

  /// Returns null without TLS.
  [[nodiscard]] const std::shared_ptr<CertificateStore>& get_node_certificates() const {
    return node_certificates_;
  }

 private:
  /// Returns true if the list has changed.
  Result<bool> reload_deny_list();
  void record_authorities();
  void report_ambiguous_entry(CertificateState& state) const;
  void report_reload(const std::string& subject, const Result<bool>& has_changed, Logger& logger,
                     CertificateState& state);

  std::shared_ptr<CertificateStore> node_certificates_;
  std::shared_ptr<CertificateStore> etcd_certificates_;
  /// The public keys of the authorities that this process has trusted, except those of issuers of
  /// authorities.
  std::set<std::string> authority_keys_;
  std::string deny_list_file_;
  std::string deny_list_text_;
  DenyList file_entries_;  ///< Of `deny_list_text_`.
  EffectiveDenyList effective_list_;
  std::shared_ptr<const DenyList> deny_list_;         ///< A copy of `effective_list_`.
  std::map<std::string, std::string> logged_errors_;  ///< By subject.
};

/// Adds the certificates of etcd's members to `state`. `expiry_times` has their Unix times by endpoint.
void report_etcd_member_expiry(const std::map<std::string, int64_t>& expiry_times, CertificateState& state);

}  // namespace rwal
