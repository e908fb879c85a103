#pragma once

#include <memory>
#include <optional>

#include "replica/failover/feed_policy.h"
#include "replica/log/pipelined_cursor.h"
#include "replica/log/retention.h"

namespace rwal {

struct StreamTarget {
  ConnectionId connection = 0;
  /// A follower that answers with this is a standby, and receives batches as they are formed. Any other is a
  /// spare, and receives them once they are committed.
  uint64_t standby_incarnation = 0;
  bool is_relay = false;  ///< The sender is the standby. It leaves matching and reseeding to the primary.
  /// Not empty if the follower is not synchronized. `CatchUpPacer` then limits the stream.
  std::string lagging_node{};
};

/// The sending end of one stream: brings one follower up to date and keeps it there.
class OutboundStream {
 public:
  /// Sends `StartStream` or `StartRelay`.
  OutboundStream(const ReplicaOptions& options, const TimePoint& now, Network& network,
                 ReplicaObserver& observer, const Retention& retention, uint64_t& last_stream_id,
                 const LocalLog& log, BatchLoader& loader, const StreamTarget& target);

  Result<void> handle_started(const StreamStarted& started);
  /// Asks the follower to accept batches on `connections` too. Each is used after `handle_joined`.
  void add_connections(const std::vector<ConnectionId>& connections);
  void handle_joined(ConnectionId connection);
  Result<void> handle_ack(const StreamAck& ack);
  void set_feed(SpareFeed feed) { feed_ = feed; }
  /// Sends what the follower's window and free space allow. `needs_standby` says that commits wait until a
  /// spare, or the standby of a starting epoch, has caught up.
  void send_batches(uint64_t barrier, bool needs_standby);
  /// Returns true after twice `failure_timeout` without progress. While nothing is in flight, any
  /// acknowledgment counts as progress. So does a TLS handshake. The timeout
  /// doubles with `timeout_count`, so that a large batch eventually crosses a slow link.
  bool check_timeout(unsigned timeout_count = 0);
  /// Returns the time since a message in transit last advanced, or `Duration::max()`.
  [[nodiscard]] Duration measure_send_idle_time() const;
  /// Excludes a `pause` of this node or of the follower's disk from the timeout.
  void extend_timeout(Duration pause) { progress_time_ = std::min(now_, progress_time_ + pause); }
  /// Returns the longest round trip since the last call, without the time on the follower.
  Duration take_max_delay() { return std::exchange(max_delay_, {}); }

  /// Loads the stream's identity and the follower's durable end. The other two follow it.
  void preload_state() const { Preloader::load_prefix(*this, reseed_time_); }
  /// Loads what `handle_ack` uses.
  void preload_ack() const { Preloader::load_members(reseed_time_, min_delay_); }
  /// Loads what `send_batches` and the admission of commits use, with the batches that are likely to be sent.
  void preload_batches(Preloader& preloader) const;

  /// Returns true if the last `send_batches` was held back by the follower, or if an acknowledgment since
  /// then had other news than durable batches.
  [[nodiscard]] bool needs_advance() const { return needs_advance_; }
  [[nodiscard]] ConnectionId get_connection() const { return connection_; }
  /// Returns true if the stream would use more connections, and has not been given any.
  [[nodiscard]] bool needs_connections() const { return parallel_rate_ && !has_parallel_connections_; }
  [[nodiscard]] uint64_t get_id() const { return id_; }
  [[nodiscard]] bool has_delivered_batch() const { return has_delivered_batch_; }
  [[nodiscard]] bool is_standby() const { return is_standby_; }
  /// Returns true until the follower has what was committed when the stream started, and while it lacks more
  /// than any admission window holds.
  [[nodiscard]] bool is_lagging() const {
    return !ack_ || ack_->durable_end.offset <
                        std::max(initial_offset_, subtract_saturating(log_.get_end().offset, 64 * kMiB));
  }
  // These three describe `get_ack`, from the first cache line of the stream.
  [[nodiscard]] bool has_ack() const { return has_ack_; }
  [[nodiscard]] BatchIndex get_acknowledged_index() const { return acknowledged_index_; }
  /// Returns `UINT64_MAX` without an acknowledgment.
  [[nodiscard]] uint64_t get_free_bytes() const { return free_bytes_; }
  [[nodiscard]] const std::optional<StreamAck>& get_ack() const { return ack_; }
  /// A reseed waits briefly for a trim, so that it copies only what is not released.
  [[nodiscard]] const std::optional<LogPosition>& get_awaited_trim() const { return awaited_trim_; }

