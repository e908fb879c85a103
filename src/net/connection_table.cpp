#include "net/connection_table.h"

#include "net/connection.h"

namespace rwal {
namespace {

/// Unidentified connections that are allowed beyond `max_connections`.
constexpr uint64_t kReservedConnectionCount = 64;

}  // namespace

void ConnectionTable::add_outgoing(const std::shared_ptr<Connection>& connection) {
  const std::lock_guard lock(mutex_);
  connections_.emplace(connection->get_id(), connection);
}

void ConnectionTable::add_accepted(const std::shared_ptr<Connection>& connection) {
  std::unique_lock lock(mutex_);
  connections_.emplace(connection->get_id(), connection);
  unidentified_ids_.insert(connection->get_id());
  publish_client_count();
  if (client_count_ <= limits_.max_connections + kReservedConnectionCount) return;
  const auto oldest = connections_.at(unidentified_ids_.extract(unidentified_ids_.begin()).value());
  lock.unlock();
  oldest->post_rejection(format_error(ErrorCode::kOverloaded,
                                      "no message arrived, and the node is at max_connections={}",
                                      limits_.max_connections));
}

Result<void> ConnectionTable::identify_connection(ConnectionId id, bool is_client) {
  const std::lock_guard lock(mutex_);
  unidentified_ids_.erase(id);
  const bool has_capacity = client_ids_.size() < limits_.max_connections;
  if (is_client && has_capacity) client_ids_.insert(id);
  publish_client_count();
  if (!is_client || has_capacity) return {};
  return make_error(ErrorCode::kOverloaded, "the node is at max_connections={}", limits_.max_connections);
}

void ConnectionTable::remove_connection(ConnectionId id) {
  const std::lock_guard lock(mutex_);
  connections_.erase(id);
  unidentified_ids_.erase(id);
  client_ids_.erase(id);
  publish_client_count();
}

std::shared_ptr<Connection> ConnectionTable::find_connection(ConnectionId id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = connections_.find(id);
  return entry == connections_.end() ? nullptr : entry->second;
}

std::vector<std::shared_ptr<Connection>> ConnectionTable::list_connections() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Connection>> connections;
  connections.reserve(connections_.size());
  for (const auto& [id, connection] : connections_) connections.push_back(connection);
  return connections;
}

void ConnectionTable::enforce_byte_limits() {
  enforce_limit(partial_frame_bytes_, limits_.max_partial_frame_bytes, "partial_frame_bytes",
                &Connection::get_partial_frame_staleness);
  enforce_limit(unsent_bytes_, limits_.max_unsent_bytes, "unsent_bytes", &Connection::get_unsent_bytes);
}

void ConnectionTable::enforce_limit(const std::atomic<int64_t>& total, uint64_t limit, std::string_view name,
                                    int64_t (Connection::*get_score)() const) {
  if (std::cmp_less_equal(total.load(), limit)) return;
  std::vector<std::pair<int64_t, std::shared_ptr<Connection>>> candidates;
  for (auto& connection : list_connections()) {
    if (const int64_t score = std::invoke(get_score, connection); score > 0)
      candidates.emplace_back(score, std::move(connection));
  }
  std::sort(candidates.rbegin(), candidates.rend());
  for (const auto& [score, connection] : candidates) {
    const int64_t byte_count = total;
    if (std::cmp_less_equal(byte_count, limit)) return;
    connection->post_rejection(format_error(
        ErrorCode::kOverloaded, "{0}={1} of all clients exceeds max_{0}={2}", name, byte_count, limit));
  }
}

}  // namespace rwal
