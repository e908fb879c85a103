#pragma once

#include <deque>
#include <random>
#include <unordered_map>

#include "client/core/branch_tracker.h"
#include "client/core/coalescer.h"
#include "client/core/outcome_dispatcher.h"
#include "client/core/session.h"
#include "client/core/task_scheduler.h"
#include "client/core/topology_watcher.h"

namespace rwal {

struct ClientCoreOptions {
  std::vector<std::string> servers;
  uint64_t random_seed = 0;  ///< Must differ between clients: it determines the open tokens of writers.
  std::shared_ptr<BranchTracker> branch = std::make_shared<BranchTracker>();
  std::string log_name;  ///< If it is empty, the nodes that answer must agree on the log.
  CoalescerOptions coalescer;
  ClientHello hello;  ///< Identifies the client. Each session adds the log.
};

/// Runs the sessions of one client as a deterministic state machine: no I/O, no clock, no threads.
/// Not thread-safe.
///
/// The owner delivers events in groups: `begin_events`, any number of `handle_` and session calls,
/// `finish_events`. It also runs a group, possibly empty, at `get_next_deadline()`.
class ClientCore {
 public:
  ClientCore(const ClientCoreOptions& options, Network& network, TimePoint now);

  /// `now` never decreases.
  void begin_events(TimePoint now);
  void handle_message(ConnectionId connection, Message message);
  void handle_disconnect(ConnectionId connection,
                         const Error& cause = {ErrorCode::kUnavailable, "connection closed"});
  /// Advances the sessions that had an event or whose deadline has expired.
  void finish_events();
  /// A group of its own, which sends the buffered commits and calls no callback of the application. What
  /// else has become due is left to the next group.
  void send_submissions(TimePoint now);
  /// Makes `finish_events` advance the sessions that have no connection.
  void schedule_disconnected_sessions();

  /// Advances `task` in the next group of events, whenever that runs.
  void schedule_next_group(ClientTask& task) { scheduler_.defer_task(task); }
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] TopologyWatcher& get_watcher() { return watcher_; }
  [[nodiscard]] BranchTracker& get_branch() { return *branch_; }
  [[nodiscard]] Coalescer& get_coalescer() { return coalescer_; }
  [[nodiscard]] OutcomeDispatcher& get_outcomes() { return outcomes_; }
  uint64_t generate_random() { return random_(); }

  [[nodiscard]] TaskScheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] Network& get_network() { return network_; }
  /// For each address, a lower bound on the node's monotonic clock minus the client's.
  [[nodiscard]] std::map<std::string, Duration>& get_clock_offsets() { return clock_offsets_; }
  /// Advances `session` after each change of the topology, until the result is passed to `remove_session`.
  Session::Registration add_session(Session& session) { return sessions_.insert(sessions_.end(), &session); }
  void remove_session(Session::Registration registration) { sessions_.erase(registration); }
  /// Sends the `ClientHello`, and routes the events of the connection to `session`.
  ConnectionId open_connection(Session& session, const std::string& address, ConnectionPurpose purpose);
  void close_connection(ConnectionId connection);
  /// Makes the watcher check `peer` if it is the primary.
  void report_connection_failure(const NodeAddress& peer);

 private:
  void handle_topology_change();

  Network& network_;
  ClientHello hello_;
  std::shared_ptr<BranchTracker> branch_;
  TaskScheduler scheduler_;
  Coalescer coalescer_;
  OutcomeDispatcher outcomes_;
  std::mt19937_64 random_;
  std::list<Session*> sessions_;
  std::unordered_map<ConnectionId, Session*> sessions_by_connection_;
  std::optional<NodeAddress> reachable_primary_;
  std::map<std::string, Duration> clock_offsets_;
  TopologyWatcher watcher_;
};

}  // namespace rwal
