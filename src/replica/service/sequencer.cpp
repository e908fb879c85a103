#include "replica/service/sequencer.h"

#include "replica/log/node_load.h"

namespace rwal {
namespace {

/// A larger batch would delay the start of its shipping and of its flush.
constexpr uint64_t kTargetBatchBytes = 256 * kKiB;
constexpr uint64_t kMaxLightWriterReserveBytes = 2 * kMiB;
/// The fixed cost of a larger batch is small.
constexpr uint64_t kMaxHeldBatchBytes = 64 * kKiB;
/// A longer wait than the disks and the network explain is one for the handlers.
constexpr Duration kMinOverloadDelay = std::chrono::milliseconds(5);
/// The round of an activation confirms the oldest commits. Sequencing a whole window would delay that by 10
/// ms.
constexpr uint64_t kMaxFirstRoundBytes = kMiB;
constexpr size_t kMaxDeferredCount = 65536;

bool holds_one_segment(const SpaceReport& space) {
  return space.is_file_system_full && !space.oldest_segment_end;
}

}  // namespace

Sequencer::Sequencer(const ReplicaOptions& options, const TimePoint& now, const BatchClock& clock,
                     ReplicaObserver& observer, const Retention& retention, LocalLog& log,
                     BatchLoader& loader, const std::optional<Shipper>& shipper)
    : options_(options),
      now_(now),
      clock_(clock),
      observer_(observer),
      retention_(retention),
      log_(log),
      loader_(loader),
      shipper_(shipper),
      window_(options.log_budget),
      node_usage_(options.memory_budget != nullptr ? &options.memory_budget->get_uncommitted_pool()
                                                   : nullptr),
      tail_(log.compute_tail_state()) {}

void Sequencer::preload_state(Preloader& preloader) const {
  Preloader::load_prefix(*this, deferred_);
  preloader.defer_step([this](Preloader& /*next*/) { uncommitted_.preload_ends(); });
}

void Sequencer::preload_commits(Preloader& preloader, uint64_t generation) const {
  Preloader::load_members(tail_.writers.use_count, tail_.writers.generations);
  Preloader::load_objects(uncertain_periods_);
  preloader.defer_step([this, generation](Preloader& next) {
    tail_.writers.preload_generation(next, generation);
    builder_.preload_next_entry();
  });
}

template <typename Visitor>
void Sequencer::visit_space_reports(Visitor visit) const {
  visit(options_.node, retention_.create_space_report());
  for (const auto& [node, stream] : shipper_->get_streams()) {
    // A spare whose padding fills its budget first counts too, or it could not become a standby.
    const std::optional<StreamAck>& ack = stream.get_ack();
    if (!ack) continue;
    // Other logs can fill a volume, which must not stop this one for a copy that cannot take over anyway.
    const bool is_ignored =
        ack->space.is_file_system_full || (log_.get_storage().is_shared && stream.is_lagging());
    if (stream.is_standby() || !is_ignored) visit(node, ack->space);
  }
}

Lsn Sequencer::append_commits(CommitRun commits, TimePoint arrival_time) {
  prepare_batch(commits.commits.size(), arrival_time);
  const Lsn first_lsn = get_end_lsn() + 1;
  const EntryHeader header{.body_checksum = commits.summary.checksum,
                           .commit_count = commits.summary.commit_count,
                           .generation = commits.generation,
                           .first_sequence = commits.first_sequence,
                           .released_sequence = commits.released_sequence};
  tail_.writers.apply_commits(header, first_lsn, options_.max_generation_count);
  builder_.add_entry(header, std::move(commits.commits));
  return first_lsn;
}

Result<void> Sequencer::append_record(const ControlRecord& record, SpaceClass space_class) {
  RWAL_RETURN_IF_ERROR(check_log_space(space_class));
  const uint64_t required_bytes = retention_.get_required_space(space_class);
  if (const uint64_t writable_bytes = estimate_member_space(); writable_bytes < required_bytes) {
    return make_error(
        ErrorCode::kOverloaded,
        "writable_bytes={} is below required_bytes={} until segments are recycled or prewritten",
        writable_bytes, required_bytes);
  }
  prepare_batch(kKiB, now_);
  attach_record(record);
  return {};
}

void Sequencer::attach_record(const ControlRecord& record) {
  tail_.apply_record(record, options_.max_generation_count);
  builder_.add_control_record(record);
  ++record_count_;
  has_record_ = true;
}

Result<void> Sequencer::reset_time(const TimeResetRecord& record) {
  if (const auto uncertainty = clock_.compute_majority_time().uncertainty;
      uncertainty != TimeUncertainty::kNone)
    return make_error(ErrorCode::kUnavailable, "{}", clock_.describe_uncertainty(uncertainty));
  RWAL_RETURN_IF_ERROR(append_record(record, SpaceClass::kCheckpoint));
  has_time_reset_ = true;
  return {};
}

bool Sequencer::should_hold_batch() const {
  return !builder_.empty() && !uncommitted_.empty() && !has_record_ && deferred_.empty() &&
         builder_.size() < kMaxHeldBatchBytes &&
         std::max(replication_latency_, get_commit_wait()) > kMinOverloadDelay + 2 * pair_latency_ &&
         options_.node_load != nullptr &&
         options_.node_load->get_active_count() >= options_.many_active_replica_count;
}

void Sequencer::seal_batch() {
  if (builder_.empty()) return;
  has_record_ = false;
  const auto [unix_time, uncertainty] =
      std::exchange(has_time_reset_, false) ? clock_.compute_majority_time() : clock_.select_batch_time();
  if (auto description = uncertain_periods_.handle_batch(uncertainty)) {
    // Not `attach_record`: a request that seals the batch must not count this record as its own.
    const RequestRecord record{.change = AdminChange{.epoch = shipper_->get_epoch().epoch,
                                                     .previous_lsn = log_.get_end().lsn,
                                                     .description = std::move(*description)}};
    tail_.apply_record(record, options_.max_generation_count);
    builder_.add_control_record(record);
  }
  Batch batch = builder_.build(log_.get_end(), shipper_->get_epoch_number(),
                               log_.get_committed_end().batch_index, unix_time);
  const BatchHeader header = batch.get_header();
  log_.append_batch(std::move(batch));
  node_usage_.set_bytes(log_.get_uncommitted_bytes());
  if (uncommitted_.empty()) drain_start_time_ = now_;
  uncommitted_.push_back({header.batch_index, header.size, header.commit_count, log_.get_uncommitted_bytes(),
                          arrival_time_, now_, drain_start_time_});
}

LogPosition Sequencer::find_requested_trim() const {
  LogPosition end = tail_.trimmed;
  const auto extend_trim = [&](const std::optional<LogPosition>& requested) {
    if (requested && requested->batch_index > end.batch_index && retention_.is_released(tail_, *requested)) {
      end = *requested;
    }
  };
  extend_trim(retention_.find_requested_trim());
  for (const OutboundStream* stream : shipper_->list_streams()) {
    if (const auto& ack = stream->get_ack()) {
      extend_trim(ack->space.requested_trim);
      // A follower without space may not have received the record that released its oldest segment.
      if (ack->space.free_bytes < 2 * retention_.get_required_space(SpaceClass::kCommit)) {
        extend_trim(ack->space.oldest_segment_end);
      }
    }
    extend_trim(stream->get_awaited_trim());
  }
  return end;
}

void Sequencer::trim_if_requested() {
  // A follower's new request makes its stream need an advance.
  const std::pair state(log_.get_revision(), record_count_);
  if (state == trim_check_state_ && !shipper_->get_stream_set().needs_advance()) return;
  const LogPosition end = retention_.select_trim_end(tail_, find_requested_trim());
  const bool is_due = end.batch_index > tail_.trimmed.batch_index;
  trim_check_state_ = is_due ? decltype(trim_check_state_){} : state;
  if (!is_due) return trim_time_read_.reset();
  TrimRecord record{end};
  // Without that time, a search cannot exclude the gap for the time of the first commit after it.
  if (tail_.is_archive_overridden && end.lsn > tail_.archived.lsn && !read_trim_time(record)) return;
  // A refused record is requested again by the next report.
  if (append_record(record, SpaceClass::kRelease)) trim_time_read_.reset();
}

bool Sequencer::read_trim_time(TrimRecord& record) {
  if (!trim_time_read_ || trim_time_read_->end != record.end) {
    const ReadRequest request{record.end.batch_index, /*max_bytes=*/1, ReadPriority::kCommitPath};
    trim_time_read_ = {record.end, BatchCursor(log_, loader_, request),
                       trim_time_read_ ? trim_time_read_->deadline : now_ + options_.failure_timeout / 4};
  }
  const Result<const Batch*> batch = trim_time_read_->cursor.peek_batch(log_.get_end());
  if (!batch) trim_time_read_->deadline = now_;
  if (!batch || *batch == nullptr) return now_ >= trim_time_read_->deadline;
  if (const Duration unix_time((*batch)->get_header().unix_time_ns);
      (*batch)->get_end() == record.end && unix_time != Duration{})
    record.unix_time = unix_time;
  return true;
}

void Sequencer::defer_action(std::function<void()> action) {
  deferred_.push_back(
      {log_.get_end().batch_index + (builder_.empty() ? 0 : 1), ++barrier_, std::move(action)});
}

Result<void> Sequencer::check_deferral_limit() const {
  if (deferred_.size() < kMaxDeferredCount) return {};
  return make_error(ErrorCode::kOverloaded, "pending_request_count reached its limit of {}",
                    kMaxDeferredCount);
}

void Sequencer::handle_commit_progress() {
  is_first_round_ =
      std::exchange(active_epoch_, shipper_->get_epoch_number()) != shipper_->get_epoch_number();
  const BatchIndex commit_index = log_.get_committed_end().batch_index;
  node_usage_.set_bytes(log_.get_uncommitted_bytes());
  if (!uncommitted_.empty() && uncommitted_.front().index <= commit_index)
    window_.record_progress(now_ - drain_start_time_);
  for (; !uncommitted_.empty() && uncommitted_.front().index <= commit_index; uncommitted_.pop_front()) {
    const UncommittedBatch& batch = uncommitted_.front();
    // An earlier batch shared its flush with bytes that it does not count.
    if (batch.index == commit_index)
      window_.record_drain(batch.uncommitted_bytes, now_ - batch.drain_start_time);
    drain_start_time_ = now_;
    observer_.record_committed_batch(batch.byte_count, batch.commit_count, now_ - batch.arrival_time);
    observer_.record_stage(CommitStage::kSequencing, batch.append_time - batch.arrival_time);
    replication_latency_ = now_ - batch.append_time;
    observer_.record_stage(CommitStage::kReplication, replication_latency_);
  }
}

void Sequencer::run_deferred_actions() {
  while (!deferred_.empty() && deferred_.front().batch_index <= log_.get_committed_end().batch_index &&
         deferred_.front().barrier <= shipper_->get_echoed_barrier()) {
    deferred_.front().action();
    deferred_.pop_front();
  }
}

AdmissionLimits Sequencer::get_admission_limits() const {
  if (!shipper_->can_replicate()) return {};
  const uint64_t space_bytes =
      subtract_saturating(estimate_member_space(), retention_.get_required_space(SpaceClass::kCommit)) / 2;
  const auto compute_limit = [&](uint64_t max_bytes) {
    return std::min({subtract_saturating(max_bytes, log_.get_uncommitted_bytes()), space_bytes,
                     is_first_round_ ? kMaxFirstRoundBytes : UINT64_MAX});
  };
  const Duration wait_time = uncommitted_.empty() ? Duration{} : now_ - drain_start_time_;
  const uint64_t window_bytes =
      std::min(window_.get_bytes_after_wait(wait_time), node_usage_.compute_limit());
  const uint64_t reserve_bytes = std::min(window_bytes, kMaxLightWriterReserveBytes);
  return {compute_limit(window_bytes), compute_limit(window_bytes + reserve_bytes)};
}

Result<void> Sequencer::check_log_space(SpaceClass space_class) const {
  uint64_t min_free_bytes = log_.get_storage().free_bytes;
  for (const OutboundStream* stream : shipper_->list_streams())
    min_free_bytes = std::min(min_free_bytes, stream->get_free_bytes());
  if (retention_.has_space_for(space_class, min_free_bytes)) return {};
  Result<void> result;
  visit_space_reports([&](const std::string& node, const SpaceReport& space) {
    if (retention_.has_space_for(space_class, space.free_bytes)) return;
    // A full spare stops only commits, and the error names it only if no member is full.
    const bool is_spare = shipper_->get_epoch().find_member(node) == nullptr;
    if (is_spare && (space_class != SpaceClass::kCommit || !result)) return;
    if (space.oldest_segment_end && retention_.is_released(tail_, *space.oldest_segment_end)) return;
    const std::string_view other_limit =
        log_.get_storage().is_shared ? " or of its share of node_budget" : "";
    result = make_error(ErrorCode::kLogFull, "node={} has free_bytes={} of log_budget={}{}{}: {}", node,
                        space.free_bytes, options_.log_budget, other_limit,
                        space.is_file_system_full ? " and a full file system" : "",
                        holds_one_segment(space) ? "it has no closed segment that a trim could free"
                                                 : retention_.describe_holder(tail_).description);
  });
  return result;
}

bool Sequencer::is_file_system_too_small() const {
  bool is_too_small = false;
  visit_space_reports([&](const std::string& /*node*/, const SpaceReport& space) {
    is_too_small |=
        holds_one_segment(space) && !retention_.has_space_for(SpaceClass::kCommit, space.free_bytes);
  });
  return is_too_small;
}

Lsn Sequencer::find_min_checkpoint_lsn() const {
  Lsn lsn;
  visit_space_reports([&](const std::string& /*node*/, const SpaceReport& space) {
    lsn = std::max(lsn, space.min_checkpoint_lsn);
    // A small log is full before half of it is used, and earlier releases report no lsn.
    if (space.oldest_segment_end && !retention_.has_space_for(SpaceClass::kCommit, space.free_bytes))
      lsn = std::max(lsn, space.oldest_segment_end->lsn);
  });
  return std::min(lsn, log_.get_committed_end().lsn);
}

bool Sequencer::is_segment_passed(Lsn old_lsn, Lsn new_lsn) const {
  bool is_passed = false;
  visit_space_reports([&](const std::string& /*node*/, const SpaceReport& space) {
    const std::optional<LogPosition>& end = space.oldest_segment_end;
    is_passed |= end && old_lsn < end->lsn && end->lsn <= new_lsn;
  });
  return is_passed;
}

void Sequencer::prepare_batch(size_t body_bytes, TimePoint arrival_time) {
  const uint64_t target_bytes = std::min(kTargetBatchBytes, log_.get_storage().segment_bytes / 4);
  if (builder_.size() + body_bytes > target_bytes) seal_batch();
  arrival_time_ = builder_.empty() ? arrival_time : std::min(arrival_time_, arrival_time);
}

uint64_t Sequencer::estimate_member_space() const {
  uint64_t writable_bytes = estimate_remaining_space(log_.get_storage().get_writable_bytes(),
                                                     log_.get_durable_end(), log_.get_end());
  if (const StreamAck* ack = shipper_->find_standby_ack()) {
    writable_bytes = std::min(writable_bytes, estimate_remaining_space(ack->space.writable_bytes,
                                                                       ack->durable_end, log_.get_end()));
  }
  return subtract_saturating(writable_bytes, estimate_segment_usage(builder_.size(), 1));
}

}  // namespace rwal
