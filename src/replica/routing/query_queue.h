#pragma once

#include <deque>
#include <functional>
#include <map>

#include "protocol/network.h"

namespace rwal {

/// Requests whose answers can be far larger than they are. Each group of events serves only a few, so that
/// they delay no heartbeat, and the limit on unsent output applies in between. Connections take turns.
class QueryQueue {
 public:
  static constexpr size_t kMaxGroupQueryCount = 4;
  static constexpr size_t kMaxQueuedCount = 16384;

  /// Returns false if the request must wait.
  using QueryHandler = std::function<bool(ConnectionId, const Request&)>;

  /// Fails with kOverloaded at `kMaxQueuedCount`, unless `connection` has no queued request.
  Result<void> push_request(ConnectionId connection, const Request& request);
  void remove_connection(ConnectionId connection);
  /// Call once in each group of events.
  void serve_requests(const QueryHandler& handle_request);
  /// Returns true if the next group of events should run at once.
  [[nodiscard]] bool has_ready_request() const { return queued_count_ > 0 && !is_blocked_; }
  [[nodiscard]] bool empty() const { return queued_count_ == 0; }

 private:
  std::map<ConnectionId, std::deque<Request>> requests_;
  size_t queued_count_ = 0;
  ConnectionId last_connection_ = 0;
  bool is_blocked_ = false;
};

}  // namespace rwal
