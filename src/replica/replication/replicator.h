#pragma once

#include <memory>
#include <optional>
#include <string>

#include "replica/log/record_check.h"
#include "replica/replication/batch_clock.h"
#include "replica/replication/follower.h"
#include "replica/replication/relay.h"
#include "replica/replication/shipper.h"

namespace rwal {

/// Learns synchronously when the node starts and stops being the primary.
class RoleListener {
 public:
  virtual ~RoleListener() = default;
  /// The node is about to append the first batch of an epoch that it leads.
  virtual void prepare_epoch() = 0;
  /// It has appended that batch. `shipper` changes when the primary replaces its standby.
  virtual void start_leading(const std::optional<Shipper>& shipper) = 0;
  /// Called at each activation.
  virtual void start_primary() = 0;
  /// Also called if the node was not the primary.
  virtual void stop_primary(const Error& reason) = 0;
};

/// The node's fence, and the role that it has at that fence. Raising the fence destroys the role's objects,
/// so nothing from a lower epoch can be accepted, acknowledged or confirmed afterwards.
class Replicator {
 public:
  Replicator(const ReplicaOptions& options, const TimePoint& now, const BatchClock& clock,
             Membership& membership, Network& network, ReplicaObserver& observer, const Retention& retention,
             LocalLog& log, BatchLoader& loader, PeerTable& peers, RoleListener& listener)
      : now_(now),
        options_(options),
        clock_(clock),
        membership_(membership),
        network_(network),
        observer_(observer),
        retention_(retention),
        log_(log),
        loader_(loader),
        peers_(peers),
        listener_(listener) {}

  /// Leaves the starting state, fenced at the `reserved_epoch` of a linearizable read.
  void start_at_fence(Epoch reserved_epoch);
  void raise_fence(Epoch epoch);
  void learn_active_epoch(const std::optional<ActiveEpoch>& active);
  /// Fences this node at `epoch`, which it has reserved, appends the epoch's first batch and starts to ship.
  void lead_epoch(Epoch epoch, const Member& standby, const std::string& cause,
                  const EpochRecord& record = {});
  /// Call when etcd has stored the epoch that this node leads.
  void activate_epoch();
  void stop_leading();
  /// Applies a stop rule: the node keeps its data and takes no further part. Only a node that has not
  /// started yet can continue later, by `start_at_fence`.
  void stop_node(Problem cause);
  /// For a contradiction between logs.
  void stop_node(std::string reason);

  void handle_fence(ConnectionId connection, const Fence& fence);
  void handle_start_stream(ConnectionId connection, const Member& leader, const StartStream& start);
  void handle_start_relay(ConnectionId connection, const Member& sender, const StartRelay& start);
  void handle_snapshot(const Member& sender, const InstallSnapshot& message);
  void handle_batches(ConnectionId connection, const Member& sender, StreamBatches&& message);
  /// Returns true if it has handled `message` as one of a current stream, which knows its connection. That
  /// saves the lookups of the sender.
  bool handle_stream_message(ConnectionId connection, Message& message);

  /// Starts and ends the streams that this node sends. `feeds` applies on the primary.
  void update_streams(const SpareFeeds& feeds);
  /// Call when the durable end or the free space may have changed.
  void request_acks();
  void send_acks();
  /// Sends a follower's acknowledgments, and then a standby's batches for the spares.
  void advance_follower();
  /// Compares the durable log with the primary's heartbeats.
  void update_synchronization();

  /// Loads the role's streams. The other preloads follow it.
  void preload_state(Preloader& preloader) const;
  void preload_flush_result(Preloader& preloader) const;
  void preload_ack(Preloader& preloader, uint64_t stream_id) const;
  void preload_relay(Preloader& preloader) const;
  void preload_tick() const;

  /// Returns true if flushes or acknowledgments have made a commit possible, or have affected a stream that
  /// this node sends.
  [[nodiscard]] bool has_sender_work() const;
  [[nodiscard]] Role get_role() const;
  [[nodiscard]] bool has_started() const { return is_started_; }
  [[nodiscard]] bool is_running() const { return is_started_ && !is_stopped_; }
  [[nodiscard]] bool is_primary() const { return shipper_ && is_epoch_active_; }
  [[nodiscard]] bool is_synchronized() const;
  /// Returns true if the node is synchronized, and recent heartbeats show that its primary still has a
  /// standby. Otherwise a later epoch may have commits of any age, so readers must not take its end for the
  /// log's.
  [[nodiscard]] bool is_tail_current() const { return is_synchronized() && now_ < tail_current_until_; }
  /// Returns true if the node is synchronized in the active epoch until its next report, and all its streams
  /// have started.
  [[nodiscard]] bool is_settled() const;
  /// Like `is_settled`, but the synchronization may expire at any time.
  [[nodiscard]] bool has_settled_streams() const;
  /// Fails until the node has been synchronized once, because its disk may be old.
  [[nodiscard]] Result<void> check_readable() const;
  [[nodiscard]] Error create_not_primary_error() const;
  [[nodiscard]] Epoch get_fence() const { return fence_; }
  [[nodiscard]] const Problem& get_stop_cause() const { return stop_cause_; }
  [[nodiscard]] KnownEpochs get_known_epochs() const;
  [[nodiscard]] std::optional<ActiveEpoch> find_last_stored_epoch() const;
  /// Returns the connected candidate or primary that this node follows, or null.
  [[nodiscard]] const Peer* find_leader() const;

  /// Each returns null unless the node has that part.
  [[nodiscard]] Shipper* find_shipper() { return shipper_ ? &*shipper_ : nullptr; }
  [[nodiscard]] StreamSet* find_stream_set();
  [[nodiscard]] const Shipper* find_shipper() const { return shipper_ ? &*shipper_ : nullptr; }

 private:
  /// The primary's commit position in one heartbeat.
  struct CatchUpTarget {
    BatchIndex batch_index;
    TimePoint arrival_time;
    TimePoint current_time;  ///< When it was the end of the log. Zero if the primary could not tell.
  };

  void stop_following();
  void pass_batches(Follower& follower, ConnectionId connection, StreamBatches&& message);
  [[nodiscard]] StreamSet create_stream_set();
  [[nodiscard]] Follower* find_follower(const Member& sender, uint64_t stream_id);

  bool is_started_ = false;
  bool is_stopped_ = false;       ///< `stop_cause_` is set.
  bool is_epoch_active_ = false;  ///< Of `shipper_`.
  bool has_synchronized_ = false;
  std::unique_ptr<Follower> follower_;
  /// These two exist only with `follower_`: the first on a spare, the second on a standby.
  std::unique_ptr<Follower> relay_follower_;
  std::unique_ptr<Relay> relay_;
  TimePoint tail_current_until_;
  TimePoint synchronized_until_;
  const TimePoint& now_;
  std::optional<Shipper> shipper_;

  const ReplicaOptions& options_;
  const BatchClock& clock_;
  Membership& membership_;
  Network& network_;
  ReplicaObserver& observer_;
  const Retention& retention_;
  LocalLog& log_;
  BatchLoader& loader_;
  PeerTable& peers_;
  RoleListener& listener_;
  Problem stop_cause_;
  Epoch fence_;
  uint64_t last_stream_id_ = 0;
  std::optional<CatchUpTarget> catch_up_target_;
  TimePoint catch_up_deadline_;  ///< A follower that has reached its target waits until then for a small lag.
};

}  // namespace rwal
