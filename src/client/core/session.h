#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "client/core/client_task.h"
#include "client/core/node_link.h"

namespace rwal {

class BranchTracker;
class ClientCore;
class TopologyWatcher;

struct RetryPolicy {
  Duration max_backoff;
  /// A connection that expects a message fails after this long without progress. Doubles, twice at most,
  /// while no message arrives.
  Duration receive_timeout;
  ConnectionPurpose purpose = ConnectionPurpose::kControl;
  bool is_address_fixed = false;  ///< The session cannot use another node.
  /// Sends `WatchTopology` after half of `receive_timeout`. The answer keeps the connection to a primary that
  /// only waits for its disks.
  bool probes_primary = false;
  /// On a shared socket, the connection fails when the `NodeLink` times out, so it needs no probe of its own.
  bool relies_on_link = false;
  bool follows_candidate = false;  ///< Takes the result of `TopologyWatcher::find_candidate` for the primary.
};

/// A task with at most one connection. It advances after each event of that connection and each change of the
/// topology.
class Session : public ClientTask, private ConnectionHandler, private NodeLink::Listener {
 public:
  using Registration = std::list<Session*>::iterator;

  Session(ClientCore& core, RetryPolicy policy);
  ~Session() override;

  [[nodiscard]] bool is_connected() const { return connection_ != 0; }
  /// Disconnects, starts a backoff and calls `handle_connection_failure`.
  void fail_connection(const Error& cause);
  void handle_topology_change() {
    is_topology_changed_ = true;
    schedule_advance();
  }
  void delay_retry(Duration delay) { retry_time_ = get_time() + delay; }

 protected:
  virtual void handle_message(Message& message) = 0;
  /// Precedes the `handle_connection_failure` of a connection that the node rejects.
  virtual void handle_rejection(const ConnectionRejected& /*rejection*/) {}
  /// The connection is closed already.
  virtual void handle_connection_failure(const Error& cause) = 0;

  [[nodiscard]] const TopologyWatcher& get_watcher() const;
  [[nodiscard]] BranchTracker& get_branch() const;

  [[nodiscard]] const NodeAddress& get_peer() const { return peer_; }
  /// Returns the link of the last connection if that was a channel on a shared socket, and otherwise null.
  [[nodiscard]] NodeLink* find_link() const { return link_.get(); }
  /// For a session that is not connected, and will not use its last peer again.
  void release_link() { set_link(nullptr); }
  void connect(NodeAddress peer);
  /// Gives the connection, which is no channel, to `session`, which has none.
  void transfer_connection(Session& session);
  /// Returns the node that `connect_to_primary` selects.
  [[nodiscard]] std::optional<NodeAddress> find_primary() const;
  /// Connects unless connected, in backoff, or the primary is unreachable or suspected.
  /// Returns `is_connected()`.
  bool connect_to_primary();
  void send(const Message& message);
  [[nodiscard]] bool has_output_space() const;
  /// See `Network::get_idle_time`.
  [[nodiscard]] Duration get_idle_time() const { return network_.get_idle_time(connection_); }
  void disconnect();
  /// Returns true if the topology or a report has changed since the last call. A busy session uses it to
  /// leave the watcher out of its cache footprint.
  bool take_topology_change() { return std::exchange(is_topology_changed_, false); }
  void fail_if_primary_changed();
  /// Also sends a probe that is due.
  void fail_on_receive_timeout();
  void fail_on_unexpected_message(const Message& message);

  /// Starts or stops the receive timeout, which each received message restarts.
  void set_message_expected(bool is_expected);
  [[nodiscard]] bool is_in_backoff() const { return get_time() < retry_time_; }
  void reset_backoff();
  /// Returns the end of the backoff or of the receive timeout.
  [[nodiscard]] TimePoint get_connection_deadline() const;
  [[nodiscard]] const std::optional<Error>& get_last_failure() const { return last_failure_; }
  /// Returns true if the last failure is a node's limit on connections, readers or writers.
  [[nodiscard]] bool is_rejected_as_overloaded() const;
  /// Converts `time` to the peer's monotonic clock, rounding down. Returns nothing if that clock is unknown.
  [[nodiscard]] std::optional<Duration> convert_to_peer_time(TimePoint time) const;
  /// Explains why the primary has not answered.
  [[nodiscard]] Error get_primary_error() const;

  ClientCore& core_;

 private:
  void receive_message(Message& message) final;
  /// Like `fail_connection`, but a rejected TLS handshake is final only if every answering node keeps
  /// rejecting.
  void handle_disconnect(Error cause) final;
  void handle_link_timeout(const Error& cause) final;
  void handle_link_recovery() final { schedule_advance(); }

  void set_link(std::shared_ptr<NodeLink> link);
  [[nodiscard]] TimePoint get_probe_time() const;
  void handle_probe_answer(const Topology& topology);

  RetryPolicy policy_;
  Network& network_;
  Registration registration_;

  std::shared_ptr<NodeLink> link_;
  NodeLink::Registration link_registration_;
  ConnectionId connection_ = 0;
  NodeAddress peer_;
  std::optional<Error> last_failure_;
  /// By address: since when its handshakes have been rejected.
  std::map<std::string, TimePoint> handshake_rejection_times_;
  Duration backoff_{};
  TimePoint retry_time_;
  Duration receive_timeout_;
  TimePoint receive_deadline_ = kNoDeadline;
  bool is_probe_sent_ = false;
  bool is_topology_changed_ = true;
};

}  // namespace rwal
