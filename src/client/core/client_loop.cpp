#include "client/core/client_loop.h"

namespace rwal {

ClientLoop::ClientLoop(const ClientLoopOptions& options, Network& network, TimePoint now)
    : network_(network),
      hello_(options.hello),
      thread_count_(options.coalescer.thread_count),
      scheduler_(now),
      coalescer_(options.coalescer),
      random_(options.random_seed),
      cluster_session_(*this, options.servers, options.random_seed) {}

void ClientLoop::begin_events(TimePoint now) {
  scheduler_.set_time(now);
  outcomes_.resume_callbacks();
}

void ClientLoop::handle_message(ConnectionId connection, Message message) {
  if (const auto entry = handlers_.find(connection); entry != handlers_.end())
    entry->second->receive_message(message);
}

void ClientLoop::handle_disconnect(ConnectionId connection, const Error& cause) {
  if (const auto entry = handlers_.find(connection); entry != handlers_.end())
    entry->second->handle_disconnect(cause);
}

void ClientLoop::finish_events() {
  coalescer_.dispatch_if_due(scheduler_.get_time());
  scheduler_.advance_tasks();
}

void ClientLoop::send_submissions(TimePoint now) {
  scheduler_.set_time(now);
  outcomes_.suspend_callbacks();
  coalescer_.dispatch_for_caller(now);
  scheduler_.advance_senders();
}

TimePoint ClientLoop::get_next_deadline() const {
  if (outcomes_.has_held_outcomes()) return scheduler_.get_time();
  return std::min(coalescer_.get_deadline(scheduler_.get_time()), scheduler_.get_next_deadline());
}

TimePoint ClientLoop::reserve_connect_time(TimePoint now) {
  // Thousands of connections must not take minutes.
  const bool has_long_queue = connect_time_ > now + std::chrono::seconds(1);
  // Each handshake takes both ends about 4 ms, so all threads together start at most 400 per second.
  const Duration interval = std::max(std::chrono::microseconds(2500) * thread_count_,
                                     std::chrono::microseconds(has_long_queue ? 10'000 : 25'000));
  return connect_time_ = std::max(now, connect_time_ + interval);
}

ClientHello ClientLoop::create_cluster_hello(ConnectionPurpose purpose) const {
  ClientHello hello = hello_;
  hello.purpose = purpose;
  hello.is_cluster_scope = true;
  return hello;
}

ConnectionId ClientLoop::open_connection(ConnectionHandler& handler, const std::string& address,
                                         const ClientHello& hello, bool is_shared) {
  const ConnectionId connection =
      is_shared ? network_.open_channel(address, hello.purpose) : network_.connect(address);
  handlers_.emplace(connection, &handler);
  network_.send(connection, hello);
  return connection;
}

void ClientLoop::close_connection(ConnectionId connection) {
  network_.close(connection);
  handlers_.erase(connection);
}

std::shared_ptr<NodeLink> ClientLoop::acquire_link(const std::string& address, ConnectionPurpose purpose) {
  std::weak_ptr<NodeLink>& entry = links_[{address, purpose}];
  std::shared_ptr<NodeLink> link = entry.lock();
  if (!link) entry = link = std::make_shared<NodeLink>(*this, address, purpose);
  return link;
}

void ClientLoop::record_node_time(const std::string& address, Duration send_time) {
  clock_offsets_[address] = send_time - scheduler_.get_time().time_since_epoch();
}

std::optional<Duration> ClientLoop::convert_to_node_time(const std::string& address, TimePoint time) const {
  const auto offset = clock_offsets_.find(address);
  if (offset == clock_offsets_.end() || time == kNoDeadline) return std::nullopt;
  return time.time_since_epoch() + offset->second;
}

}  // namespace rwal
