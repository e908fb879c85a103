#pragma once

#include "client/core/branch_tracker.h"
#include "client/core/client_loop.h"
#include "client/core/session.h"
#include "client/core/topology_watcher.h"

namespace rwal {

struct ClientCoreOptions {
  std::vector<std::string> servers;
  std::shared_ptr<BranchTracker> branch = std::make_shared<BranchTracker>();
  std::string log_name;  ///< If it is empty, the nodes that answer must agree on the log.
  /// `servers` are the replicas of a catalog log, and `branch` is bound to it.
  bool is_catalog_log = false;
  bool may_locate_log = true;  ///< If nodes do not have `log_name`, the client asks them where it is.
};

/// What the sessions of one log share on a `ClientLoop`, which must outlive it. Not thread-safe.
class ClientCore {
 public:
  ClientCore(ClientLoop& loop, const ClientCoreOptions& options);

  [[nodiscard]] ClientLoop& get_loop() { return loop_; }
  [[nodiscard]] TopologyWatcher& get_watcher() { return watcher_; }
  [[nodiscard]] BranchTracker& get_branch() { return *branch_; }

  /// Advances `session` after each change of the topology, until the result is passed to `remove_session`.
  Session::Registration add_session(Session& session) { return sessions_.insert(sessions_.end(), &session); }
  void remove_session(Session::Registration registration) { sessions_.erase(registration); }
  /// Makes `finish_events` advance the sessions that have no connection.
  void schedule_disconnected_sessions();
  [[nodiscard]] ClientHello create_hello(ConnectionPurpose purpose) const;
  /// Makes the watcher check `peer` if it is the primary.
  void report_connection_failure(const NodeAddress& peer);

 private:
  void handle_topology_change();

  ClientLoop& loop_;
  std::shared_ptr<BranchTracker> branch_;
  std::list<Session*> sessions_;
  std::optional<NodeAddress> reachable_primary_;
  TopologyWatcher watcher_;
};

}  // namespace rwal
