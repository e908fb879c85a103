#include "node/service/shared_limit.h"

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
    if (group == groups_.end()) return std::nullopt;
    const auto& [largest_count, largest_key] = *group->second.subgroups.rbegin();
    path.push_back(key);
    // A difference of 1 would let two groups evict each other alternately.
    has_larger_group = has_larger_group || largest_count > std::max(min_share_, get_count(path) + 1);
    if (has_larger_group) path.back() = largest_key;
  }
  if (!has_larger_group) return std::nullopt;
  return *groups_.at(path).connections.rbegin();
}

void SharedLimit::add_connection(ConnectionId connection, const ClientHello& client) {
  update_groups(paths_[connection] = get_client_path(client), connection, /*is_added=*/true);
}

void SharedLimit::remove_connection(ConnectionId connection) {
  if (auto entry = paths_.extract(connection))
    update_groups(std::move(entry.mapped()), connection, /*is_added=*/false);
}

uint64_t SharedLimit::get_count(const Path& path) const {
  const auto group = groups_.find(path);
  return group == groups_.end() ? 0 : group->second.connections.size();
}

void SharedLimit::update_groups(Path path, ConnectionId connection, bool is_added) {
  while (!path.empty()) {
    std::set<ConnectionId>& connections = groups_[path].connections;
    const uint64_t previous_count = connections.size();
    if (is_added) {
      connections.insert(connection);
    } else {
      connections.erase(connection);
    }
    const uint64_t count = connections.size();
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
