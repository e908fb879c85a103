#include "replica/routing/query_queue.h"

#include "base/error.h"

namespace rwal {

Result<void> QueryQueue::push_request(ConnectionId connection, const Request& request) {
  if (queued_count_ >= kMaxQueuedCount && requests_.contains(connection))
    return make_error(ErrorCode::kOverloaded, "queued_query_count reached its limit of {}", kMaxQueuedCount);
  requests_[connection].push_back(request);
  ++queued_count_;
  return {};
}

void QueryQueue::remove_connection(ConnectionId connection) {
  if (const auto entry = requests_.extract(connection)) queued_count_ -= entry.mapped().size();
}

void QueryQueue::serve_requests(const QueryHandler& handle_request) {
  size_t served_count = 0;
  for (size_t skipped_count = 0; served_count < kMaxGroupQueryCount && skipped_count < requests_.size();) {
    auto entry = requests_.upper_bound(last_connection_);
    if (entry == requests_.end()) entry = requests_.begin();
    last_connection_ = entry->first;
    if (!handle_request(entry->first, entry->second.front())) {
      ++skipped_count;
      continue;
    }
    ++served_count;
    --queued_count_;
    entry->second.pop_front();
    if (entry->second.empty()) requests_.erase(entry);
  }
  is_blocked_ = served_count == 0;
}

}  // namespace rwal
