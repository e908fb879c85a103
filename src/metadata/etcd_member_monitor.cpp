#include "metadata/etcd_member_monitor.h"

#include "net/base64.h"

namespace rwal {

// The read is linearizable, so it fails on a member that is cut off from the others.
EtcdMemberMonitor::EtcdMemberMonitor(const EtcdSession& session, const std::string& key)
    : request_(fmt::format(R"({{"key":"{}","count_only":true}})", encode_base64(key))) {
  const EtcdConfig& config = session.get_config();
  if (config.user.empty() && !config.tls && config.endpoints.size() == 1) return;
  for (const std::string& endpoint : config.endpoints)
    sessions_.push_back(session.clone_for_member(endpoint));
}

void EtcdMemberMonitor::check_next_member(Duration timeout) {
  if (sessions_.empty()) return;
  EtcdSession& session = sessions_[check_count_++ % sessions_.size()];
  const bool has_answered = session.post_request("/v3/kv/range", request_, timeout).has_value();
  const std::string& endpoint = session.get_config().endpoints.front();
  const std::lock_guard lock(mutex_);
  failure_counts_[endpoint] = has_answered ? 0 : failure_counts_[endpoint] + 1;
  if (const std::optional<int64_t> expiry_time = session.get_certificate_expiry_time())
    expiry_times_[endpoint] = *expiry_time;
}

std::vector<std::string> EtcdMemberMonitor::list_failing_endpoints() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> endpoints;
  for (const auto& [endpoint, failure_count] : failure_counts_) {
    if (failure_count >= 2) endpoints.push_back(endpoint);
  }
  return endpoints;
}

std::map<std::string, int64_t> EtcdMemberMonitor::get_expiry_times() const {
  const std::lock_guard lock(mutex_);
  return expiry_times_;
}

}  // namespace rwal
