#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/network.h"

namespace rwal {

/// Orders the accepted connections whose TLS handshake needs CPU time. Started handshakes are first, so that
/// no work is spent on one that then times out. New ones are served round-robin by source host, and every
/// second turn belongs to the preferred hosts.
class HandshakeQueue {
 public:
  void push_new(ConnectionId id, const std::string& host);
  void push_started(ConnectionId id) { started_ids_.insert(id); }
  /// Does nothing if `id` is not queued.
  void remove_connection(ConnectionId id);
  std::optional<ConnectionId> pop_connection();

  void set_preferred_hosts(std::set<std::string> hosts) { preferred_hosts_ = std::move(hosts); }
  /// Returns true if `pop_connection` would return a connection whose handshake has not started.
  [[nodiscard]] bool is_next_connection_new() const { return started_ids_.empty() && !ids_by_host_.empty(); }

 private:
  /// Returns the host that has the next turn. `ids_by_host_` must not be empty.
  const std::string& select_host();

  std::set<ConnectionId> started_ids_;
  std::map<std::string, std::set<ConnectionId>> ids_by_host_;  ///< No set is empty.
  std::map<ConnectionId, std::string> hosts_by_id_;
  std::set<std::string> preferred_hosts_;
  std::string last_host_;
  std::string last_preferred_host_;
  bool was_preferred_turn_ = false;
};

}  // namespace rwal
