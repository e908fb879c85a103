#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <random>

#include "client/core/cluster_session.h"
#include "client/core/coalescer.h"
#include "client/core/log_locator.h"
#include "client/core/node_link.h"
#include "client/core/outcome_dispatcher.h"
#include "client/core/task_scheduler.h"

namespace rwal {

struct ClientLoopOptions {
  std::vector<std::string> servers;  ///< For requests that concern the cluster.
  uint64_t random_seed = 0;  ///< Must differ between clients: it determines the open tokens of writers.
  CoalescerOptions coalescer;
  ClientHello hello;  ///< Identifies the client. Each connection adds its log and its purpose.
};

/// Runs the tasks of any number of logs as a deterministic state machine: no I/O, no clock, no threads. A
/// group of events advances only the tasks that had an event or a deadline. Not thread-safe.
///
/// The owner delivers events in groups: `begin_events`, any number of `handle_` and session calls,
/// `finish_events`. It also runs a group, possibly empty, at `get_next_deadline()`.
class ClientLoop {
 public:
  ClientLoop(const ClientLoopOptions& options, Network& network, TimePoint now);

  /// `now` never decreases.
  void begin_events(TimePoint now);
  void handle_message(ConnectionId connection, Message message);
  void handle_disconnect(ConnectionId connection,
                         const Error& cause = {ErrorCode::kUnavailable, "connection closed"});
  /// Advances the tasks that had an event or whose deadline has expired.
  void finish_events();
  /// A group of its own, which sends the buffered commits and calls no callback of the application. What
  /// else has become due is left to the next group.
  void send_submissions(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] Coalescer& get_coalescer() { return coalescer_; }
  [[nodiscard]] OutcomeDispatcher& get_outcomes() { return outcomes_; }
  [[nodiscard]] TaskScheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] Network& get_network() { return network_; }
  [[nodiscard]] ClusterSession& get_cluster_session() { return cluster_session_; }
  [[nodiscard]] LogLocator& get_locator() { return locator_; }
  /// Returns a `SubmitCommits` without runs, which the logs share for its capacity.
  [[nodiscard]] Message& get_commit_frame() { return commit_frame_; }
  /// Returns when a connection that nothing waits for may start. Its TLS handshake takes milliseconds of CPU
  /// time at both ends, so many at once would delay commits.
  TimePoint reserve_connect_time(TimePoint now);
  uint64_t generate_random() { return random_(); }

  /// Returns the hello of a connection for no log, with `is_cluster_scope`.
  [[nodiscard]] ClientHello create_cluster_hello(ConnectionPurpose purpose) const;
  /// Sends `hello`, and routes the events of the connection to `handler`. With `is_shared`, it is a channel.
  ConnectionId open_connection(ConnectionHandler& handler, const std::string& address,
                               const ClientHello& hello, bool is_shared);
  void set_handler(ConnectionId connection, ConnectionHandler& handler) {
    handlers_.at(connection) = &handler;
  }
  void close_connection(ConnectionId connection);
  /// Returns the link of that shared socket, which exists while anyone holds it.
  std::shared_ptr<NodeLink> acquire_link(const std::string& address, ConnectionPurpose purpose);

  /// `send_time` is the clock of the node at `address`, in a message that has just arrived.
  void record_node_time(const std::string& address, Duration send_time);
  /// Converts `time` to that node's monotonic clock, rounding down. Returns nothing if the clock is unknown.
  [[nodiscard]] std::optional<Duration> convert_to_node_time(const std::string& address,
                                                             TimePoint time) const;

 private:
  Network& network_;
  ClientHello hello_;
  const int thread_count_;
  TaskScheduler scheduler_;
  Coalescer coalescer_;
  OutcomeDispatcher outcomes_;
  Message commit_frame_ = SubmitCommits{};
  std::mt19937_64 random_;
  TimePoint connect_time_;
  boost::unordered_flat_map<ConnectionId, ConnectionHandler*> handlers_;
  /// For each address, a lower bound on the node's monotonic clock minus the client's.
  std::map<std::string, Duration> clock_offsets_;
  std::map<std::pair<std::string, ConnectionPurpose>, std::weak_ptr<NodeLink>> links_;
  ClusterSession cluster_session_;
  LogLocator locator_{*this};
};

}  // namespace rwal