 private:
  void send_message(ConnectionId connection, StreamBatches message, bool is_urgent);
  void update_rate();
  void update_parallelism();
  /// Returns the connection with the fewest unacknowledged bytes, or zero if that is a spare's and is full.
  ConnectionId select_connection();
  /// Returns true if a spare can wait for the commits of further flushes.
  bool should_collect_more(BatchIndex commit_index);
  /// Returns true if a spare can wait for the end of the feed interval.
  [[nodiscard]] bool is_feed_early() const;
  [[nodiscard]] Duration get_feed_interval() const;
  void start_at(const LogPosition& position);
  void schedule_reseed();
  void reseed_if_due(bool needs_standby);
  void send_snapshot();
  /// Like `PipelinedCursor::peek_batch`, for the batch after `sent_end_`.
  Result<const Batch*> peek_batch(const LogPosition& limit, ReadPriority priority, uint64_t window_bytes);
  /// Returns true if `CatchUpPacer` limits the stream.
  bool is_paced();
  /// Sends the turns that are due, and as many bytes as the log has grown by.
  void send_paced_batches();
  std::vector<Batch> collect_batches(ReadPriority priority, bool needs_standby,
                                     uint64_t max_bytes = kTransferBytes);
  [[nodiscard]] bool has_unacknowledged_batch() const;
  [[nodiscard]] bool has_space_for(const Batch& batch, bool needs_standby) const;

  // A sender reads these members of each stream.
  const ConnectionId connection_;
  const uint64_t id_;
  BatchIndex acknowledged_index_;
  uint64_t free_bytes_ = UINT64_MAX;
  bool has_ack_ = false;
  bool is_standby_ = false;
  bool has_delivered_batch_ = false;
  bool is_started_ = false;  ///< The follower has reported its end.
  bool needs_advance_ = true;
  const bool is_relay_;
  SpareFeed feed_ = SpareFeed::kDirect;
  bool has_backlog_ = false;  ///< `backlog_bytes_` is above zero.
  std::optional<TimePoint> reseed_time_;

  // Sending batches and handling an acknowledgment also use these.
  const ReplicaOptions& options_;
  const TimePoint& now_;
  Network& network_;
  const LocalLog& log_;
  const Epoch epoch_;
  LogPosition sent_end_;
  BatchIndex sent_commit_index_;
  BatchIndex seen_commit_index_;
  unsigned unsent_flush_count_ = 0;
  uint64_t sent_barrier_ = 0;
  TimePoint send_time_;
  std::optional<StreamAck> ack_;
  TimePoint commit_index_time_;  ///< When the last message with only a commit index is due.
  TimePoint ack_time_;
  Duration max_delay_{};
  TimePoint progress_time_;
  TimePoint read_retry_time_;
  /// What the follower acknowledges in one tick. A larger message would hide the progress of a slow link.
  uint64_t bytes_per_tick_ = 0;
  uint64_t rate_sample_offset_ = 0;
  TimePoint rate_sample_time_;
  Duration min_delay_ = Duration::max();  ///< Since `rate_sample_time_`.
  /// While the stream uses all of `connections_`: the `bytes_per_tick_` at which one was too few.
  std::optional<uint64_t> parallel_rate_;
  size_t connection_index_ = 0;
  std::unique_ptr<PipelinedCursor> cursor_;  ///< At `sent_end_`. Exists only before the cache.

  ReplicaObserver& observer_;
  const Retention& retention_;
  BatchLoader& loader_;
  const uint64_t standby_incarnation_;
  const uint64_t initial_offset_ = log_.get_committed_end().offset;
  bool has_parallel_connections_ = false;
  std::vector<ConnectionId> connections_{connection_};  ///< Those that carry batches.
  std::optional<LogPosition> awaited_trim_;
  BatchIndex sent_trim_index_;
  const std::string lagging_node_;
  /// The smallest distance so far between `sent_end_` and the committed end.
  uint64_t backlog_bytes_ = UINT64_MAX;
  TimePoint turn_time_;
};

}  // namespace rwal
