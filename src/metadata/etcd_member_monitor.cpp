#include "metadata/etcd_member_monitor.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "net/base64.h"

namespace rwal {

// The read is linearizable, so it fails on a member that is cut off from the others.
EtcdMemberMonitor::EtcdMemberMonitor(const EtcdSession& session, const std::string& key)
    : selector_(session.get_selector()),
      request_(fmt::format(R"({{"key":"{}","count_only":true}})", encode_base64(key))),
      session_(session.clone()) {}

void EtcdMemberMonitor::update_sessions(const std::vector<std::string>& endpoints) {
  const auto is_removed = [&](const auto& entry) { return std::ranges::count(endpoints, entry.first) == 0; };
  std::erase_if(sessions_, is_removed);
  std::erase_if(replies_, is_removed);
  for (const std::string& endpoint : endpoints) {
    if (!sessions_.contains(endpoint)) sessions_.emplace(endpoint, session_.clone_for_member(endpoint));
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(failure_counts_, is_removed);
  std::erase_if(expiry_times_, is_removed);
}

void EtcdMemberMonitor::check_next_member(Duration timeout) {
  const std::vector<std::string> endpoints = get_endpoints();
  const EtcdConfig& config = session_.get_config();
  if (config.user.empty() && !config.tls && endpoints.size() == 1) return update_sessions({});
  update_sessions(endpoints);
  EtcdSession& session = sessions_.at(endpoints[check_count_++ % endpoints.size()]);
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
  if (is_working && selector_->get_cluster_id()) replace_removed_members(session, timeout);
  const std::lock_guard lock(mutex_);
  failure_counts_[endpoint] = is_working ? 0 : failure_counts_[endpoint] + 1;
  if (const std::optional<int64_t> expiry_time = session.get_certificate_expiry_time())
    expiry_times_[endpoint] = *expiry_time;
}

void EtcdMemberMonitor::replace_removed_members(EtcdSession& session, Duration timeout) {
  // Only this thread changes the counts.
  std::vector<std::string> removed_endpoints;
  for (const auto& [endpoint, failure_count] : failure_counts_) {
    if (failure_count > 0) removed_endpoints.push_back(endpoint);
  }
  if (removed_endpoints.empty()) return;
  const std::string& working_endpoint = session.get_config().endpoints.front();
  const std::string scheme = working_endpoint.substr(0, working_endpoint.find('/'));
  std::vector<std::string> new_endpoints;
  bool uses_advertised_urls = false;
  try {
    const auto response =
        nlohmann::json::parse(session.post_request("/v3/cluster/member/list", "{}", timeout).value_or(""));
    for (const nlohmann::json& member : response.at("members")) {
      // A member that has not started yet has none.
      const auto urls = member.value("clientURLs", std::vector<std::string>());
      uses_advertised_urls |= std::ranges::count(urls, working_endpoint) > 0;
      for (const std::string& url : urls) std::erase(removed_endpoints, url);
      const auto url =
          std::ranges::find_if(urls, [&](const std::string& other) { return other.starts_with(scheme); });
      if (url != urls.end() &&
          std::ranges::none_of(urls, [&](const std::string& other) { return sessions_.contains(other); }))
        new_endpoints.push_back(*url);
    }
  } catch (const nlohmann::json::exception&) {
    return;
  }
  // Behind proxies, the members' own URLs say nothing about the endpoints.
  if (uses_advertised_urls && !removed_endpoints.empty() && !new_endpoints.empty())
    selector_->replace_endpoint(removed_endpoints.front(), new_endpoints.front());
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
