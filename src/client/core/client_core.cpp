#include "client/core/client_core.h"

namespace rwal {

ClientCore::ClientCore(const ClientCoreOptions& options, Network& network, TimePoint now)
    : network_(network),
      hello_(options.hello),
      branch_(options.branch),
      scheduler_(now),
      coalescer_(options.coalescer),
      random_(options.random_seed),
      watcher_(*this, options.servers, {.log_id = branch_->get_log_id(), .log_name = options.log_name},
               [this] { handle_topology_change(); }) {}

void ClientCore::begin_events(TimePoint now) {
  scheduler_.set_time(now);
  outcomes_.resume_callbacks();
}

void ClientCore::handle_message(ConnectionId connection, Message message) {
  const auto entry = sessions_by_connection_.find(connection);
  if (entry != sessions_by_connection_.end()) entry->second->receive_message(message);
}

void ClientCore::handle_disconnect(ConnectionId connection, const Error& cause) {
  const auto entry = sessions_by_connection_.find(connection);
  if (entry != sessions_by_connection_.end()) entry->second->handle_disconnect(cause);
}

void ClientCore::finish_events() {
  coalescer_.dispatch_if_due(scheduler_.get_time());
  scheduler_.advance_tasks();
}

void ClientCore::send_submissions(TimePoint now) {
  scheduler_.set_time(now);
  outcomes_.suspend_callbacks();
  coalescer_.dispatch_for_caller(now);
  scheduler_.advance_senders();
}

void ClientCore::schedule_disconnected_sessions() {
  for (Session* session : sessions_) {
    if (!session->is_connected()) session->schedule_advance();
  }
}

TimePoint ClientCore::get_next_deadline() const {
  if (outcomes_.has_held_outcomes()) return scheduler_.get_time();
  return std::min(coalescer_.get_deadline(scheduler_.get_time()), scheduler_.get_next_deadline());
}

ConnectionId ClientCore::open_connection(Session& session, const std::string& address,
                                         ConnectionPurpose purpose) {
  const ConnectionId connection = network_.connect(address);
  sessions_by_connection_.emplace(connection, &session);
  ClientHello hello = hello_;
  hello.log_name = watcher_.get_topology().log_name;
  hello.log_id = watcher_.get_topology().log_id;
  hello.purpose = purpose;
  network_.send(connection, hello);
  return connection;
}

void ClientCore::close_connection(ConnectionId connection) {
  network_.close(connection);
  sessions_by_connection_.erase(connection);
}

void ClientCore::report_connection_failure(const NodeAddress& peer) {
  if (peer == reachable_primary_) watcher_.suspect_node(peer);
}

void ClientCore::handle_topology_change() {
  const std::optional<NodeAddress> previous = std::exchange(reachable_primary_, watcher_.find_primary());
  const bool has_new_primary = reachable_primary_ && reachable_primary_ != previous;
  for (Session* session : sessions_) {
    if (has_new_primary) session->delay_retry({});
    session->schedule_advance();
  }
}

}  // namespace rwal
