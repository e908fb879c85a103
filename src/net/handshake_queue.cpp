#include "net/handshake_queue.h"

#include <algorithm>

namespace rwal {

void HandshakeQueue::push_new(ConnectionId id, const std::string& host) {
  ids_by_host_[host].insert(id);
  hosts_by_id_[id] = host;
}

void HandshakeQueue::remove_connection(ConnectionId id) {
  started_ids_.erase(id);
  const auto host = hosts_by_id_.extract(id);
  if (!host) return;
  const auto entry = ids_by_host_.find(host.mapped());
  entry->second.erase(id);
  if (entry->second.empty()) ids_by_host_.erase(entry);
}

std::optional<ConnectionId> HandshakeQueue::pop_connection() {
  if (started_ids_.empty() && ids_by_host_.empty()) return std::nullopt;
  const ConnectionId id = *(started_ids_.empty() ? ids_by_host_.at(select_host()) : started_ids_).begin();
  remove_connection(id);
  return id;
}

const std::string& HandshakeQueue::select_host() {
  if (!std::exchange(was_preferred_turn_, false)) {
    for (const auto first : {preferred_hosts_.upper_bound(last_preferred_host_), preferred_hosts_.begin()}) {
      const auto host = std::find_if(first, preferred_hosts_.end(),
                                     [this](const std::string& name) { return ids_by_host_.contains(name); });
      if (host == preferred_hosts_.end()) continue;
      was_preferred_turn_ = true;
      return last_preferred_host_ = *host;
    }
  }
  const auto next = ids_by_host_.upper_bound(last_host_);
  return last_host_ = (next == ids_by_host_.end() ? ids_by_host_.begin() : next)->first;
}

}  // namespace rwal
