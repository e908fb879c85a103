#include "node/connection_table.h"

#include <algorithm>

namespace rwal {

void ConnectionTable::handle_disconnect(ConnectionId connection) {
  ConnectionOwner* owner = find_owner(connection);
  owners_.erase(connection);
  if (owner != nullptr) owner->handle_disconnect(connection);
}

void ConnectionTable::close_connection(ConnectionId connection) {
  owners_.erase(connection);
  closed_connections_[connection] = {};
  network_.close(connection);
}

void ConnectionTable::close_connections(const ConnectionOwner& owner) {
  std::vector<ConnectionId> connections;
  for (const auto& [connection, other] : owners_) {
    if (other == &owner) connections.push_back(connection);
  }
  // The order of the hash table must not affect a simulation.
  std::ranges::sort(connections);
  for (const ConnectionId connection : connections) close_connection(connection);
}

bool ConnectionTable::check_output_space(ConnectionId connection) {
  if (network_.has_output_space(connection)) return true;
  const auto position = std::ranges::lower_bound(full_connections_, connection);
  if (position == full_connections_.end() || *position != connection)
    full_connections_.insert(position, connection);
  return false;
}

void ConnectionTable::notify_output_space() {
  std::vector<ConnectionOwner*> owners;
  std::erase_if(full_connections_, [&](ConnectionId connection) {
    if (!network_.has_output_space(connection)) return false;
    if (ConnectionOwner* owner = find_owner(connection)) owners.push_back(owner);
    return true;
  });
  for (ConnectionOwner* owner : owners) owner->handle_output_space();
}

}  // namespace rwal
