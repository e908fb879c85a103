#include "replica/replication/epoch_change.h"

#include "replica/log/selection.h"

namespace rwal {
namespace {

constexpr int kMaxTimeoutMultiplier = 16;
/// A new attempt takes longer than the transfer of this much.
constexpr uint64_t kMinCatchUpBytes = 256 * kKiB;
constexpr Duration kRateSampleInterval = std::chrono::seconds(1);

}  // namespace

void EpochChange::advance(const std::optional<EpochPlan>& plan) {
  const std::optional<MetadataReply> current = std::exchange(current_record_, std::nullopt);
  const bool has_leader = replicator_.is_primary() || replicator_.find_leader() != nullptr;
  if (std::exchange(had_leader_, has_leader) || has_leader) refresh_time_ = now_ + options_.failure_timeout;
  update_priority();
  update_next_address();
  if (attempt_) return advance_attempt(plan);
  if (is_request_pending_) return;
  if (replicator_.has_started() ? !replicator_.is_running() : monitor_.is_archive_mark_pending()) return;
  const bool has_space =
      estimate_remaining_space(log_.get_storage().get_writable_bytes(), log_.get_durable_end(),
                               log_.get_end()) >= retention_.get_required_space(SpaceClass::kEpochStart);
  if (plan && has_space && !is_in_own_rack(plan->standby) && now_ >= attempt_time_) {
    if (current) return reserve_epoch(*current, *plan, /*is_cached=*/false);
    const MetadataReply* cached = find_cached_record();
    return cached != nullptr ? reserve_epoch(*cached, *plan, /*is_cached=*/true) : read_record();
  }
  if (has_leader) {
    if (!plan && replicator_.get_fence() == membership_.get_active_epoch()) timeout_multiplier_ = 1;
  } else if (now_ >= refresh_time_) {
    // A node without a leader may be a member of an epoch whose activation it has not received.
    read_record();
  }
}

void EpochChange::advance_attempt(const std::optional<EpochPlan>& plan) {
  if (attempt_->step == Step::kSynchronize && is_overdue()) handle_synchronization_timeout();
  if (const std::string abort_reason = find_abort_reason(); !abort_reason.empty())
    return abandon_attempt(abort_reason);
  if (plan && is_catch_up_avoidable(plan->standby))
    return abandon_attempt(fmt::format("node={} lacks less of the log", plan->standby.node));
  if (attempt_->step == Step::kSynchronize) activate_if_synchronized();
}

void EpochChange::handle_metadata_result(uint64_t request_id, const Result<MetadataReply>& result) {
  if (request_id != request_id_ || !std::exchange(is_request_pending_, false)) return;
  const Result<MetadataReply> reply = accept_reply(result);
  if (reply) {
    replicator_.learn_active_epoch(reply->record.active);
  } else {
    delay_next_attempt(options_.get_tick_interval());
  }
  if (!attempt_) {
    if (reply) handle_read_record(*reply);
  } else if (!replicator_.is_running() || replicator_.get_fence() > attempt_->record.reserved_epoch) {
    abandon_attempt("a later epoch has fenced this node");
  } else if (attempt_->step == Step::kActivate) {
    finish_activation(reply);
  } else if (reply && reply->is_swapped) {
    fence_members(*reply);
  } else if (reply && attempt_->uses_cached_record) {
    // The failed swap has read the current record.
    seen_reserved_epoch_ = attempt_->record.reserved_epoch - 1;
    attempt_.reset();
    handle_read_record(*reply);
  } else {
    abandon_attempt(reply ? "another node changed the epoch record" : reply.error().message);
  }
}

void EpochChange::handle_fenced(const Fenced& reply) {
  if (!attempt_ || attempt_->step != Step::kFence || !replicator_.is_running() ||
      reply.epoch != attempt_->record.reserved_epoch || reply.epoch != replicator_.get_fence()) {
    return;
  }
  const auto peer = peers_.get_peers().find(reply.sender.node);
  if (peer == peers_.get_peers().end() ||
      !check_member_address(attempt_->record, reply.sender, peer->second.address))
    return;
  attempt_->replies.push_back(reply);
  select_log();
}

void EpochChange::read_record() {
  refresh_time_ = now_ + options_.failure_timeout;
  metadata_.read_record(start_request());
}

void EpochChange::update_priority() {
  const std::chrono::duration<double> elapsed = now_ - sample_time_;
  if (elapsed < kRateSampleInterval) return;
  const uint64_t offset = log_.get_end().offset;
  const uint64_t byte_count = offset - std::min(offset, sample_offset_);
  sample_offset_ = offset;
  metadata_.set_priority(static_cast<uint64_t>(static_cast<double>(byte_count) / elapsed.count()));
  sample_time_ = now_;
}

void EpochChange::update_next_address() {
  if (options_.shares_connections || !monitor_.get_cached_record()) return;
  const AddressMap& addresses = monitor_.get_cached_record().value().record.assigned_addresses;
  const std::string address = addresses.contains(options_.node) ? addresses.at(options_.node) : "";
  // An assignment in the first record may belong to the original of a copy.
  if (std::exchange(assigned_address_, address).value_or(address) != address) next_address_ = address;
}

uint64_t EpochChange::start_request() {
  is_request_pending_ = true;
  known_epochs_ = replicator_.get_known_epochs();
  return ++request_id_;
}

Result<MetadataReply> EpochChange::accept_reply(Result<MetadataReply> reply) {
  RWAL_RETURN_IF_ERROR(reply);
  // For a catalog log, `rwal node add` assigns an address in the catalog.
  if (options_.shares_connections) assign_member_addresses(reply->record, options_.nodes);
  const std::optional<Problem> contradiction = find_record_problem(reply, known_epochs_);
  std::optional<Problem> stop_cause =
      find_exclusion(reply->record, options_.log_id, options_.get_self(), options_.get_address());
  // `RecordMonitor` decides whether the supersession in such a record still applies.
  if (replicator_.has_started() && is_record_outdated(reply->record, known_epochs_)) stop_cause.reset();
  // A running node keeps its role in both of these cases.
  if (!replicator_.has_started()) {
    if (!stop_cause) stop_cause = contradiction;
    if (!stop_cause && !has_continuous_peer(reply->record)) {
      if (monitor_.is_archive_mark_unknown())
        return make_error({ErrorCode::kUnavailable, "the archive's supersession mark has not been read"});
      stop_cause = monitor_.get_archive_mark();
    }
  }
  if (stop_cause) replicator_.stop_node(*stop_cause);
  if (!stop_cause && !contradiction) return reply;
  return make_error(Error{ErrorCode::kLogMismatch, (stop_cause ? stop_cause : contradiction)->description});
}

bool EpochChange::has_continuous_peer(const EpochRecord& record) const {
  return record.active &&
         std::any_of(peers_.get_peers().begin(), peers_.get_peers().end(), [&](const auto& entry) {
           return entry.second.heartbeat_connection != 0 && record.active->is_continuous(entry.second.member);
         });
}

void EpochChange::handle_read_record(const MetadataReply& reply) {
  const Epoch reserved_epoch = reply.record.reserved_epoch;
  if (!replicator_.has_started()) {
    replicator_.start_at_fence(reserved_epoch);
  } else if (reserved_epoch > std::max(seen_reserved_epoch_, membership_.get_active_epoch())) {
    // Another node has just reserved an epoch: let it finish. It may fence this node before its heartbeat
    // shows that it is a candidate.
    delay_next_attempt(options_.failure_timeout / 2);
  }
  seen_reserved_epoch_ = std::max(seen_reserved_epoch_, reserved_epoch);
  current_record_ = reply;
}

const MetadataReply* EpochChange::find_cached_record() const {
  const std::optional<MetadataReply>& cached = monitor_.get_cached_record();
  if (!cached || !replicator_.has_started()) return nullptr;
  const EpochRecord& record = cached->record;
  // An unfinished reservation needs a read, which lets its candidate go first.
  const bool is_current =
      record.reserved_epoch == record.get_active_epoch() && record.reserved_epoch >= seen_reserved_epoch_ &&
      !find_record_problem(*cached, replicator_.get_known_epochs()) &&
      !find_exclusion(record, options_.log_id, options_.get_self(), options_.get_address());
  return is_current ? &*cached : nullptr;
}

// Step 1.
void EpochChange::reserve_epoch(const MetadataReply& current, const EpochPlan& plan, bool is_cached) {
  attempt_ = {plan, current.record, is_cached};
  attempt_->reservation_time = now_;
  seen_reserved_epoch_ = attempt_->record.reserved_epoch = current.record.reserved_epoch + 1;
  observer_.log(Severity::kInfo, "reserving epoch={}: {}", seen_reserved_epoch_, plan.cause);
  metadata_.swap_record(start_request(), {current.revision, attempt_->record,
                                          is_cached ? std::optional(current.record) : std::nullopt});
}

// Step 2.
void EpochChange::fence_members(const MetadataReply& reply) {
  const Epoch epoch = attempt_->record.reserved_epoch;
  attempt_->step = Step::kFence;
  attempt_->fence_time = now_;
  attempt_->revision = reply.revision;
  attempt_->progress_time = now_;
  attempt_->replies.push_back({epoch, options_.get_self(), log_.get_report()});
  for (const auto& [node, peer] : peers_.get_peers()) {
    const std::optional<ActiveEpoch>& active = attempt_->record.active;
    if (active && active->find_member(node) != nullptr && peer.control_connection != 0) {
      network_.send(peer.control_connection, Fence{epoch});
    }
  }
  // If its own reply suffices, the node fences itself by leading the new epoch, and a primary keeps its
  // writers.
  select_log();
  replicator_.raise_fence(epoch);
}

// Step 3, and the start of step 4.
void EpochChange::select_log() {
  if (!is_log_selectable(attempt_->record.active, log_.get_end(), attempt_->replies)) return;
  if (const auto result = check_selected_log(); !result) return replicator_.stop_node(result.error().message);
  attempt_->step = Step::kSynchronize;
  attempt_->synchronization_time = now_;
  attempt_->progress_time = now_;
  replicator_.lead_epoch(attempt_->record.reserved_epoch, attempt_->plan.standby, attempt_->plan.cause,
                         attempt_->record);
}

Result<void> EpochChange::check_selected_log() const {
  const LogPosition& end = log_.get_end();
  if (const auto& active = attempt_->record.active;
      active && end.get_rank() < std::pair(active->epoch, active->start_batch_index)) {
    return make_error(
        ErrorCode::kCorruption,
        "the selected log ends at epoch={} batch_index={}, before start_batch_index={} of active epoch={}",
        end.epoch, end.batch_index, active->start_batch_index, active->epoch);
  }
  BatchIndex commit_index;
  for (const Fenced& reply : attempt_->replies)
    commit_index = std::max(commit_index, reply.log.commit_batch_index);
  for (const auto& [node, peer] : peers_.get_peers()) {
    if (peer.state.fence_epoch > attempt_->record.reserved_epoch) continue;
    commit_index = std::max(commit_index, peer.state.log.commit_batch_index);
  }
  if (end.batch_index < commit_index) {
    return make_error(
        ErrorCode::kCorruption,
        "the selected log ends at batch_index={}, but a node knows that batch_index={} is committed",
        end.batch_index, commit_index);
  }
  return {};
}

// The end of step 4.
void EpochChange::activate_if_synchronized() {
  const Shipper& shipper = *replicator_.find_shipper();
  const BatchIndex index = shipper.get_replicated_index();
  if (index >= shipper.get_epoch().start_batch_index) {
    attempt_->step = Step::kActivate;
    attempt_->activation_time = now_;
    request_activation();
  }
  if (index > attempt_->synchronized_index) {
    attempt_->synchronized_index = index;
    attempt_->progress_time = now_;
  }
}

// Step 5.
void EpochChange::request_activation() {
  EpochRecord record = attempt_->record;
  set_active_epoch(record, replicator_.find_shipper()->get_epoch(), peers_.list_addresses(),
                   log_.list_epoch_boundaries());
  // An earlier release may have removed a node without etcd.
  for (const std::string& node : log_.get_state().list_removed_nodes()) {
    if (std::ranges::count(record.removed_nodes, node) == 0) record.removed_nodes.push_back(node);
  }
  metadata_.swap_record(start_request(), {attempt_->revision, std::move(record)});
}

void EpochChange::finish_activation(const Result<MetadataReply>& reply) {
  // After an error the request may still land, so only the identical request can follow it in this epoch.
  if (!reply) return is_overdue() ? abandon_attempt(reply.error().message) : request_activation();
  if (reply->record.active != replicator_.find_shipper()->get_epoch()) {
    return abandon_attempt("another node changed the epoch record");
  }
  observer_.log(
      Severity::kInfo,
      "activated epoch={} after reservation={:.1f}ms synchronization={:.1f}ms activation={:.1f}ms: {}",
      attempt_->record.reserved_epoch, 1000 * to_seconds(attempt_->fence_time - attempt_->reservation_time),
      1000 * to_seconds(attempt_->activation_time - attempt_->fence_time),
      1000 * to_seconds(now_ - attempt_->activation_time), attempt_->plan.cause);
  attempt_.reset();
  timeout_multiplier_ = 1;
  replicator_.activate_epoch();
}

std::string EpochChange::find_abort_reason() const {
  const Epoch epoch = attempt_->record.reserved_epoch;
  if (!replicator_.is_running()) return "this node has stopped";
  if (replicator_.get_fence() > epoch) return "a later epoch has fenced this node";
  if (is_request_pending_) return {};
  const Member& standby = attempt_->plan.standby;
  const Peer* peer = peers_.find_connected_peer(standby.node);
  if (peer == nullptr || peer->member != standby || peer->state.role == Role::kStopped ||
      peer->state.fence_epoch > epoch) {
    return fmt::format("node={} cannot become the standby", standby.node);
  }
  if (!is_overdue()) return {};
  return attempt_->step == Step::kFence ? "the fence replies do not select this log"
                                        : "synchronization timed out";
}

bool EpochChange::is_catch_up_avoidable(const Member& alternative) const {
  // The peers report their logs once in each tick.
  if (attempt_->step != Step::kSynchronize ||
      now_ - attempt_->synchronization_time < 2 * options_.get_tick_interval())
    return false;
  const auto get_lag_bytes = [&](const Member& member) {
    return subtract_saturating(log_.get_end().offset,
                               peers_.get_peers().at(member.node).state.log.end.offset);
  };
  return get_lag_bytes(attempt_->plan.standby) > kMinCatchUpBytes + 4 * get_lag_bytes(alternative);
}

bool EpochChange::is_overdue() const {
  const Peer* standby = peers_.find_connected_peer(attempt_->plan.standby.node);
  const bool is_congested = standby != nullptr && standby->is_congested;
  return now_ - attempt_->progress_time >
         2 * std::max(timeout_multiplier_, is_congested ? kOverloadDelayFactor : 1) *
             options_.failure_timeout;
}

bool EpochChange::is_in_own_rack(const Member& standby) const {
  // A process keeps its rack, and `find_abort_reason` requires that the process stays the same.
  const Peer* peer = peers_.find_connected_peer(standby.node);
  return peer != nullptr && peer->rack == options_.rack;
}

void EpochChange::handle_synchronization_timeout() {
  const Shipper* shipper = replicator_.find_shipper();
  const std::string& standby = attempt_->plan.standby.node;
  // The standby's replica may have moved to another node.
  if (shipper == nullptr || !peers_.get_peers().contains(standby)) return;
  const auto stream = shipper->get_streams().find(standby);
  const bool has_stream = stream != shipper->get_streams().end();
  if (has_stream)
    attempt_->progress_time =
        now_ - std::min(now_ - attempt_->progress_time, stream->second.measure_send_idle_time());
  if (!is_overdue()) return;
  // The stream ends with the attempt, so its own timeout may never replace a silent connection.
  if (has_stream && !stream->second.get_ack()) peers_.close_stream_connection(standby);
  timeout_counts_ = get_timeout_counts();
  timeout_epoch_ = membership_.get_active_epoch();
  ++timeout_counts_[standby];
}

std::map<std::string, uint64_t> EpochChange::get_timeout_counts() const {
  if (timeout_epoch_ != membership_.get_active_epoch()) return {};
  return timeout_counts_;
}

void EpochChange::abandon_attempt(std::string_view reason) {
  observer_.log(Severity::kWarning, "abandoning epoch={}: {}", attempt_->record.reserved_epoch, reason);
  delay_next_attempt(timeout_multiplier_ * options_.get_tick_interval());
  if (is_candidate()) {
    replicator_.stop_leading();
    timeout_multiplier_ = std::min(2 * timeout_multiplier_, kMaxTimeoutMultiplier);
  }
  attempt_.reset();
  is_request_pending_ = false;
}

void EpochChange::delay_next_attempt(Duration delay) {
  const Duration jitter(random_() % static_cast<uint64_t>(delay.count()));
  attempt_time_ = std::max(attempt_time_, now_ + delay + jitter);
}

}  // namespace rwal
