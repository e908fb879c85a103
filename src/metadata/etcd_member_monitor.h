#pragma once

#include <map>

#include "metadata/etcd_session.h"

namespace rwal {

/// Sends a request to each etcd member in turn, also to those that no other request reaches. That replaces a
/// token that a restarted member has lost before a failover needs it, and shows each member's health and
/// certificate. It replaces a failing endpoint that is no member any more by a member that has no endpoint.
class EtcdMemberMonitor {
 public:
  /// Shares the token of `session`, which must be allowed to read `key`.
  EtcdMemberMonitor(const EtcdSession& session, const std::string& key);

  /// Blocks for at most `timeout`. Only one thread may call it.
  void check_next_member(Duration timeout);
  /// For all sessions of the process. Thread-safe.
  void set_endpoints(std::vector<std::string> endpoints) { selector_->set_endpoints(std::move(endpoints)); }
  [[nodiscard]] std::vector<std::string> get_endpoints() const { return selector_->get_endpoints(); }
  /// By endpoint: the Unix time at which the last certificate chain that it presented expires. Thread-safe.
  [[nodiscard]] std::map<std::string, int64_t> get_expiry_times() const;
  /// Returns the endpoints whose last two checks have failed or reached another cluster. Thread-safe.
  [[nodiscard]] std::vector<std::string> list_failing_endpoints() const;

 private:
  struct MemberReply {
    std::string cluster_id;
    bool has_key = false;
  };

  void update_sessions(const std::vector<std::string>& endpoints);
  /// `session` is that of a working endpoint.
  void replace_removed_members(EtcdSession& session, Duration timeout);
  /// Returns the cluster that requests use. Without one, returns that in which most endpoints have the key,
  /// or else the one with the most endpoints.
  [[nodiscard]] std::string select_cluster_id() const;

  std::map<std::string, MemberReply> replies_;  ///< By endpoint, if its last check has succeeded.
  std::shared_ptr<EtcdClusterSelector> selector_;
  std::string request_;
  EtcdSession session_;                          ///< Only for its clones.
  std::map<std::string, EtcdSession> sessions_;  ///< By endpoint.
  size_t check_count_ = 0;
  mutable std::mutex mutex_;
  std::map<std::string, int64_t> expiry_times_;
  std::map<std::string, uint64_t> failure_counts_;
};

}  // namespace rwal
