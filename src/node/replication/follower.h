#pragma once

#include <string>

#include "node/log/retention.h"

namespace rwal {

/// The receiving end of one stream, on a standby or a spare. It exists only while the node's fence equals
/// the stream's epoch and its log is a prefix of that epoch's. A spare can have two, from the primary and
/// from the standby. Both carry the same batches, so each skips those that the other has appended.
class Follower {
 public:
  /// Sends `StreamStarted`. The log must already match that of `epoch`.
  Follower(const NodeOptions& options, Network& network, const Retention& retention, LocalLog& log,
           ConnectionId connection, std::string sender, Epoch epoch, uint64_t stream_id);

  Result<void> handle_snapshot(const InstallSnapshot& message);
  Result<void> handle_batches(const StreamBatches& message, TimePoint now);
  void send_ack_if_due(TimePoint now);
  /// Call when the durable end or the free space may have changed.
  void request_ack() { is_ack_due_ = true; }

  [[nodiscard]] ConnectionId get_connection() const { return connection_; }
  [[nodiscard]] uint64_t get_stream_id() const { return stream_id_; }
  [[nodiscard]] const std::string& get_sender() const { return sender_; }

 private:
  /// Returns true if the other stream delivers the batches, so that this sender needs only the free space.
  [[nodiscard]] bool is_passive() const;

  const NodeOptions& options_;
  Network& network_;
  const Retention& retention_;
  LocalLog& log_;
  ConnectionId connection_;
  std::string sender_;
  Epoch epoch_;
  uint64_t stream_id_;
  uint64_t barrier_ = 0;
  bool is_ack_due_ = true;
  std::optional<TimePoint> ack_time_;
  BatchIndex acknowledged_index_;
  BatchIndex appended_index_;  ///< The log's end after this stream last changed it.
  /// The highest arrival time minus `send_time` since the last acknowledgment.
  std::optional<Duration> max_transit_;
};

}  // namespace rwal
