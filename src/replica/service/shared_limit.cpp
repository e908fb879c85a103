#include "replica/service/shared_limit.h"

#include <algorithm>

namespace rwal {

std::vector<std::string> get_process_path(const ClientHello& client) {
  const std::string& address = client.sender.address;
  return {client.sender.get_certificate_name(), address.substr(0, address.rfind(':')),
          fmt::format("{}/{}", client.process_id, client.process_token)};
}

std::string describe_process(const ClientHello& client) {
  const std::string name = client.sender.get_certificate_name();
  return fmt::format("the client with address={} process_id={}{}", client.sender.address, client.process_id,
                     name.empty() ? "" : fmt::format(" certificate_name={:?}", name));
}

std::vector<std::string> get_client_path(const ClientHello& client) {
  std::vector<std::string> path = get_process_path(client);
  path.push_back(std::to_string(client.client_index));
  return path;
}

std::optional<ConnectionId> SharedLimit::find_eviction_candidate(const ClientHello& client) const {
  Path path;
  bool has_larger_group = false;
  for (const std::string& key : get_client_path(client)) {
    const auto group = groups_.find(path);
    if (group == groups_.end() || group->second.subgroups.empty()) return std::nullopt;
    const auto& [largest_count, largest_key] = *group->second.subgroups.rbegin();
    path.push_back(key);
    // A difference of 1 would let two groups evict each other alternately.
    has_larger_group = has_larger_group || largest_count > std::max(min_share_, get_count(path) + 1);
    if (has_larger_group) path.back() = largest_key;
  }
  if (!has_larger_group) return std::nullopt;
  return *groups_.at(path).connections.rbegin();
}

std::optional<ConnectionId> SharedLimit::find_candidate_for_exempt(const ClientHello& client) const {
  const Path client_path = get_client_path(client);
  if (!can_exempt_connection(client_path) || paths_.size() == exempt_count_) return std::nullopt;
  Path path;
  while (path.size() < client_path.size()) path.push_back(groups_.at(path).subgroups.rbegin()->second);
  return *groups_.at(path).connections.rbegin();
}

std::optional<ConnectionId> SharedLimit::find_idle_candidate(
    const ClientHello& client, const std::function<bool(ConnectionId)>& is_idle) const {
  // Bounds the time of one refusal.
  constexpr size_t kMaxExaminedCount = 256;
  const Path path = get_client_path(client);
  if (get_count(path) >= min_share_ || exempt_connections_.contains(path)) return std::nullopt;
  auto connection = sole_connections_.rbegin();
  for (size_t count = std::min(sole_connections_.size(), kMaxExaminedCount); count > 0;
       --count, ++connection) {
    if (is_idle(*connection) && is_fair_transfer(paths_.at(*connection), path)) return *connection;
  }
  return std::nullopt;
}

bool SharedLimit::has_client(const ClientHello& client) const {
  return groups_.contains(get_client_path(client));
}

void SharedLimit::exempt_client(const ClientHello& client) {
  const Path path = get_client_path(client);
  if (get_count(path) > 0 && exempt_count_ < max_count_ / 2) exempt_connections_.try_emplace(path);
  while (get_count(path) > 0 && can_exempt_connection(path)) {
    const ConnectionId connection = *groups_.at(path).connections.begin();
    update_groups(path, connection, /*is_added=*/false);
    add_connection(connection, client);
  }
}

void SharedLimit::add_connection(ConnectionId connection, const ClientHello& client) {
  const Path& path = paths_[connection] = get_client_path(client);
  if (!can_exempt_connection(path)) return update_groups(path, connection, /*is_added=*/true);
  exempt_connections_.at(path).insert(connection);
  ++exempt_count_;
}

void SharedLimit::remove_connection(ConnectionId connection) {
  auto entry = paths_.extract(connection);
  if (!entry) return;
  const auto exempt = exempt_connections_.find(entry.mapped());
  if (exempt == exempt_connections_.end() || exempt->second.erase(connection) == 0)
    return update_groups(std::move(entry.mapped()), connection, /*is_added=*/false);
  --exempt_count_;
  if (exempt->second.empty()) exempt_connections_.erase(exempt);
}

bool SharedLimit::can_exempt_connection(const Path& path) const {
  const auto exempt = exempt_connections_.find(path);
  return exempt != exempt_connections_.end() && exempt->second.size() < min_share_ &&
         exempt_count_ < max_count_ / 2;
}

bool SharedLimit::is_fair_transfer(const Path& victim, const Path& requester) const {
  const auto [victim_key, requester_key] = std::ranges::mismatch(victim, requester);
  if (victim_key == victim.end()) return false;
  return get_count(Path(requester.begin(), requester_key + 1)) <
         std::max(min_share_, get_count(Path(victim.begin(), victim_key + 1)));
}

uint64_t SharedLimit::get_count(const Path& path) const {
  const auto group = groups_.find(path);
  return group == groups_.end() ? 0 : group->second.connections.size();
}

void SharedLimit::update_groups(Path path, ConnectionId connection, bool is_added) {
  for (bool is_client = true; !path.empty(); is_client = false) {
    std::set<ConnectionId>& connections = groups_[path].connections;
    const uint64_t previous_count = connections.size();
    if (is_client && previous_count == 1) sole_connections_.erase(*connections.begin());
    if (is_added) {
      connections.insert(connection);
    } else {
      connections.erase(connection);
    }
    const uint64_t count = connections.size();
    if (is_client && count == 1) sole_connections_.insert(*connections.begin());
    if (count == 0) groups_.erase(path);
    const std::string key = std::move(path.back());
    path.pop_back();
    auto& siblings = groups_[path].subgroups;
    siblings.erase({previous_count, key});
    if (count > 0) siblings.emplace(count, key);
  }
  if (paths_.empty()) groups_.clear();
}

}  // namespace rwal
