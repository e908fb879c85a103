#pragma once

#include <map>
#include <set>

#include "replica/log/retention.h"

namespace rwal {

/// The receiving end of one stream, on a standby or a spare. It exists only while the node's fence equals
/// the stream's epoch and its log is a prefix of that epoch's. A spare can have two, from the primary and
/// from the standby. Both carry the same batches, so each skips those that the other has appended.
class Follower {
 public:
  /// Sends `StreamStarted`. The log must already match that of `epoch`.
  Follower(const ReplicaOptions& options, Network& network, const Retention& retention, LocalLog& log,
           ConnectionId connection, Member sender, Epoch epoch, uint64_t stream_id);

  Result<void> handle_snapshot(const InstallSnapshot& message);
  /// The sender may use several connections, so messages can arrive in any order. The first one on a further
  /// `connection` only announces it.
  Result<void> handle_batches(ConnectionId connection, StreamBatches message, TimePoint now);
  void send_ack_if_due(TimePoint now);
  /// Call when the durable end or the free space may have changed.
  void request_ack() { is_ack_due_ = true; }

  void preload_state() const { Preloader::load_prefix(*this, max_transit_); }
  /// Follows `preload_state`.
  void preload_ack(Preloader& preloader) const {
    Preloader::load_objects(space_);
    network_.preload_connection(preloader, connection_);
  }

  [[nodiscard]] ConnectionId get_connection() const { return connection_; }
  [[nodiscard]] uint64_t get_stream_id() const { return stream_id_; }
  [[nodiscard]] const Member& get_sender() const { return sender_; }
  /// Returns true if the sender had more committed batches than the log has received.
  [[nodiscard]] bool is_behind_sender() const { return log_.get_end().batch_index < commit_index_; }

 private:
  /// Moves them.
  Result<void> append_batches(std::span<Batch> batches);
  /// Appends the early batches that now continue the log, and commits.
  Result<void> advance_log();
  /// Returns true if the other stream delivers the batches, so that this sender needs only the free space.
  [[nodiscard]] bool is_passive() const;
  [[nodiscard]] Duration get_ack_delay() const;
  /// Returns true if `ack` only reports a little progress that nothing waits for.
  [[nodiscard]] bool can_defer(const StreamAck& ack) const;

  const ReplicaOptions& options_;
  Network& network_;
  const Retention& retention_;
  LocalLog& log_;
  ConnectionId connection_;
  Epoch epoch_;
  uint64_t stream_id_;
  BatchIndex commit_index_;
  uint64_t barrier_ = 0;
  bool is_ack_due_ = true;
  bool has_early_batches_ = false;
  bool has_new_message_ = false;   ///< Since the last acknowledgment.
  bool is_sender_waiting_ = true;  ///< The last message had a `send_time`.
  uint64_t writable_bytes_ = 0;    ///< Of the last acknowledgment.
  uint64_t space_revision_ = 0;    ///< The log's revision at which `space_` was created.
  uint64_t immediate_ack_offset_ = 0;
  std::optional<TimePoint> ack_time_;
  BatchIndex acknowledged_index_;
  BatchIndex appended_index_;  ///< The log's end after this stream last changed it.
  /// The highest arrival time minus `send_time` since the last acknowledgment.
  std::optional<Duration> max_transit_;
  SpaceReport space_;
  /// Messages that have overtaken earlier ones, by first batch. The sender's window bounds them.
  std::map<BatchIndex, std::vector<Batch>> early_batches_;
  Member sender_;
  std::set<ConnectionId> connections_{connection_};
};

}  // namespace rwal
