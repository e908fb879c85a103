#include "node/replication/follower.h"

namespace rwal {

Follower::Follower(const NodeOptions& options, Network& network, const Retention& retention, LocalLog& log,
                   ConnectionId connection, std::string sender, Epoch epoch, uint64_t stream_id)
    : options_(options),
      network_(network),
      retention_(retention),
      log_(log),
      connection_(connection),
      sender_(std::move(sender)),
      epoch_(epoch),
      stream_id_(stream_id),
      appended_index_(log.get_end().batch_index) {
  network_.send(connection_, StreamStarted{stream_id_, options_.get_self().incarnation, log_.get_end()});
}

Result<void> Follower::handle_snapshot(const InstallSnapshot& message) {
  RWAL_ASSIGN_OR_RETURN(LogState state, decode_log_state(message.state));
  log_.install_state(std::move(state));
  appended_index_ = log_.get_end().batch_index;
  return {};
}

Result<void> Follower::handle_batches(const StreamBatches& message, TimePoint now) {
  max_transit_ = std::max(max_transit_, std::optional(now.time_since_epoch() - message.send_time));
  for (const Batch& batch : message.batches) {
    if (batch.get_index() <= log_.get_end().batch_index) continue;
    if (!batch.is_successor_of(log_.get_end())) {
      return make_error(ErrorCode::kLogMismatch,
                        "batch_index={} from node={} has previous_crc32c={:#010x}, but the log ends at "
                        "batch_index={} with crc32c={:#010x}",
                        batch.get_index(), sender_, batch.get_header().previous_checksum,
                        log_.get_end().batch_index, log_.get_end().checksum);
    }
    log_.append_batch(batch);
    appended_index_ = batch.get_index();
  }
  log_.commit_through(message.commit_batch_index);
  is_ack_due_ |= std::exchange(barrier_, message.barrier) != message.barrier;
  return {};
}

void Follower::send_ack_if_due(TimePoint now) {
  if (!is_ack_due_ || (is_passive() && now - *ack_time_ < options_.get_tick_interval() / 2)) return;
  is_ack_due_ = false;
  ack_time_ = now;
  acknowledged_index_ = log_.get_durable_end().batch_index;
  std::optional<Duration> echoed_time;
  if (const auto transit = std::exchange(max_transit_, std::nullopt))
    echoed_time = now.time_since_epoch() - *transit;
  network_.send(connection_, StreamAck{stream_id_, epoch_, log_.get_durable_end(), barrier_,
                                       retention_.create_space_report(), echoed_time});
}

bool Follower::is_passive() const {
  return ack_time_ && !max_transit_ && appended_index_ <= acknowledged_index_ &&
         appended_index_ < log_.get_end().batch_index;
}

}  // namespace rwal
