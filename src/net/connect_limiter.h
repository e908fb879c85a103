#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "protocol/network.h"

namespace rwal {

/// Limits the TLS handshakes that one loop runs with each address. The other connections wait here, where
/// they cost no CPU time and delay no other client in the node's queue.
class ConnectLimiter {
 public:
  /// Enough to keep both sides busy at a round trip of ten times a handshake's CPU time.
  static constexpr size_t kMaxStartedCount = 24;

  void add_connection(ConnectionId id, const std::string& address) {
    queues_[address].waiting_ids.insert(id);
  }

  /// Call when the connection is established or closed. Does nothing if it is unknown.
  void remove_connection(ConnectionId id, const std::string& address) {
    const auto entry = queues_.find(address);
    if (entry == queues_.end()) return;
    auto& [waiting_ids, started_ids] = entry->second;
    waiting_ids.erase(id);
    started_ids.erase(id);
    if (waiting_ids.empty() && started_ids.empty()) queues_.erase(entry);
  }

  /// Returns the oldest connection of an address that is below the limit.
  std::optional<ConnectionId> start_connection() {
    for (auto& [address, queue] : queues_) {
      if (!queue.waiting_ids.empty() && queue.started_ids.size() < kMaxStartedCount)
        return *queue.started_ids.insert(queue.waiting_ids.extract(queue.waiting_ids.begin())).position;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool has_waiting_connections() const {
    return std::ranges::any_of(queues_, [](const auto& entry) { return !entry.second.waiting_ids.empty(); });
  }

 private:
  struct Queue {
    std::set<ConnectionId> waiting_ids;
    std::set<ConnectionId> started_ids;
  };

  std::map<std::string, Queue> queues_;
};

}  // namespace rwal
