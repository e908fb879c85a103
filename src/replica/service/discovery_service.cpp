#include "replica/service/discovery_service.h"

#include "base/names.h"

namespace rwal {

Result<void> DiscoveryService::handle_watch(ConnectionId connection, const WatchEngine& watch) {
  RWAL_RETURN_IF_ERROR(validate_name("engine", watch.engine));
  std::set<std::string>& engines = engines_by_connection_[connection];
  if (!engines.contains(watch.engine)) RWAL_RETURN_IF_ERROR(check_watch_limit(engines.size(), watch.engine));
  engines.insert(watch.engine);
  Watch& entry = watches_[watch.engine];
  publish_change(watch.engine);
  entry.connections.insert(connection);
  network_.send(connection, entry.state);
  return {};
}

void DiscoveryService::handle_disconnect(ConnectionId connection) {
  const auto removed = engines_by_connection_.extract(connection);
  if (!removed) return;
  for (const std::string& engine : removed.mapped()) {
    const auto entry = watches_.find(engine);
    entry->second.connections.erase(connection);
    if (entry->second.connections.empty()) watches_.erase(entry);
  }
}

void DiscoveryService::handle_tick() {
  if (instances_.is_complete() && !std::exchange(was_table_complete_, true)) {
    for (const auto& [engine, watch] : watches_) publish_change(engine);
  }
  for (const auto& [engine, instances] : instances_.get_instances()) publish_change(engine);
}

void DiscoveryService::publish_change(const std::string& engine) {
  const auto entry = watches_.find(engine);
  if (entry == watches_.end()) return;
  Watch& watch = entry->second;
  EngineState state{.engine = engine, .active = instances_.find_active_instance(engine)};
  // After a failover of the log, a watcher must not leave an instance that is still reconnecting.
  state.is_known = state.active || watch.state.is_known || instances_.is_complete();
  if (std::exchange(watch.state, state) == state) return;
  const Message message = std::move(state);
  for (const ConnectionId connection : watch.connections) network_.send(connection, message);
}

}  // namespace rwal
