#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/network.h"

namespace rwal {

/// A limit on connections that clients share fairly. At the limit, a new connection replaces one of the group
/// that has the most. Groups are compared by certificate name, then by host, by process and by client.
class SharedLimit {
 public:
  /// A group with at most `min_share` connections never loses one.
  SharedLimit(uint64_t max_count, uint64_t min_share) : max_count_(max_count), min_share_(min_share) {}

  [[nodiscard]] bool is_full() const { return paths_.size() >= max_count_; }
  /// Returns the connection that one of `client` may replace, or nothing if `client` has its share.
  [[nodiscard]] std::optional<ConnectionId> find_eviction_candidate(const ClientHello& client) const;
  /// Returns the connection that an exempt `client` may replace while it has fewer than `min_share`.
  [[nodiscard]] std::optional<ConnectionId> find_candidate_for_exempt(const ClientHello& client) const;
  /// Returns the only connection of another client for which `is_idle` is true. Returns nothing if `client`
  /// has `min_share`.
  [[nodiscard]] std::optional<ConnectionId> find_idle_candidate(
      const ClientHello& client, const std::function<bool(ConnectionId)>& is_idle) const;
  [[nodiscard]] bool has_client(const ClientHello& client) const;
  /// Exempts `min_share` connections of `client` from eviction and from the shares, until it has none. At
  /// most half of all connections are exempt.
  void exempt_client(const ClientHello& client);
  void add_connection(ConnectionId connection, const ClientHello& client);
  /// Does nothing if `connection` was not added.
  void remove_connection(ConnectionId connection);

 private:
  /// The keys of a group and of the groups that contain it. The empty path is the group of all connections.
  using Path = std::vector<std::string>;
  struct Group {
    std::set<ConnectionId> connections;
    std::set<std::pair<uint64_t, std::string>> subgroups;  ///< The connection count and key of each.
  };

  [[nodiscard]] uint64_t get_count(const Path& path) const;
  [[nodiscard]] bool can_exempt_connection(const Path& path) const;
  /// Returns true if `victim` could not evict in return after it has lost a connection to `requester`.
  [[nodiscard]] bool is_fair_transfer(const Path& victim, const Path& requester) const;
  void update_groups(Path path, ConnectionId connection, bool is_added);

  uint64_t max_count_;
  uint64_t min_share_;
  std::map<ConnectionId, Path> paths_;
  std::map<Path, Group> groups_;             ///< Without exempt connections.
  std::set<ConnectionId> sole_connections_;  ///< Each is the only one in its client's group.
  std::map<Path, std::set<ConnectionId>> exempt_connections_;
  uint64_t exempt_count_ = 0;
};

/// Returns the certificate name, host and process of `client`.
std::vector<std::string> get_process_path(const ClientHello& client);
/// Names the process of `client` for an operator.
std::string describe_process(const ClientHello& client);
/// Returns the path of its process, followed by the index of `client`.
std::vector<std::string> get_client_path(const ClientHello& client);

}  // namespace rwal
