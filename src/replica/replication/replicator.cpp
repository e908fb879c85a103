#include "replica/replication/replicator.h"

#include <algorithm>

namespace rwal {
namespace {

/// A standby stores this much within a few milliseconds.
constexpr uint64_t kMaxFinalLagBytes = 2 * kMiB;

/// The nodes may run an earlier release than `rwal init` did.
uint32_t select_initial_format_version(const EpochRecord& record, const PeerTable& peers) {
  uint32_t version = std::min(record.initial_format_version, kMaxFormatVersion);
  for (const auto& [connection, hello] : peers.get_hellos())
    version = std::min(version, hello.max_format_version);
  return version;
}

/// Returns when `peer` sent its last heartbeat, on this node's clock. A pause of this node does not move it.
TimePoint get_heartbeat_send_time(const Peer& peer) {
  return TimePoint(peer.state.send_time - peer.monotonic_offset);
}

bool have_started(const std::map<std::string, OutboundStream>& streams) {
  return std::ranges::all_of(streams, [](const auto& entry) { return entry.second.get_ack().has_value(); });
}

}  // namespace

void Replicator::start_at_fence(Epoch reserved_epoch) {
  is_started_ = true;
  is_stopped_ = false;
  stop_cause_ = {};
  raise_fence(reserved_epoch);
  observer_.log(Severity::kInfo, "started with incarnation={:016x} fence_epoch={} durable_lsn={}",
                options_.get_self().incarnation, fence_, log_.get_durable_end().lsn);
}

void Replicator::raise_fence(Epoch epoch) {
  if (epoch <= fence_) return;
  fence_ = epoch;
  stop_following();
  stop_leading();
}

void Replicator::learn_active_epoch(const std::optional<ActiveEpoch>& active) {
  if (!active || active->epoch <= membership_.get_active_epoch()) return;
  membership_.active = active;
  membership_.spare_epoch = membership_.is_member() ? Epoch{} : active->epoch;
  observer_.log(Severity::kInfo, "epoch={} is active with primary={} standbys={}", active->epoch,
                active->primary.node, fmt::join(active->list_standby_names(), ","));
  raise_fence(active->epoch);
}

void Replicator::lead_epoch(Epoch epoch, const Member& standby, const std::string& cause,
                            const EpochRecord& record) {
  RWAL_ASSERT(epoch >= fence_, "epoch={} is below fence_epoch={}", epoch, fence_);
  listener_.prepare_epoch();
  fence_ = epoch;
  stop_following();
  ActiveEpoch proposal{epoch, log_.get_end().batch_index + 1, options_.get_self(), {standby}};
  AddressMap addresses;
  for (const auto& [node, address] : peers_.list_addresses()) addresses[node] = address;
  const Duration unix_time = clock_.select_batch_time().unix_time;
  std::vector<RelatedBranch> related_branches = record.related_branches;
  std::erase_if(related_branches, [&](const RelatedBranch& branch) {
    return std::ranges::count(log_.get_state().lineage.branches, branch.log_id, &RelatedBranch::log_id) > 0;
  });
  BatchBuilder builder;
  builder.add_control_record(EpochStartRecord{options_.log_id, options_.node, proposal.list_standby_names(),
                                              unix_time, cause, addresses, related_branches});
  if (log_.get_end() == LogPosition{}) {
    const uint32_t version = select_initial_format_version(record, peers_);
    if (version > kMinFormatVersion) builder.add_control_record(FormatVersionRecord{version});
  }
  log_.append_batch(builder.build(log_.get_end(), epoch, log_.get_committed_end().batch_index, unix_time));
  is_epoch_active_ = false;
  shipper_.emplace(create_stream_set(), log_, peers_, std::move(proposal));
  listener_.start_leading(shipper_);
}

void Replicator::activate_epoch() {
  is_epoch_active_ = true;
  learn_active_epoch(shipper_->get_epoch());
  log_.commit_through(shipper_->get_epoch().start_batch_index);
  listener_.start_primary();
}

void Replicator::stop_leading() {
  listener_.stop_primary(create_not_primary_error());
  shipper_.reset();
}

void Replicator::stop_node(std::string reason) {
  stop_node(
      Problem{std::move(reason), "keep every data directory, and see `rwal recover --help`", "node_stopped"});
}

void Replicator::stop_node(Problem cause) {
  if (cause.description == stop_cause_.description) return;
  observer_.log(Severity::kError, "stopped, with all data kept: {}; {}", cause.description, cause.action);
  is_stopped_ = true;
  stop_cause_ = std::move(cause);
  stop_following();
  stop_leading();
}

void Replicator::handle_fence(ConnectionId connection, const Fence& fence) {
  if (!is_running() || fence.epoch < fence_) return;
  raise_fence(fence.epoch);
  network_.send(connection, Fenced{fence_, options_.get_self(), log_.get_report()});
}

void Replicator::handle_start_stream(ConnectionId connection, const Member& leader,
                                     const StartStream& start) {
  if (!is_running() || start.epoch < fence_ || start.history.empty()) return;
  raise_fence(start.epoch);
  if (shipper_ || (follower_ && start.stream_id <= follower_->get_stream_id())) return;
  if (const auto result = log_.truncate_to_match(start.history); !result)
    return stop_node(result.error().message);
  if (start.epoch > membership_.get_active_epoch()) membership_.spare_epoch = {};
  follower_ = std::make_unique<Follower>(options_, network_, retention_, log_, connection, leader,
                                         start.epoch, start.stream_id);
}

void Replicator::handle_start_relay(ConnectionId connection, const Member& sender, const StartRelay& start) {
  // Only the leader's stream matches the log, which must precede any commit position of its epoch.
  if (!follower_ || start.epoch != fence_) return;
  if (relay_follower_ && start.stream_id <= relay_follower_->get_stream_id()) return;
  relay_follower_ = std::make_unique<Follower>(options_, network_, retention_, log_, connection, sender,
                                               start.epoch, start.stream_id);
}

void Replicator::handle_snapshot(const Member& sender, const InstallSnapshot& message) {
  Follower* follower = find_follower(sender, message.stream_id);
  if (follower == nullptr) return;
  if (const auto result = follower->handle_snapshot(message); !result) stop_node(result.error().message);
}

void Replicator::handle_batches(ConnectionId connection, const Member& sender, StreamBatches&& message) {
  if (Follower* follower = find_follower(sender, message.stream_id))
    pass_batches(*follower, connection, std::move(message));
}

bool Replicator::handle_stream_message(ConnectionId connection, Message& message) {
  if (auto* batches = std::get_if<StreamBatches>(&message)) {
    for (Follower* follower : {follower_.get(), relay_follower_.get()}) {
      if (follower == nullptr || follower->get_connection() != connection ||
          follower->get_stream_id() != batches->stream_id)
        continue;
      pass_batches(*follower, connection, std::move(*batches));
      return true;
    }
    return false;
  }
  const auto* ack = std::get_if<StreamAck>(&message);
  StreamSet* streams = ack != nullptr ? find_stream_set() : nullptr;
  if (streams == nullptr || !streams->has_stream(connection)) return false;
  streams->handle_ack(connection, *ack);
  return true;
}

void Replicator::pass_batches(Follower& follower, ConnectionId connection, StreamBatches&& message) {
  if (const auto result = follower.handle_batches(connection, std::move(message), now_); !result)
    stop_node(result.error().message);
}

void Replicator::update_streams(const SpareFeeds& feeds) {
  if (shipper_) return shipper_->update_streams(/*includes_spares=*/is_primary(), feeds);
  if (!follower_ || get_role() != Role::kStandby || membership_.get_active_epoch() != fence_) return;
  const auto primary = peers_.get_peers().find(follower_->get_sender().node);
  if (primary == peers_.get_peers().end()) return relay_.reset();
  if (!relay_) relay_ = std::make_unique<Relay>(create_stream_set(), fence_);
  // The stream's commit position waits behind its batches, and the spares must not fall behind with it.
  if (const Heartbeat& state = primary->second.state;
      state.role == Role::kPrimary && state.fence_epoch == fence_)
    log_.commit_through(state.log.commit_batch_index);
  relay_->update_streams(primary->second);
}

void Replicator::request_acks() {
  if (follower_) follower_->request_ack();
  if (relay_follower_) relay_follower_->request_ack();
}

void Replicator::send_acks() {
  if (follower_) follower_->send_ack_if_due(now_);
  if (relay_follower_) relay_follower_->send_ack_if_due(now_);
}

void Replicator::advance_follower() {
  send_acks();
  if (relay_) relay_->send_batches();
}

void Replicator::update_synchronization() {
  const Duration tolerance = 2 * options_.failure_timeout + options_.get_report_interval();
  const Peer* leader = find_leader();
  if (is_primary()) {
    // A primary without a standby may have been replaced.
    if (shipper_->has_standby_stream()) {
      synchronized_until_ = now_ + tolerance;
      const Peer& standby = peers_.get_peers().at(shipper_->get_epoch().get_standby().node);
      tail_current_until_ = get_heartbeat_send_time(standby) + options_.failure_timeout + tolerance;
    }
  } else if (leader != nullptr && leader->state.role == Role::kPrimary) {
    CatchUpTarget latest_target{leader->state.log.commit_batch_index, leader->heartbeat_time};
    if (leader->state.is_synchronized && !leader->state.is_tail_stale)
      latest_target.current_time = get_heartbeat_send_time(*leader);
    const BatchIndex reached_index =
        select_earlier(log_.get_durable_end(), log_.get_committed_end()).batch_index;
    if (!catch_up_target_ || reached_index >= latest_target.batch_index) catch_up_target_ = latest_target;
    // The tolerance is for a spare that has caught up. In a paced catch-up it would hide a second of the log.
    const bool is_catching_up =
        options_.catch_up_pacer != nullptr && !is_synchronized() &&
        (follower_->is_behind_sender() || (relay_follower_ && relay_follower_->is_behind_sender()));
    const bool has_reached_target = reached_index >= catch_up_target_->batch_index;
    if (!has_reached_target) catch_up_deadline_ = now_ + options_.failure_timeout;
    // The next step of a rolling restart follows at once, and its commits would wait for the rest.
    const bool has_large_lag =
        !is_synchronized() && now_ < catch_up_deadline_ &&
        leader->state.log.end.offset > log_.get_durable_end().offset + kMaxFinalLagBytes;
    if (has_reached_target && !is_catching_up && !has_large_lag) {
      synchronized_until_ = std::max(synchronized_until_, catch_up_target_->arrival_time + tolerance);
      tail_current_until_ = std::max(tail_current_until_, catch_up_target_->current_time + tolerance);
      catch_up_target_ = latest_target;
    }
  }
  if (is_synchronized()) {
    has_synchronized_ = true;
    log_.clear_tail_damage();
  }
}

void Replicator::preload_state(Preloader& preloader) const {
  Preloader::load_prefix(*this, synchronized_until_);
  Preloader::load_presence(shipper_);
  preloader.defer_step([this](Preloader& next) {
    if (shipper_) shipper_->preload_state(next);
    if (follower_) follower_->preload_state();
    if (relay_follower_) relay_follower_->preload_state();
    if (relay_) relay_->get_stream_set().preload_state(next);
  });
}

void Replicator::preload_flush_result(Preloader& preloader) const {
  preloader.defer_step<2>([this](Preloader& next) {
    if (follower_) (relay_follower_ ? relay_follower_ : follower_)->preload_ack(next);
  });
}

void Replicator::preload_ack(Preloader& preloader, uint64_t stream_id) const {
  preloader.defer_step<3>([this, stream_id](Preloader& /*next*/) {
    if (!shipper_ && !relay_) return;
    const StreamSet& streams = shipper_ ? shipper_->get_stream_set() : relay_->get_stream_set();
    for (const OutboundStream* stream : streams.list_streams()) {
      if (stream->get_id() == stream_id) stream->preload_ack();
    }
  });
}

void Replicator::preload_relay(Preloader& preloader) const {
  if (!relay_) return;
  for (const OutboundStream* stream : relay_->get_stream_set().list_streams())
    stream->preload_batches(preloader);
}

void Replicator::preload_tick() const {
  if (follower_) Preloader::load_objects(follower_->get_sender());
  if (relay_) Preloader::load_objects(*relay_);
  if (shipper_ || relay_)
    (shipper_ ? shipper_->get_stream_set() : relay_->get_stream_set()).preload_streams();
}

bool Replicator::has_sender_work() const {
  if (relay_) return relay_->get_stream_set().needs_advance();
  return shipper_ && (shipper_->get_replicated_index() > log_.get_committed_end().batch_index ||
                      shipper_->get_stream_set().needs_advance());
}

Role Replicator::get_role() const {
  if (is_stopped_) return Role::kStopped;
  if (!is_started_) return Role::kStarting;
  if (shipper_) return is_epoch_active_ ? Role::kPrimary : Role::kCandidate;
  const std::optional<ActiveEpoch>& active = membership_.active;
  return active && active->is_continuous(options_.get_self()) && active->primary != options_.get_self()
             ? Role::kStandby
             : Role::kSpare;
}

bool Replicator::is_synchronized() const { return is_running() && now_ < synchronized_until_; }

bool Replicator::is_settled() const {
  return std::min(synchronized_until_, tail_current_until_) > now_ + options_.get_report_interval() &&
         has_settled_streams();
}

bool Replicator::has_settled_streams() const {
  if (fence_ != membership_.get_active_epoch() || (!is_primary() && find_leader() == nullptr)) return false;
  if (shipper_) return shipper_->has_standby_stream() && have_started(shipper_->get_streams());
  return !relay_ || have_started(relay_->get_streams());
}

Result<void> Replicator::check_readable() const {
  if (is_running() && has_synchronized_) return {};
  return make_error(ErrorCode::kUnavailable, "node={} with role={} is not synchronized", options_.node,
                    get_role_name(get_role()));
}

Error Replicator::create_not_primary_error() const {
  return format_error(ErrorCode::kNotPrimary, "node={} is not the primary at fence_epoch={}", options_.node,
                      fence_);
}

KnownEpochs Replicator::get_known_epochs() const {
  // Only an activated epoch commits batches.
  const Epoch active_epoch =
      std::max({membership_.get_active_epoch(), log_.get_state().end.epoch, options_.min_active_epoch});
  return {options_.log_id, std::max({fence_, log_.get_end().epoch, active_epoch}), active_epoch};
}

std::optional<ActiveEpoch> Replicator::find_last_stored_epoch() const {
  const LogState& state = log_.get_state();
  std::optional<EpochHistoryEntry> last;
  if (!state.history.empty()) last = state.history.back();
  const LogPosition& end = log_.get_durable_end();
  for (BatchIndex index = state.end.batch_index + 1;
       index <= end.batch_index && (!last || last->epoch < end.epoch); index = index + 1) {
    const Batch& batch = *log_.find_cached_batch(index);
    if (batch.get_header().epoch != end.epoch) continue;
    Entries entries = batch.get_entries();
    last = {end.epoch,
            index,
            {},
            std::get<EpochStartRecord>(decode_control_record(consume_entry(entries)).value())};
  }
  if (!last) return std::nullopt;
  // After `rwal recover` or `rwal restore`, this node is the only member.
  ActiveEpoch epoch{last->epoch, last->start_batch_index, {options_.node}};
  if (last->start.log_id != options_.log_id) return epoch;
  epoch.primary.node = last->start.primary;
  for (const std::string& standby : last->start.standbys) epoch.standbys.push_back({standby});
  return epoch;
}

const Peer* Replicator::find_leader() const {
  const Peer* peer = follower_ ? peers_.find_connected_peer(follower_->get_sender().node) : nullptr;
  const bool is_leading = peer != nullptr && peer->state.fence_epoch == fence_ &&
                          (peer->state.role == Role::kPrimary || peer->state.role == Role::kCandidate);
  return is_leading ? peer : nullptr;
}

StreamSet* Replicator::find_stream_set() {
  if (shipper_) return &shipper_->get_stream_set();
  return relay_ ? &relay_->get_stream_set() : nullptr;
}

void Replicator::stop_following() {
  follower_.reset();
  relay_follower_.reset();
  relay_.reset();
}

StreamSet Replicator::create_stream_set() {
  return {options_, now_, network_, observer_, retention_, last_stream_id_, log_, loader_, peers_};
}

Follower* Replicator::find_follower(const Member& sender, uint64_t stream_id) {
  for (Follower* follower : {follower_.get(), relay_follower_.get()}) {
    if (follower != nullptr && follower->get_stream_id() == stream_id && follower->get_sender() == sender)
      return follower;
  }
  return nullptr;
}

}  // namespace rwal
