#include "metadata/etcd_member_monitor.h"

#include "net/base64.h"

namespace rwal {

// A member answers a serializable read without the others.
EtcdMemberMonitor::EtcdMemberMonitor(const EtcdSession& session, const std::string& key)
    : request_(fmt::format(R"({{"key":"{}","serializable":true,"count_only":true}})", encode_base64(key))) {
  const EtcdConfig& config = session.get_config();
  if (config.user.empty() && !config.tls) return;
  for (const std::string& endpoint : config.endpoints)
    sessions_.push_back(session.clone_for_member(endpoint));
}

void EtcdMemberMonitor::check_next_member(Duration timeout) {
  if (sessions_.empty()) return;
  EtcdSession& session = sessions_[check_count_++ % sessions_.size()];
  // The check of the record reports failures that affect a majority.
  std::ignore = session.post_request("/v3/kv/range", request_, timeout);
  if (const std::optional<int64_t> expiry_time = session.get_certificate_expiry_time()) {
    const std::lock_guard lock(mutex_);
    expiry_times_[session.get_config().endpoints.front()] = *expiry_time;
  }
}

std::map<std::string, int64_t> EtcdMemberMonitor::get_expiry_times() const {
  const std::lock_guard lock(mutex_);
  return expiry_times_;
}

}  // namespace rwal
