#include "replica/replication/follower.h"

#include "replica/log/node_load.h"

namespace rwal {
namespace {

/// A small part of the sender's window, and of the smallest grant of space.
constexpr uint64_t kMaxDeferredAckBytes = 128 * kKiB;
constexpr int kFeedsPerDeferredAck = 4;

}  // namespace

Follower::Follower(const ReplicaOptions& options, Network& network, const Retention& retention, LocalLog& log,
                   ConnectionId connection, Member sender, Epoch epoch, uint64_t stream_id)
    : options_(options),
      network_(network),
      retention_(retention),
      log_(log),
      connection_(connection),
      epoch_(epoch),
      stream_id_(stream_id),
      appended_index_(log.get_end().batch_index),
      sender_(std::move(sender)) {
  network_.send(connection_, StreamStarted{stream_id_, options_.get_self().incarnation, log_.get_end()});
}

Result<void> Follower::handle_snapshot(const InstallSnapshot& message) {
  RWAL_ASSIGN_OR_RETURN(LogState state, decode_log_state(message.state));
  log_.install_state(std::move(state));
  appended_index_ = log_.get_end().batch_index;
  return advance_log();
}

Result<void> Follower::handle_batches(ConnectionId connection, StreamBatches message, TimePoint now) {
  if (connection != connection_ && connections_.insert(connection).second) {
    network_.send(connection, StreamStarted{stream_id_, options_.get_self().incarnation, log_.get_end()});
    return {};
  }
  has_new_message_ = true;
  is_sender_waiting_ = message.send_time != Duration{} || !options_.shares_connections;
  if (is_sender_waiting_)
    max_transit_ = std::max(max_transit_, std::optional(now.time_since_epoch() - message.send_time));
  commit_index_ = std::max(commit_index_, message.commit_batch_index);
  is_ack_due_ |= message.barrier > barrier_;
  barrier_ = std::max(barrier_, message.barrier);
  if (!message.batches.empty() && message.batches.front().get_index() > log_.get_end().batch_index + 1) {
    const BatchIndex first_index = message.batches.front().get_index();
    early_batches_[first_index] = std::move(message.batches);
    has_early_batches_ = true;
  } else {
    RWAL_RETURN_IF_ERROR(append_batches(message.batches));
  }
  return advance_log();
}

Result<void> Follower::advance_log() {
  while (has_early_batches_ && early_batches_.begin()->first <= log_.get_end().batch_index + 1) {
    auto entry = early_batches_.extract(early_batches_.begin());
    has_early_batches_ = !early_batches_.empty();
    RWAL_RETURN_IF_ERROR(append_batches(entry.mapped()));
  }
  log_.commit_through(commit_index_);
  return {};
}

Result<void> Follower::append_batches(std::span<Batch> batches) {
  for (Batch& batch : batches) {
    if (batch.get_index() <= log_.get_end().batch_index) continue;
    if (!batch.is_successor_of(log_.get_end())) {
      return make_error(ErrorCode::kLogMismatch,
                        "batch_index={} from node={} has previous_crc32c={:#010x}, but the log ends at "
                        "batch_index={} with crc32c={:#010x}",
                        batch.get_index(), sender_.node, batch.get_header().previous_checksum,
                        log_.get_end().batch_index, log_.get_end().checksum);
    }
    appended_index_ = batch.get_index();
    log_.append_batch(std::move(batch));
  }
  return {};
}

void Follower::send_ack_if_due(TimePoint now) {
  if (!is_ack_due_ || (is_passive() && now - *ack_time_ < options_.get_tick_interval() / 2)) return;
  if (std::exchange(space_revision_, log_.get_revision()) != log_.get_revision())
    space_ = retention_.create_space_report();
  StreamAck ack{stream_id_, epoch_, log_.get_durable_end(), barrier_, space_};
  if (const auto transit = std::exchange(max_transit_, std::nullopt))
    ack.echoed_time = now.time_since_epoch() - *transit;
  const bool is_deferrable = can_defer(ack);
  is_ack_due_ = has_new_message_ = false;
  ack_time_ = now;
  acknowledged_index_ = ack.durable_end.batch_index;
  writable_bytes_ = ack.space.writable_bytes;
  if (is_deferrable) return network_.send_deferrable(connection_, ack, get_ack_delay());
  immediate_ack_offset_ = ack.durable_end.offset;
  network_.send(connection_, ack);
}

Duration Follower::get_ack_delay() const {
  const Duration feed_interval =
      options_.node_load != nullptr ? options_.node_load->get_feed_interval() : Duration{};
  // The sender's timeout is twice `failure_timeout`, and includes one feed interval.
  return std::max(options_.get_tick_interval(),
                  std::min(kFeedsPerDeferredAck * feed_interval, options_.failure_timeout * 4 / 5));
}

bool Follower::can_defer(const StreamAck& ack) const {
  // The sender may wait for more space, or for any other change that is not the result of new batches.
  return options_.shares_connections && (!is_sender_waiting_ || is_passive()) && !ack.echoed_time &&
         ack.durable_end.batch_index > acknowledged_index_ && ack.space.writable_bytes <= writable_bytes_ &&
         ack.durable_end.offset < immediate_ack_offset_ + kMaxDeferredAckBytes;
}

bool Follower::is_passive() const {
  return ack_time_ && !has_new_message_ && appended_index_ <= acknowledged_index_ &&
         appended_index_ < log_.get_end().batch_index;
}

}  // namespace rwal
