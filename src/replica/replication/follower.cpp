#include "replica/replication/follower.h"

namespace rwal {

Follower::Follower(const ReplicaOptions& options, Network& network, const Retention& retention, LocalLog& log,
                   ConnectionId connection, Member sender, Epoch epoch, uint64_t stream_id)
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
  return advance_log();
}

Result<void> Follower::handle_batches(ConnectionId connection, const StreamBatches& message, TimePoint now) {
  if (connections_.insert(connection).second) {
    network_.send(connection, StreamStarted{stream_id_, options_.get_self().incarnation, log_.get_end()});
    return {};
  }
  max_transit_ = std::max(max_transit_, std::optional(now.time_since_epoch() - message.send_time));
  commit_index_ = std::max(commit_index_, message.commit_batch_index);
  is_ack_due_ |= message.barrier > barrier_;
  barrier_ = std::max(barrier_, message.barrier);
  if (!message.batches.empty() && message.batches.front().get_index() > log_.get_end().batch_index + 1) {
    early_batches_[message.batches.front().get_index()] = message.batches;
  } else {
    RWAL_RETURN_IF_ERROR(append_batches(message.batches));
  }
  return advance_log();
}

Result<void> Follower::advance_log() {
  while (!early_batches_.empty() && early_batches_.begin()->first <= log_.get_end().batch_index + 1)
    RWAL_RETURN_IF_ERROR(append_batches(early_batches_.extract(early_batches_.begin()).mapped()));
  log_.commit_through(commit_index_);
  return {};
}

Result<void> Follower::append_batches(const std::vector<Batch>& batches) {
  for (const Batch& batch : batches) {
    if (batch.get_index() <= log_.get_end().batch_index) continue;
    if (!batch.is_successor_of(log_.get_end())) {
      return make_error(ErrorCode::kLogMismatch,
                        "batch_index={} from node={} has previous_crc32c={:#010x}, but the log ends at "
                        "batch_index={} with crc32c={:#010x}",
                        batch.get_index(), sender_.node, batch.get_header().previous_checksum,
                        log_.get_end().batch_index, log_.get_end().checksum);
    }
    log_.append_batch(batch);
    appended_index_ = batch.get_index();
  }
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
