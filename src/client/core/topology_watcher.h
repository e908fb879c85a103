#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/core/location_tracker.h"
#include "client/core/log_selector.h"
#include "protocol/client_messages.h"

namespace rwal {

class ClientCore;
struct ClientCoreOptions;

/// Keeps one connection to each replica of a log, so that all sessions learn of a new epoch as soon as any
/// node does. Follows the replicas when they move.
class TopologyWatcher {
 public:
  /// For each address that has answered or failed: its current topology, or the failure.
  using Reports = std::map<std::string, Result<Topology>>;

  TopologyWatcher(ClientCore& core, const ClientCoreOptions& options, std::function<void()> on_change);
  ~TopologyWatcher();

  /// `observer` runs after each change of `get_reports()`.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }

  /// Returns the topology with the highest epoch, the primary's own if it was received. Its `log_id` never
  /// changes once it is nonzero.
  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const Reports& get_reports() const { return reports_; }
  /// Returns true once the catalog is known to have the log. Its connections are channels on shared sockets.
  [[nodiscard]] bool is_catalog_log() const { return is_catalog_log_; }

  /// Returns the primary of the highest epoch, if it answers and has not given up its role.
  [[nodiscard]] std::optional<NodeAddress> find_primary() const;
  /// Returns the node that leads the highest epoch after the active one. It has fenced the active epoch.
  [[nodiscard]] std::optional<NodeAddress> find_candidate() const;
  /// Probes `node`, a result of `find_primary`, and marks it as suspected until it answers. Without this,
  /// the retries of thousands of sessions would delay the watcher's own events from a failed primary.
  void suspect_node(const NodeAddress& node);
  [[nodiscard]] bool is_suspected(const NodeAddress& node) const;
  /// Returns `summary` with the state of each node. The code is kUnavailable, unless no node answers and one
  /// has rejected this client permanently.
  [[nodiscard]] Error make_unavailable_error(std::string_view summary) const;
  /// Returns true if every address has rejected this client permanently, or if they serve different logs.
  [[nodiscard]] bool is_rejected_by_all() const;
  /// Returns true while the catalog and all replicas agree that the log was deleted or replaced.
  [[nodiscard]] bool has_log_ended() const { return has_log_ended_; }

 private:
  class WatchSession;

  void watch_address(const std::string& address);
  [[nodiscard]] bool is_address_listed(const std::string& address) const;
  void handle_answer(const std::string& address, const Topology& topology, TimePoint now);
  void handle_failure(const std::string& address, Error cause, TimePoint now);
  void record_log_name(const std::string& address, bool has_other_log_name);
  void update_location_need();
  /// Returns true for a created log if each of its current addresses has another log, or none.
  [[nodiscard]] bool is_created_log_rejected() const;
  void update_log_end();
  void handle_location(const Result<LogLocation>& location, const std::vector<NodeAddress>& nodes);
  /// Returns true if no server has ever had the client's `log_name`, and the catalog does not have it.
  [[nodiscard]] bool is_name_unknown() const;
  /// Returns true if a log of another name answers at each current address of the client's log.
  [[nodiscard]] bool is_log_replaced() const;
  /// Binds the client if the answers so far select a log, and then accepts or rejects each of them.
  void apply_held_answers(TimePoint now);
  /// A copy of a cluster has its log_id, and can list a node of the original. Fails if `address` is only
  /// known from such a list, and its `topology` has the nodes that have answered only at other addresses.
  /// An address to which the client has seen a node move is exempt.
  [[nodiscard]] Result<void> check_same_cluster(const std::string& address, const Topology& topology) const;
  /// Both arguments are answers on one connection.
  void record_moves(const Topology& previous, const Topology& topology);
  void record_topology(const std::string& address, const Topology& topology);
  void record_report(const std::string& address, Result<Topology> report);

  ClientCore& core_;
  std::vector<std::string> servers_;
  std::function<void()> on_change_;
  std::function<void()> observer_;
  Topology topology_;
  Reports reports_;
  LogSelector selector_;
  std::optional<Error> selection_error_;
  std::map<std::string, Topology> held_answers_;  ///< By address. They wait for `selector_`.
  std::set<std::string>
      own_addresses_;  ///< Those that have served the client's log, or that its nodes have listed.
  /// For each address whose answer was accepted: its node, and the address that this node lists for itself.
  std::map<std::string, NodeAddress> accepted_nodes_;
  /// The new addresses of accepted nodes, which a running node has listed instead of the accepted ones.
  std::set<std::string> moved_addresses_;
  std::set<std::string> announced_addresses_;  ///< Each `Topology::next_address` of an accepted node.
  std::set<std::string> other_log_addresses_;  ///< Their last answer had another `log_name`.
  bool is_catalog_log_;
  bool has_log_ended_ = false;
  bool is_absence_confirmed_ = false;  ///< The last answered lookup found no created log with this `log_id`.
  /// The last lookup found no catalog log with the client's `log_id`, or the client makes no lookups.
  bool is_absent_from_catalog_;
  std::optional<Error> unknown_name_error_;  ///< Of the last lookup.
  std::optional<LocationTracker> location_tracker_;
  std::map<std::string, std::unique_ptr<WatchSession>> sessions_;
};

}  // namespace rwal
