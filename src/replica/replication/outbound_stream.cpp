#include "replica/replication/outbound_stream.h"

#include <algorithm>
#include <boost/pfr/ops_fields.hpp>

#include "replica/log/catch_up_pacer.h"
#include "replica/log/node_load.h"

namespace rwal {
namespace {

/// Bounds the batches that wait for a follower's flush, in its memory or in the connection.
constexpr uint64_t kWindowBytes = 32 * kMiB;
constexpr uint64_t kTicksPerSpareWindow = 4;
constexpr uint64_t kMinMessageBytes = 8 * kKiB;
/// Each message wakes two threads of a spare, and two more for each of its readers.
constexpr unsigned kFlushesPerSpareMessage = 4;
constexpr unsigned kMaxTimeoutDoublings = 4;
constexpr uint64_t kMaxReservedBatchCount = 64;

}  // namespace

OutboundStream::OutboundStream(const ReplicaOptions& options, const TimePoint& now, Network& network,
                               ReplicaObserver& observer, const Retention& retention,
                               uint64_t& last_stream_id, const LocalLog& log, BatchLoader& loader,
                               const StreamTarget& target)
    : connection_(target.connection),
      id_(++last_stream_id),
      is_relay_(target.is_relay),
      options_(options),
      now_(now),
      network_(network),
      log_(log),
      epoch_(log.get_end().epoch),
      progress_time_(now),
      observer_(observer),
      retention_(retention),
      loader_(loader),
      standby_incarnation_(target.standby_incarnation),
      lagging_node_(target.lagging_node) {
  has_backlog_ = options.catch_up_pacer != nullptr && !lagging_node_.empty();
  network_.send(connection_, is_relay_ ? Message(StartRelay{epoch_, id_})
                                       : Message(StartStream{epoch_, id_, log_.list_epoch_boundaries()}));
}

Result<void> OutboundStream::handle_started(const StreamStarted& started) {
  if (is_started_ || started.end.batch_index > log_.get_end().batch_index) {
    return make_error(ErrorCode::kProtocolViolation,
                      "stream_id={} started twice, or at batch_index={} beyond the log's batch_index={}", id_,
                      started.end.batch_index, log_.get_end().batch_index);
  }
  is_standby_ = standby_incarnation_ != 0 && started.incarnation == standby_incarnation_;
  is_started_ = true;
  start_at(started.end);
  return {};
}

void OutboundStream::add_connections(const std::vector<ConnectionId>& connections) {
  has_parallel_connections_ = true;
  for (const ConnectionId connection : connections)
    network_.send(connection, StreamBatches{.stream_id = id_});
}

void OutboundStream::handle_joined(ConnectionId connection) {
  if (std::ranges::count(connections_, connection) == 0) connections_.push_back(connection);
}

Result<void> OutboundStream::handle_ack(const StreamAck& ack) {
  // A spare also has the batches of the other member's stream.
  const BatchIndex max_index = (is_standby_ ? sent_end_ : log_.get_end()).batch_index;
  if (!is_started_ || ack.epoch != epoch_ || ack.durable_end.batch_index > max_index) {
    return make_error(
        ErrorCode::kProtocolViolation,
        "acknowledged epoch={} batch_index={}, but expected epoch={} and at most batch_index={}", ack.epoch,
        ack.durable_end.batch_index, epoch_, max_index);
  }
  if (!ack_ || ack_->durable_end != ack.durable_end) progress_time_ = now_;
  has_delivered_batch_ |= ack_ && ack_->durable_end != ack.durable_end;
  needs_advance_ |= !ack_ || ack_->barrier != ack.barrier || !boost::pfr::eq_fields(ack_->space, ack.space);
  ack_ = ack;
  has_ack_ = true;
  acknowledged_index_ = ack.durable_end.batch_index;
  free_bytes_ = ack.space.free_bytes;
  // The batches that the other member has sent may be trimmed already.
  if (is_relay_ ? acknowledged_index_ > sent_end_.batch_index
                : feed_ == SpareFeed::kRelayed && !has_unacknowledged_batch()) {
    sent_end_ = ack.durable_end;
    cursor_.reset();
    needs_advance_ |= std::exchange(read_retry_time_, {}) > now_;
  }
  ack_time_ = now_;
  if (ack.echoed_time) {
    const Duration delay = now_.time_since_epoch() - *ack.echoed_time;
    max_delay_ = std::max(max_delay_, delay);
    min_delay_ = std::min(min_delay_, delay);
  }
  update_rate();
  return {};
}

void OutboundStream::send_batches(uint64_t barrier, bool needs_standby) {
  needs_advance_ = reseed_time_.has_value();
  if (!has_ack_) return;
  if (reseed_time_) return reseed_if_due(needs_standby);
  if (feed_ != SpareFeed::kDirect) return;
  if (!is_standby_) barrier = 0;
  const bool is_urgent = is_standby_ || needs_standby;
  const BatchIndex commit_index = log_.get_committed_end().batch_index;
  if (has_backlog_ && !is_urgent && is_paced()) return send_paced_batches();
  if (!is_urgent && should_collect_more(commit_index)) return;
  // Under load the commit index travels with the next batch.
  const bool is_commit_due =
      sent_commit_index_ < std::min(commit_index, sent_end_.batch_index) &&
      (log_.get_uncommitted_bytes() == 0 || now_ - send_time_ >= options_.get_tick_interval());
  const BatchIndex end_index = is_standby_ ? log_.get_end().batch_index : commit_index;
  for (bool is_message_due = is_commit_due || barrier != sent_barrier_;
       is_message_due || sent_end_.batch_index < end_index; is_message_due = false) {
    needs_advance_ = true;
    const ConnectionId connection = select_connection();
    if (connection == 0) return;
    std::vector<Batch> batches =
        collect_batches(is_urgent ? ReadPriority::kCommitPath : ReadPriority::kCatchUp, needs_standby);
    if (batches.empty() && !is_message_due) return;
    send_message(connection, {id_, commit_index, barrier, std::move(batches)}, is_urgent);
    ++connection_index_;
    sent_commit_index_ = commit_index;
    sent_barrier_ = barrier;
    send_time_ = now_;
    unsent_flush_count_ = 0;
    needs_advance_ = reseed_time_.has_value();
  }
}

bool OutboundStream::is_paced() {
  backlog_bytes_ =
      std::min(backlog_bytes_, subtract_saturating(log_.get_committed_end().offset, sent_end_.offset));
  has_backlog_ = backlog_bytes_ > 0;
  return has_backlog_ && options_.catch_up_pacer->is_enabled();
}

void OutboundStream::send_paced_batches() {
  constexpr uint64_t kTurnBytes = CatchUpPacer::kTurnBytes;
  const LogPosition& end = log_.get_committed_end();
  const auto reserve_turn = [&](uint64_t byte_count, uint64_t batch_count) {
    turn_time_ = options_.catch_up_pacer->reserve_turn(options_.log_id, lagging_node_, byte_count,
                                                       batch_count, turn_time_, now_);
  };
  // Many streams start at once, and the first turn of each reads ahead.
  if (turn_time_ == TimePoint{}) reserve_turn(std::min(backlog_bytes_, kTurnBytes), /*batch_count=*/0);
  needs_advance_ = true;
  while (is_paced() && (now_ >= turn_time_ || end.offset - sent_end_.offset >= backlog_bytes_ + kTurnBytes)) {
    const ConnectionId connection = select_connection();
    if (connection == 0) return;
    const uint64_t start_offset = sent_end_.offset;
    std::vector<Batch> batches = collect_batches(ReadPriority::kCatchUp, /*needs_standby=*/false, kTurnBytes);
    if (batches.empty()) return;
    if (const uint64_t gained_bytes = subtract_saturating(backlog_bytes_, end.offset - sent_end_.offset))
      reserve_turn(gained_bytes, batches.size() * gained_bytes / (sent_end_.offset - start_offset));
    send_message(connection, {id_, end.batch_index, /*barrier=*/0, std::move(batches)}, /*is_urgent=*/false);
    sent_commit_index_ = end.batch_index;
    send_time_ = now_;
  }
}

void OutboundStream::preload_batches(Preloader& preloader) const {
  if (!has_ack_ || feed_ != SpareFeed::kDirect) return;
  Preloader::load_members(reseed_time_, send_time_);
  preloader.defer_step([this](Preloader& next) {
    if (!is_standby_ && is_feed_early()) return;
    Preloader::load_members(ack_, cursor_);
    network_.preload_connection(next, connection_);
    log_.preload_batches(next, sent_end_.batch_index);
  });
}

void OutboundStream::send_message(ConnectionId connection, StreamBatches message, bool is_urgent) {
  const bool is_commit_index_only =
      message.batches.empty() && message.barrier == sent_barrier_ && !has_unacknowledged_batch();
  if (options_.shares_connections && is_commit_index_only) {
    // The standby feeds the spare when this message leaves it without an uncommitted batch.
    if (now_ >= commit_index_time_)
      commit_index_time_ = std::max(now_, commit_index_time_ + get_feed_interval());
    return network_.send_deferrable(connection, std::move(message), commit_index_time_ - now_);
  }
  // A delay that the network adds on purpose says nothing about the link.
  const bool may_wait =
      options_.shares_connections && !is_urgent && !message.batches.empty() &&
      sent_end_.batch_index >= message.commit_batch_index &&
      sent_end_.offset - message.batches.front().get_header().start_offset < kMinUnheldFrameBytes;
  if (!may_wait) message.send_time = now_.time_since_epoch();
  const bool is_background = options_.shares_connections ? may_wait : !is_urgent;
  network_.send_with_priority(connection, std::move(message),
                              is_background ? SendPriority::kBackground : SendPriority::kCommitPath);
}

ConnectionId OutboundStream::select_connection() {
  const size_t connection_count = parallel_rate_ ? connections_.size() : 1;
  ConnectionId selected = connection_;
  uint64_t min_bytes = UINT64_MAX;
  // With equal turns, the path that carries the most connections would limit the stream.
  for (size_t offset = 0; connection_count > 1 && offset < connection_count && min_bytes > 0; ++offset) {
    const ConnectionId connection = connections_[(connection_index_ + offset) % connection_count];
    if (const uint64_t byte_count = network_.get_unacknowledged_bytes(connection); byte_count < min_bytes) {
      min_bytes = byte_count;
      selected = connection;
    }
  }
  // A spare's catch-up thus proceeds in small steps, and a stream that ends leaves little in its connections.
  return is_standby_ || network_.has_output_space(selected) ? selected : 0;
}

bool OutboundStream::should_collect_more(BatchIndex commit_index) {
  if (std::exchange(seen_commit_index_, commit_index) != commit_index) ++unsent_flush_count_;
  const uint64_t unsent_bytes = subtract_saturating(log_.get_committed_end().offset, sent_end_.offset);
  if (log_.get_uncommitted_bytes() == 0 || unsent_bytes >= kTransferBytes) return false;
  if (is_feed_early()) return true;
  return unsent_flush_count_ < kFlushesPerSpareMessage &&
         now_ - send_time_ < options_.get_tick_interval() / 16;
}

bool OutboundStream::is_feed_early() const {
  return log_.get_uncommitted_bytes() > 0 && now_ - send_time_ < get_feed_interval() &&
         log_.get_committed_end().offset < sent_end_.offset + kMinUnheldFrameBytes;
}

Duration OutboundStream::get_feed_interval() const {
  return options_.node_load != nullptr
             ? std::min(options_.node_load->get_feed_interval(), 3 * options_.get_tick_interval())
             : Duration{};
}

bool OutboundStream::check_timeout(unsigned timeout_count) {
  const bool is_fully_acknowledged = ack_ && !has_unacknowledged_batch() && ack_->barrier == sent_barrier_;
  // A follower also acknowledges each disk probe. Otherwise a half-open stream would go unnoticed while the
  // follower's last report leaves no space to send into.
  // With reports, the node's heartbeats take the place of those acknowledgments.
  if (is_fully_acknowledged)
    progress_time_ = options_.sends_reports ? now_ : std::max(progress_time_, ack_time_);
  const bool is_handshake_pending = !ack_ && network_.get_idle_time(connection_) == Duration{};
  if (is_handshake_pending) progress_time_ = now_;
  const Duration timeout = (2U << std::min(timeout_count, kMaxTimeoutDoublings)) * options_.failure_timeout;
  if (now_ - progress_time_ <= timeout) return false;
  // On a slow link, a message can take longer than the timeout. The window bounds how long this lasts.
  const Duration idle_time = std::min(now_ - progress_time_, measure_send_idle_time());
  progress_time_ = now_ - idle_time;
  return idle_time > timeout;
}

Duration OutboundStream::measure_send_idle_time() const {
  Duration idle_time = Duration::max();
  for (const ConnectionId connection : connections_)
    idle_time = std::min(idle_time, network_.get_send_idle_time(connection));
  return idle_time;
}

void OutboundStream::update_rate() {
  const uint64_t tick_count = (now_ - rate_sample_time_) / options_.get_tick_interval();
  if (tick_count == 0) return;
  const uint64_t offset = ack_->durable_end.offset;
  const uint64_t byte_count = subtract_saturating(offset, std::exchange(rate_sample_offset_, offset));
  bytes_per_tick_ = byte_count / tick_count;
  rate_sample_time_ = now_;
  update_parallelism();
}

void OutboundStream::update_parallelism() {
  const Duration min_delay = std::exchange(min_delay_, Duration::max());
  // Further connections shorten the delay, so only a lower rate shows that they are no longer needed.
  if (parallel_rate_ && bytes_per_tick_ < *parallel_rate_ / 2) parallel_rate_.reset();
  // Further channels would share the same sockets.
  if (parallel_rate_ || min_delay == Duration::max() || options_.shares_connections) return;
  const double network_bytes =
      static_cast<double>(bytes_per_tick_) * to_seconds(min_delay) / to_seconds(options_.get_tick_interval());
  if (network_bytes >= static_cast<double>(options_.parallel_stream_bytes)) parallel_rate_ = bytes_per_tick_;
}

void OutboundStream::start_at(const LogPosition& position) {
  rate_sample_offset_ = position.offset;
  rate_sample_time_ = now_;
  sent_end_ = position;
  cursor_.reset();
}

void OutboundStream::schedule_reseed() {
  // A trim of archived batches follows a download of their objects, and would overtake an earlier reseed.
  constexpr int kIntervalsPerCheckedTrim = 6;
  reseed_time_ = now_ + options_.failure_timeout;
  if (log_.get_state().was_archived()) *reseed_time_ += kIntervalsPerCheckedTrim * options_.archive_interval;
  if (!is_standby_ || !log_.get_state().was_archived()) awaited_trim_ = retention_.find_trim_position();
}

void OutboundStream::reseed_if_due(bool needs_standby) {
  const LogState& state = log_.get_state();
  // No trim can be committed without a standby.
  if (!is_standby_ && !needs_standby && now_ < *reseed_time_ && awaited_trim_ &&
      awaited_trim_->batch_index > state.trimmed.batch_index &&
      (state.was_archived() || retention_.is_released(state, *awaited_trim_)))
    return;
  reseed_time_.reset();
  awaited_trim_.reset();
  send_snapshot();
}

void OutboundStream::send_snapshot() {
  const Snapshot snapshot = create_snapshot(log_.get_state());
  network_.send_with_priority(connection_, InstallSnapshot{id_, snapshot.state}, SendPriority::kBackground);
  sent_trim_index_ = snapshot.trimmed.batch_index;
  if (sent_end_.batch_index < sent_trim_index_) start_at(snapshot.trimmed);
}

std::vector<Batch> OutboundStream::collect_batches(ReadPriority priority, bool needs_standby,
                                                   uint64_t max_bytes) {
  std::vector<Batch> batches;
  // A longer queue would outlast a change of the spare's feed.
  const uint64_t window_bytes =
      priority == ReadPriority::kCommitPath
          ? kWindowBytes
          : std::clamp(kTicksPerSpareWindow * bytes_per_tick_, kTransferBytes, kWindowBytes);
  // The grants of a volume bound the windows of all its logs together.
  const uint64_t granted_bytes =
      options_.shares_connections ? std::max(ack_->space.writable_bytes, kTransferBytes) : kWindowBytes;
  const uint64_t end_offset =
      std::min(sent_end_.offset + std::clamp(bytes_per_tick_, kMinMessageBytes, max_bytes),
               ack_->durable_end.offset + std::min(window_bytes, granted_bytes));
  const LogPosition& limit = is_standby_ ? log_.get_end() : log_.get_committed_end();
  while (sent_end_.offset < end_offset && now_ >= read_retry_time_) {
    const auto batch = peek_batch(
        limit, priority, options_.shares_connections ? std::min(window_bytes, granted_bytes) : kWindowBytes);
    if (!batch && batch.error().code == ErrorCode::kTrimmed && !is_relay_) {
      schedule_reseed();
    } else if (!batch) {
      observer_.log(Severity::kWarning, "cannot read batch_index={} for a follower: {}",
                    sent_end_.batch_index + 1, batch.error().message);
      read_retry_time_ = now_ + options_.failure_timeout;
    }
    if (!batch || *batch == nullptr) break;
    if (!has_space_for(**batch, needs_standby)) {
      // The trim record that would free the follower's space may be among the batches that do not fit.
      if (!is_relay_ && !has_unacknowledged_batch() &&
          sent_trim_index_ < log_.get_state().trimmed.batch_index)
        send_snapshot();
      break;
    }
    if (batches.empty())
      batches.reserve(std::min(limit.batch_index - sent_end_.batch_index, kMaxReservedBatchCount));
    batches.push_back(cursor_ ? cursor_->take_batch(**batch) : **batch);
    sent_end_ = batches.back().get_end();
  }
  return batches;
}

Result<const Batch*> OutboundStream::peek_batch(const LogPosition& limit, ReadPriority priority,
                                                uint64_t window_bytes) {
  if (sent_end_.batch_index >= limit.batch_index) return nullptr;
  if (!cursor_ || !cursor_->is_reading()) {
    if (const Batch* batch = log_.find_cached_batch(sent_end_.batch_index + 1)) {
      cursor_.reset();
      return batch;
    }
  }
  if (!cursor_) cursor_ = std::make_unique<PipelinedCursor>(log_, loader_, sent_end_);
  return cursor_->peek_batch(limit, priority, window_bytes);
}

bool OutboundStream::has_unacknowledged_batch() const { return acknowledged_index_ < sent_end_.batch_index; }

bool OutboundStream::has_space_for(const Batch& batch, bool needs_standby) const {
  if (batch.get_index() <= ack_->durable_end.batch_index) return true;
  const SpaceReport& space = ack_->space;
  const uint64_t excluded_bytes = batch.get_header().commit_count > 0 ? space.extra_free_bytes : 0;
  // A follower exceeds its budget only for a log that no trim shortens, and that no higher budget still
  // admits. A sender without a standby confirms nothing, so its log does not keep growing.
  const bool may_exceed_budget = (needs_standby || space.log_budget >= options_.log_budget) &&
                                 space.oldest_segment_end &&
                                 space.oldest_segment_end->batch_index > log_.get_state().trimmed.batch_index;
  const uint64_t writable_bytes =
      std::max({subtract_saturating(space.writable_bytes, excluded_bytes), space.catch_up_bytes,
                may_exceed_budget ? space.excess_catch_up_bytes : 0});
  return estimate_remaining_space(writable_bytes, ack_->durable_end, batch.get_end()) > 0;
}

}  // namespace rwal
