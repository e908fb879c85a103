#include "node/catalog_lease.h"

#include <algorithm>

#include "placement/quorum.h"

namespace rwal {

bool CatalogLease::is_held() const {
  return has_recent_read() || is_quorum(context_.catalog->nodes, [&](const std::string& node) {
           if (node == context_.options.node) return true;
           const PeerNode* peer = context_.replicas.get_health().find_peer(node);
           return peer != nullptr && peer->session_id != 0 &&
                  context_.now < TimePoint(peer->heartbeat.echoed_send_time) + kDuration;
         });
}

void CatalogLease::start_revocation() {
  revocations_.push_back({.generation = context_.catalog->generation});
}

void CatalogLease::wait_for_revocations(Callback callback) {
  if (revocations_.empty()) return callback(true);
  revocations_.back().callbacks.push_back(std::move(callback));
}

void CatalogLease::advance(bool has_quorum) {
  for (Revocation& revocation : revocations_) {
    const auto has_generation = [&](const std::string& node) {
      const PeerNode* peer = context_.replicas.get_health().find_peer(node);
      return node == context_.options.node ||
             (peer != nullptr && peer->heartbeat.catalog_generation >= revocation.generation);
    };
    const auto& nodes = context_.catalog->nodes;
    if (!revocation.has_reached_quorum && is_quorum(nodes, has_generation)) {
      revocation.has_reached_quorum = true;
      revocation.end_time = context_.now + kDuration;
    }
    if (std::ranges::all_of(nodes, [&](const auto& entry) { return has_generation(entry.first); })) {
      revocation.end_time = context_.now;
    } else if (!has_quorum) {
      revocation.end_time = std::min(revocation.end_time, context_.now + kDuration);
    }
  }
  while (get_next_deadline() <= context_.now) {
    const Revocation ended = std::move(revocations_.front());
    revocations_.erase(revocations_.begin());
    for (const Callback& callback : ended.callbacks) callback(ended.has_reached_quorum);
  }
}

TimePoint CatalogLease::get_next_deadline() const {
  return revocations_.empty() ? TimePoint::max() : revocations_.front().end_time;
}

}  // namespace rwal
