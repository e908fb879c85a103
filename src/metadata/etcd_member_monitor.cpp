#include "metadata/etcd_member_monitor.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "net/base64.h"

namespace rwal {

// The read is linearizable, so it fails on a member that is cut off from the others.
EtcdMemberMonitor::EtcdMemberMonitor(const EtcdSession& session, const std::string& key)
    : selector_(session.get_selector()),
      request_(fmt::format(R"({{"key":"{}","count_only":true}})", encode_base64(key))) {
  const EtcdConfig& config = session.get_config();
  if (config.user.empty() && !config.tls && config.endpoints.size() == 1) return;
  for (const std::string& endpoint : config.endpoints)
    sessions_.push_back(session.clone_for_member(endpoint));
}

void EtcdMemberMonitor::check_next_member(Duration timeout) {
  if (sessions_.empty()) return;
  EtcdSession& session = sessions_[check_count_++ % sessions_.size()];
  const auto response =
      nlohmann::json::parse(session.post_request("/v3/kv/range", request_, timeout).value_or(""), nullptr,
                            /*allow_exceptions=*/false);
  const std::string& endpoint = session.get_config().endpoints.front();
  replies_.erase(endpoint);
  // The session has one endpoint, so it has selected the cluster of its last response.
  if (const auto cluster_id = session.get_selector()->get_cluster_id();
      cluster_id && response.contains("header")) {
    selector_->record_cluster_id(endpoint, *cluster_id);
    // The gateway omits a count of zero.
    replies_[endpoint] = {*cluster_id, response.contains("count")};
  }
  const bool is_working =
      replies_.contains(endpoint) && replies_.at(endpoint).cluster_id == select_cluster_id();
  const std::lock_guard lock(mutex_);
  failure_counts_[endpoint] = is_working ? 0 : failure_counts_[endpoint] + 1;
  if (const std::optional<int64_t> expiry_time = session.get_certificate_expiry_time())
    expiry_times_[endpoint] = *expiry_time;
}

std::string EtcdMemberMonitor::select_cluster_id() const {
  if (const std::optional<std::string> cluster_id = selector_->get_cluster_id()) return *cluster_id;
  std::map<std::string, std::pair<size_t, size_t>> counts;
  for (const auto& [endpoint, reply] : replies_) {
    auto& [key_count, endpoint_count] = counts[reply.cluster_id];
    key_count += reply.has_key ? 1 : 0;
    ++endpoint_count;
  }
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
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
