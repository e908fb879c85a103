#include "engine/core/commit_call.h"

namespace rwal {
namespace {

constexpr Duration kResolutionRetryInterval = std::chrono::milliseconds(5);

}  // namespace

tl::unexpected<Error> make_unknown_outcome(const Error& cause) {
  return make_error(ErrorCode::kOutcomeUnknown, "the commit may be in the log: {}: {}",
                    get_error_name(cause.code), cause.message);
}

CommitCall::Action CommitCall::advance(HostCore& core, std::span<const Record> records, TimePoint now) {
  check_reset(core, now);
  if (phase_ == Phase::kUnknown) core.limit_resolution(resolution_deadline_);
  if (phase_ == Phase::kUnsubmitted) {
    open_count_ = core.get_open_count();
    const Result<void> admitted = core.admit_commit(records);
    if (admitted) return Action::kSubmit;
    phase_ = Phase::kNotAdmitted;
    if (core.is_ended() || admitted.error().code == ErrorCode::kInvalidArgument)
      finish_call(make_error(admitted.error()));
  }
  if (phase_ == Phase::kUnresolved && now >= retry_time_) return Action::kResolve;
  return is_finished() ? Action::kFinish : Action::kWait;
}

void CommitCall::handle_delivery(Result<Lsn> result, TimePoint now) {
  if (!result && result.error().code == ErrorCode::kOutcomeUnknown) {
    phase_ = Phase::kUnknown;
  } else if (result || result.error().code != ErrorCode::kPredecessorFailed || now >= deadline_) {
    // Otherwise it is submitted again: it does not depend on the failed predecessor, which was never applied.
    finish_call(std::move(result));
  }
}

void CommitCall::handle_resolution(const Result<Outcome>& outcome, const HostCore& core, TimePoint now) {
  if (!outcome) {
    // The state already has the commit exactly if the log has it, so the host continues without an answer.
    retry_time_ = now + kResolutionRetryInterval;
    if (!is_transient_error(outcome.error()) || core.is_ended() || now >= deadline_)
      finish_call(make_unknown_outcome(outcome.error()));
  } else if (outcome->is_confirmed()) {
    finish_call(outcome->lsn);
  } else {
    finish_call(outcome->kind == OutcomeKind::kRefused ? make_error(outcome->reason)
                                                       : make_unknown_outcome(outcome->reason));
  }
}

void CommitCall::check_reset(const HostCore& core, TimePoint now) {
  const bool is_reset = core.get_open_count() != open_count_;
  if (phase_ == Phase::kNotAdmitted) {
    if (core.is_ended() || now >= deadline_) return finish_call(make_error(core.get_reason()));
    if (is_reset) phase_ = Phase::kUnsubmitted;
  } else if (phase_ == Phase::kUnknown && is_reset) {
    if (outcome_.is_confirmed()) return finish_call(outcome_.lsn);
    phase_ = Phase::kUnresolved;
    deadline_ = resolution_deadline_;
  } else if (phase_ == Phase::kUnknown && core.is_ended()) {
    finish_call(make_unknown_outcome(core.get_reason()));
  }
}

void CommitCall::finish_call(Result<Lsn> result) {
  result_ = std::move(result);
  phase_ = Phase::kFinished;
}

}  // namespace rwal
