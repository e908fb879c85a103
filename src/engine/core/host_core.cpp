#include "engine/core/host_core.h"

namespace rwal {
namespace {

/// While the log is full or unavailable, a step is repeated at most this often.
constexpr Duration kStepRetryInterval = std::chrono::milliseconds(50);
/// The engine spends about one of this many parts of a reservation on the recovery from its conflict.
constexpr int kReservationFactor = 6;
/// Exceeds the time in which an idle engine notices a conflict, so that one with a low rate also commits.
constexpr Duration kMinReservationDuration = std::chrono::milliseconds(250);

}  // namespace

bool is_transient_error(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOverloaded ||
         error.code == ErrorCode::kLogFull || error.code == ErrorCode::kOutcomeUnknown;
}

HostCore::Step HostCore::start_step(TimePoint now, bool may_call_engine) {
  const Step step = find_step(now, may_call_engine);
  if (step == Step::kNone) return step;
  may_call_engine_ = may_call_engine;
  needs_discard_ &= step != Step::kDiscard;
  is_takeover_requested_ &= step != Step::kForceTakeover;
  is_lease_check_due_ = step == Step::kRead || (is_lease_check_due_ && step == Step::kFetchInfo);
  return step_ = step;
}

HostCore::Step HostCore::find_step(TimePoint now, bool may_call_engine) const {
  if (step_ != Step::kNone) return Step::kNone;
  if (can_deliver(applied_lsn_)) return Step::kDeliver;
  // Commits of other writers precede the next confirmed one.
  if (!deliveries_.empty()) return Step::kRead;
  if (is_ended() || has_commits()) return Step::kNone;
  if (needs_discard_ && may_call_engine) return Step::kDiscard;
  if (phase_ == Phase::kFollowing && is_takeover_requested_ && may_call_engine) return Step::kForceTakeover;
  if (now < retry_time_ && (phase_ != Phase::kCatchingUp || has_read_failed_)) return Step::kNone;
  if (is_open() ? log_end_lsn_ <= applied_lsn_ : !may_call_engine) return Step::kNone;
  if (phase_ == Phase::kDraining && applied_lsn_ >= target_lsn_) return Step::kResetWriter;
  if (needs_info_) return Step::kFetchInfo;
  return phase_ == Phase::kFollowing ? find_follower_step() : Step::kRead;
}

Duration HostCore::get_step_timeout(TimePoint now) const {
  // A step that starts after the deadline follows a successful one, so the log is answering.
  return now < resolution_deadline_ ? std::min(options_.timeout, resolution_deadline_ - now)
                                    : options_.timeout;
}

Duration HostCore::get_reservation_duration() const {
  if (!has_conflict_ || !has_call_since_reset_) return {};
  return std::max(kMinReservationDuration, kReservationFactor * recovery_duration_);
}

HostCore::Step HostCore::find_follower_step() const {
  // A follower competes for the name only once it has the whole log, so the most current one wins.
  if (applied_lsn_ < target_lsn_) return Step::kRead;
  if (!is_following_enabled_) return Step::kNone;
  if (has_lease_ended_) return Step::kTakeOver;
  return is_lease_check_due_ ? Step::kWatchLease : Step::kRead;
}

void HostCore::finish_step(const Result<void>& result, TimePoint now) {
  const Step step = std::exchange(step_, Step::kNone);
  delivered_count_ = admitted_count_ - submitted_count_ - deliveries_.size();
  if (step == Step::kRead && has_conflict_ && !conflict_time_) conflict_time_ = now;
  if (step == Step::kRead || step == Step::kFetchInfo)
    has_read_failed_ = !result && phase_ == Phase::kCatchingUp;
  if (!result) {
    retry_time_ = now + kStepRetryInterval;
    // This instance's own consumer may be what fills the log, so it reads on before the next reset.
    if (phase_ == Phase::kDraining)
      target_lsn_ = result.error().code == ErrorCode::kLogFull ? log_end_lsn_ : applied_lsn_;
    if (!is_transient_error(result.error())) {
      end_host(result.error());
    } else if (retry_time_ + kStepRetryInterval >= resolution_deadline_) {
      end_host(format_error(ErrorCode::kUnavailable,
                            "a commit has had no outcome for {} times timeout={}s: {}",
                            kResolutionTimeoutCount, to_seconds(options_.timeout), result.error().message));
    } else if (!deliveries_.empty()) {
      abandon_confirmed_commits(result.error());
      start_resolution_timeout(now);
    }
  }
  abandon_if_ended();
  if (phase_ != Phase::kCatchingUp || needs_info_ || applied_lsn_ < target_lsn_) return;
  phase_ = Phase::kOpen;
  ++open_count_;
  if (conflict_time_) recovery_duration_ = now - *std::exchange(conflict_time_, std::nullopt);
  has_conflict_ = false;
  abandonment_.reset();
  resolution_deadline_ = TimePoint::max();
}

void HostCore::handle_info(const Result<EngineInfo>& info, TimePoint now) {
  if (!info) return finish_step(make_error(info.error()), now);
  if (const Result<void> updated = selector_.update_info(*info); !updated) {
    has_diverged_ = true;
    return finish_step(updated, now);
  }
  needs_info_ = false;
  if (std::exchange(needs_target_, false) && phase_ == Phase::kFollowing) target_lsn_ = info->commit_lsn;
  finish_step({}, now);
}

void HostCore::handle_lease_state(const Result<bool>& has_ended, TimePoint now) {
  if (!has_ended) return finish_step(make_error(has_ended.error()), now);
  needs_info_ = needs_target_ = has_lease_ended_ = *has_ended;
  finish_step({}, now);
}

void HostCore::handle_writer_opened(const Result<Lsn>& end_lsn, TimePoint now) {
  has_lease_ended_ = false;
  if (step_ == Step::kTakeOver && !end_lsn && end_lsn.error().code == ErrorCode::kWriterFenced)
    return finish_step({}, now);
  if (!end_lsn) return finish_step(make_error(end_lsn.error()), now);
  retry_time_ = step_ == Step::kResetWriter && is_transient_error(reason_) ? now + kStepRetryInterval : now;
  if (!is_ended()) phase_ = Phase::kCatchingUp;
  has_call_since_reset_ = false;
  target_lsn_ = *end_lsn;
  needs_info_ = true;
  finish_step({}, now);
}

std::optional<Lsn> HostCore::get_read_end() const {
  if (phase_ == Phase::kFollowing || phase_ == Phase::kCatchingUp)
    return applied_lsn_ < target_lsn_ ? std::optional(target_lsn_) : std::nullopt;
  // Without commits in flight at its start, the read cannot reach a commit of this instance.
  return deliveries_.empty() ? log_end_lsn_ : *deliveries_.front().result - 1;
}

std::optional<bool> HostCore::select_commit(Lsn lsn, std::span<const Record> records) {
  using enum CommitSelector::Selection;
  const auto selection = selector_.select_commit(lsn, records);
  if (!selection) end_host(selection.error());
  needs_info_ = selection == kNeedsInfo;
  if ((is_ended() && !is_stopping_) || needs_info_) return std::nullopt;
  if (selection == kSkip || !options_.is_pipelined) return selection == kApply;
  if (may_call_engine_ && !has_commits()) {
    if (has_reads())
      reads_.fail_reads(format_error(ErrorCode::kUnavailable, "the read lacks the commit at lsn={}", lsn));
    return true;
  }
  // The engine may have made later changes.
  has_conflict_ = true;
  abandon_confirmed_commits(format_error(ErrorCode::kPredecessorFailed,
                                         "another writer has committed lsn={} for this pipelined engine; "
                                         "give it a commit_prefix that only it uses",
                                         lsn));
  return std::nullopt;
}

void HostCore::take_deliveries(std::vector<Delivery>& deliveries) {
  const size_t max_count = options_.is_pipelined ? SIZE_MAX : kMaxGroupSize;
  for (Lsn lsn = applied_lsn_; can_deliver(lsn) && deliveries.size() < max_count; deliveries_.pop_front())
    lsn = deliveries.emplace_back(std::move(deliveries_.front())).result.value_or(lsn);
}

Result<void> HostCore::admit_commit(std::span<const Record> records) {
  check_has_been_active("a commit");
  has_call_since_reset_ = true;
  if (!is_ended() && !selector_.has_prefix(records)) {
    const std::string message = fmt::format(
        "the commit has no first record that starts with commit_prefix={:?}", options_.commit_prefix);
    if (options_.is_pipelined) close_admission({ErrorCode::kPredecessorFailed, message});
    return make_error({ErrorCode::kInvalidArgument, message});
  }
  if (!is_open()) {
    needs_discard_ = options_.is_pipelined;
    return make_error(reason_);
  }
  ++submitted_count_;
  ++admitted_count_;
  return {};
}

void HostCore::handle_outcome(void* ticket, const Outcome& outcome, TimePoint now) {
  --submitted_count_;
  const auto& [code, message] = outcome.reason;
  if (outcome.kind == OutcomeKind::kRefused) {
    const bool concerns_one_commit = code == ErrorCode::kTooLarge || code == ErrorCode::kInvalidArgument;
    close_admission({concerns_one_commit ? ErrorCode::kPredecessorFailed : code, message});
    return deliveries_.push_back({ticket, make_error(outcome.reason)});
  }
  if (!outcome.is_confirmed()) {
    abandonment_ = {ErrorCode::kOutcomeUnknown, message};
    close_admission({ErrorCode::kUnavailable, message});
    start_resolution_timeout(now);
  }
  if (abandonment_) return deliveries_.push_back({ticket, make_error(*abandonment_)});
  selector_.extend_through(outcome.lsn);
  deliveries_.push_back({ticket, outcome.lsn});
  abandon_if_ended();
}

void HostCore::defer_refusal(void* ticket, const Error& reason) {
  ++admitted_count_;
  deliveries_.push_back({ticket, make_error(reason)});
}

Result<void> HostCore::admit_read(void* ticket, TimePoint now) {
  check_has_been_active("a call of confirm_read");
  has_call_since_reset_ = true;
  const bool may_have_failed_changes =
      options_.is_pipelined && (needs_discard_ || (has_step() && may_call_engine_));
  if (is_ended() || may_have_failed_changes) return make_error(reason_);
  reads_.add_read(ticket, options_.is_pipelined ? admitted_count_ : 0, now + options_.timeout);
  return {};
}

void HostCore::handle_barrier(const ReadQueue::Barrier& barrier, const Result<EngineInfo>& info,
                              uint64_t writer_id, TimePoint now) {
  if (!info) return reads_.finish_barrier(barrier, make_error(info.error()), now);
  if (info->holder_id != writer_id) {
    end_host(format_error(ErrorCode::kWriterFenced, "holder_id={} has the name instead of writer_id={}",
                          info->holder_id, writer_id));
  }
  observe_log_end(info->commit_lsn);
  reads_.finish_barrier(barrier, info->commit_lsn, now);
}

void HostCore::end_host(const Error& reason) {
  stop_host(reason);
  is_stopping_ = false;
  abandon_if_ended();
}

void HostCore::stop_host(const Error& reason) {
  if (is_ended()) return;
  reason_ = reason;
  reads_.fail_reads(reason);
  phase_ = Phase::kEnded;
  is_stopping_ = true;
}

void HostCore::abandon_if_ended() {
  if (is_ended() && !is_stopping_ && step_ == Step::kNone && !deliveries_.empty() &&
      !can_deliver(applied_lsn_))
    abandon_confirmed_commits(reason_);
}

bool HostCore::can_deliver(Lsn applied_lsn) const {
  return !deliveries_.empty() && deliveries_.front().result.value_or(applied_lsn + 1) == applied_lsn + 1;
}

void HostCore::check_has_been_active(std::string_view call) {
  if (open_count_ > 0) return;
  end_host(format_error(ErrorCode::kInvalidArgument,
                        "{} was made on an instance that has not been active; check is_active() before "
                        "reading the state",
                        call));
}

void HostCore::close_admission(const Error& reason) {
  if (options_.is_pipelined && !std::exchange(needs_discard_, true)) reads_.fail_reads(reason);
  // kPredecessorFailed would hide the cause.
  if (is_ended() || (!is_open() && reason.code == ErrorCode::kPredecessorFailed)) return;
  reason_ = reason;
  if (is_open()) phase_ = Phase::kDraining;
}

void HostCore::start_resolution_timeout(TimePoint now) {
  if (options_.is_pipelined) return;
  limit_resolution(now + kResolutionTimeoutCount * options_.timeout);
}

void HostCore::abandon_confirmed_commits(const Error& cause) {
  abandonment_ =
      format_error(ErrorCode::kOutcomeUnknown, "the commit could not be applied in log order: {}: {}",
                   get_error_name(cause.code), cause.message);
  close_admission(cause);
  for (Delivery& delivery : deliveries_) {
    if (delivery.result) delivery.result = make_error(*abandonment_);
  }
}

}  // namespace rwal
