#include "client/core/client_core.h"

namespace rwal {

ClientCore::ClientCore(ClientLoop& loop, const ClientCoreOptions& options)
    : loop_(loop), branch_(options.branch), watcher_(*this, options, [this] { handle_topology_change(); }) {}

void ClientCore::schedule_disconnected_sessions() {
  for (Session* session : sessions_) {
    if (!session->is_connected()) session->schedule_advance();
  }
}

ClientHello ClientCore::create_hello(ConnectionPurpose purpose) const {
  ClientHello hello = loop_.create_cluster_hello(purpose);
  hello.is_cluster_scope = false;
  hello.log_name = watcher_.get_topology().log_name;
  hello.log_id = watcher_.get_topology().log_id;
  return hello;
}

void ClientCore::report_connection_failure(const NodeAddress& peer) {
  if (peer == reachable_primary_ || peer == watcher_.find_candidate()) watcher_.suspect_node(peer);
}

void ClientCore::handle_topology_change() {
  const std::optional<NodeAddress> previous = std::exchange(reachable_primary_, watcher_.find_primary());
  const bool has_new_primary = reachable_primary_ && reachable_primary_ != previous;
  const bool has_candidate = watcher_.find_candidate().has_value();
  for (Session* session : sessions_) {
    if (has_new_primary || has_candidate) session->delay_retry({});
    session->handle_topology_change();
  }
}

}  // namespace rwal
