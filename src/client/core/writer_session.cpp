#include "client/core/writer_session.h"

#include "base/jitter.h"
#include "client/core/prefetch.h"

namespace rwal {
namespace {

constexpr Duration kMinOpenBackoff = std::chrono::milliseconds(10);
constexpr Duration kMaxOpenBackoff = std::chrono::milliseconds(250);
/// Keeps a callback that resubmits after each refusal from occupying the network thread.
constexpr Duration kDeferredRefusalDelay = std::chrono::milliseconds(1);
/// With this many each, the most writers that a primary serves use half of the runs that the log keeps.
constexpr uint64_t kMaxIdleRunCount = 8;
constexpr Duration kIdleRenewalDelay = std::chrono::seconds(1);
constexpr Duration kMaxProgressTimeout = std::chrono::hours(24);

}  // namespace

WriterSession::WriterSession(ClientCore& core, WriterChannel& channel, BufferBudget& budget, std::string name,
                             Duration progress_timeout)
    : ClientTask(core.get_loop()),
      core_(core),
      branch_(core.get_branch()),
      channel_(channel),
      name_(std::move(name)),
      progress_timeout_(std::min(progress_timeout, kMaxProgressTimeout)),
      open_token_(loop_.generate_random() | 1U),
      buffer_(budget, loop_.get_coalescer(), *this),
      queue_(!name_.empty(), loop_.get_outcomes()) {
  channel_.add_writer(open_token_, *this);
}

WriterSession::~WriterSession() {
  release_generation(/*is_closed=*/true);
  report_pending_state(/*is_waiting=*/false, /*sent_bytes=*/0);
  channel_.remove_writer(open_token_, queue_.get_generation());
}

void WriterSession::open(TimePoint deadline, OpenCallback callback, Duration reservation_duration) {
  if (open_call_) {
    return callback(make_error(ErrorCode::kInvalidArgument, "another reset of writer={} is running", name_));
  }

  if (!name_.empty()) buffer_.begin_reset();
  // No earlier commit of a named writer may be sent again, or it would appear above the reported end.
  if (!is_idle()) queue_.fail_all();
  open_call_ = OpenCall{deadline, std::move(callback), reservation_duration};
  schedule_advance();
}

void WriterSession::prefetch_state() const { prefetch_object(*this); }

void WriterSession::dispatch_submissions() {
  channel_.prefetch_state();
  buffer_.take_commits(dispatched_commits_, refusals_);
  for (PendingCommit& commit : dispatched_commits_) queue_.add_commit(std::move(commit));
  dispatched_commits_.clear();
  if (!refusals_.empty()) refusal_time_ = std::min(refusal_time_, get_time() + kDeferredRefusalDelay);
  schedule_advance();
}

void WriterSession::handle_connection_failure(const Error& cause) {
  schedule_advance();
  if (state_ == State::kOpening) ++unanswered_open_count_;
  if (state_ == State::kOpening && is_permanent_error(cause)) refuse_open(cause);
  refusal_reason_.reset();
  reopen_time_ = {};
  state_ = State::kClosed;
}

TimePoint WriterSession::advance() {
  if (fence_error_) {
    queue_.refuse_unsent(queue_.get_next_submission_index(), *fence_error_);
    // A primary reports the fence after its last confirmation.
    queue_.abandon_all_commits(*fence_error_);
    finish_open_call(make_error(*fence_error_));
  }
  if (state_ == State::kClosed && !is_idle() && core_.get_watcher().has_log_ended()) {
    // A sent commit may be in the old log, so its outcome stays open until its timeout.
    const Error reason =
        format_error(ErrorCode::kLogMismatch, "log_id={:016x} was deleted or replaced", branch_.get_log_id());
    queue_.refuse_unsent(queue_.get_next_submission_index(), reason);
    finish_open_call(make_error(reason));
  }
  expire_calls();
  queue_.refuse_successors();

  if (state_ == State::kOpen && (open_call_ || queue_.has_unknown_outcome())) state_ = State::kClosed;
  const bool is_in_backoff = get_time() < reopen_time_;
  if (state_ == State::kClosed && !is_idle() && !fence_error_ && !is_in_backoff &&
      channel_.request_connection())
    send_open();
  if (get_time() >= get_renewal_time()) send_open();
  if (state_ == State::kOpen && queue_.has_unsent() && !std::exchange(is_send_requested_, true))
    channel_.request_send(send_entry_, queue_.get_unsent_submit_time());
  report_pending_state(state_ == State::kOpening || queue_.has_sent(), queue_.get_sent_bytes());
  release_bytes(0);
  if (get_time() >= refusal_time_) report_refusals();
  return std::min({is_in_backoff ? reopen_time_ : kNoDeadline, queue_.get_expiry_time(), refusal_time_,
                   get_renewal_time(), open_call_ ? open_call_->deadline : kNoDeadline});
}

void WriterSession::handle_opened(const WriterOpened& opened) {
  if (state_ != State::kOpening) return;
  schedule_advance();
  if (opened.previous) {
    if (queue_.has_unknown_outcome())
      branch_.get_generation_cache().add_generation(get_writer_id(), queue_.get_generation(),
                                                    *opened.previous);
    queue_.requeue_commits(opened.previous->last_sequence + 1);
    confirm_commits(opened.previous->runs);
  }
  queue_.abandon_commits(std::numeric_limits<uint64_t>::max());
  release_generation(/*is_closed=*/false);
  channel_.route_generation(*this, queue_.get_generation(), opened.generation);
  queue_.start_generation(opened.writer_id, opened.generation, opened.max_commit_bytes);
  set_lane_index(channel_.select_lane());
  window_bytes_ = opened.window_bytes;
  unreleased_run_count_ = 0;
  state_ = State::kOpen;
  open_backoff_ = {};
  refusal_reason_.reset();

  if (!open_call_ || !open_call_->is_sent) return;
  // The buffer may still hold commits from before the reset.
  dispatch_submissions();
  queue_.refuse_successors();
  queue_.clear_failure();
  finish_open_call(opened.end_lsn);
}

Duration WriterSession::handle_confirmed(const SequenceRun& run, uint64_t window_bytes) {
  prefetch_state();
  schedule_advance();
  window_bytes_ = window_bytes;
  const Duration latency = queue_.sample_latency(get_time());
  if (std::exchange(confirmed_lsn_, run.first_lsn + run.commit_count - 1) + 1 != run.first_lsn)
    ++unreleased_run_count_;
  confirmation_time_ = get_time();
  confirm_commits({&run, 1});
  return latency;
}

void WriterSession::handle_refused(const CommitsRefused& refused) {
  schedule_advance();
  if (state_ == State::kOpen) state_ = State::kClosed;
  refusal_reason_ = refused.reason;
  if (refused.reason.code == ErrorCode::kOverloaded)
    reopen_time_ = open_time_ + apply_jitter(channel_.get_reopen_interval(), loop_.generate_random());
  const uint64_t sent_end_index = queue_.get_first_unsent_index();
  queue_.sample_latency(get_time());
  queue_.requeue_commits(refused.first_sequence);
  if (refused.reason.code == ErrorCode::kLogFull || refused.reason.code == ErrorCode::kTooLarge) {
    queue_.refuse_unsent(sent_end_index, refused.reason);
  }
}

void WriterSession::handle_ended(const Error& reason) {
  schedule_advance();
  if (reason.code == ErrorCode::kWriterFenced) fence_error_ = reason;
  state_ = State::kClosed;
  // Another reason refuses the waiting commits, so the next open is the first attempt for new ones.
  const Duration max_backoff = reason.code == ErrorCode::kOverloaded
                                   ? std::max(kMaxOpenBackoff, channel_.get_reopen_interval())
                                   : kMinOpenBackoff;
  open_backoff_ = std::clamp(2 * open_backoff_, kMinOpenBackoff, max_backoff);
  reopen_time_ = get_time() + apply_jitter(open_backoff_, loop_.generate_random());
  refusal_reason_ = reason;
  const bool is_at_limit = reason.code == ErrorCode::kLogFull || reason.code == ErrorCode::kTooLarge;
  // An unanswered copy can take the name until the call's deadline, so the call must not fail earlier.
  const bool may_take_name = is_taking_name() && unanswered_open_count_ > 0;
  if ((is_at_limit && !may_take_name) || is_permanent_error(reason)) refuse_open(reason);
  // An anonymous writer needs no generation until its first commit.
  if (name_.empty() && get_writer_id() == 0) finish_open_call(make_error(reason));
}

std::optional<CommitRun> WriterSession::take_run() {
  is_send_requested_ = false;
  if (state_ != State::kOpen || open_call_) return std::nullopt;
  std::optional<CommitRun> run = queue_.take_run(get_time(), window_bytes_);
  if (run) unreleased_run_count_ = 0;
  if (queue_.get_finished_bytes() != released_bytes_) schedule_advance();
  report_pending_state(queue_.has_sent(), queue_.get_sent_bytes());
  is_send_requested_ = run && queue_.has_unsent();
  if (is_send_requested_) channel_.request_send(send_entry_, queue_.get_unsent_submit_time());
  return run;
}

void WriterSession::report_pending_state(bool is_waiting, uint64_t sent_bytes) {
  if (sent_bytes != reported_sent_bytes_)
    channel_.update_unanswered_bytes(std::exchange(reported_sent_bytes_, sent_bytes), sent_bytes);
  if (std::exchange(is_waiting_, is_waiting) != is_waiting) channel_.add_waiting_count(is_waiting ? 1 : -1);
}

void WriterSession::confirm_commits(std::span<const SequenceRun> runs) {
  const uint64_t finished_bytes = queue_.get_finished_bytes();
  for (const SequenceRun& run : runs)
    branch_.record_range(run.first_lsn, run.first_lsn + run.commit_count - 1);
  // The callbacks may need the space of their commits.
  if (!runs.empty())
    release_bytes(queue_.count_sent_bytes(runs.back().first_sequence + runs.back().commit_count - 1));
  queue_.confirm_commits(runs);
  // A reopening can repeat earlier confirmations.
  if (progress_timeout_ > Duration{} && queue_.get_finished_bytes() > finished_bytes)
    queue_.extend_deadlines(get_time() + progress_timeout_);
}

void WriterSession::expire_calls() {
  queue_.expire_commits(get_time(), [this] { return get_timeout_cause(); });
  if (!open_call_ || open_call_->deadline > get_time()) return;
  // These reasons ended the previous generation, and do not prevent a new one.
  const bool has_reason = refusal_reason_ && refusal_reason_->code != ErrorCode::kGenerationClosed &&
                          refusal_reason_->code != ErrorCode::kTooLarge;
  finish_open_call(make_error(has_reason ? *refusal_reason_ : channel_.get_primary_error()));
}

TimePoint WriterSession::get_renewal_time() const {
  if (state_ != State::kOpen || !queue_.empty() || unreleased_run_count_ <= kMaxIdleRunCount)
    return kNoDeadline;
  return confirmation_time_ + kIdleRenewalDelay;
}

void WriterSession::report_refusals() {
  refusal_time_ = kNoDeadline;
  for (DeferredRefusal& refusal : std::exchange(refusals_, {}))
    loop_.get_outcomes().report_outcome(refusal.callback,
                                        {.kind = OutcomeKind::kRefused, .reason = refusal.reason});
}

void WriterSession::release_bytes(uint64_t finishing_bytes) {
  const uint64_t total_bytes = queue_.get_finished_bytes() + finishing_bytes;
  buffer_.release_bytes(total_bytes - std::exchange(released_bytes_, total_bytes));
}

void WriterSession::send_open() {
  OpenWriter open{.log_id = core_.get_watcher().get_topology().log_id,
                  .writer_id = queue_.get_writer_id(),
                  .previous_generation = are_all_outcomes_known() ? 0 : queue_.get_generation(),
                  .name = name_,
                  .open_token = open_token_,
                  .expected_holder = expected_holder_,
                  .commit_prefix = commit_prefix_};
  if (is_taking_name()) {
    open.deadline =
        channel_.convert_to_peer_time(open_call_ ? open_call_->deadline : queue_.get_expiry_time());
    open.min_result_index = core_.get_watcher().get_topology().min_result_index;
    open.unanswered_count = unanswered_open_count_;
  }
  if (open_call_ && open_call_->reservation_duration > Duration{})
    open.reservation_duration = open_call_->reservation_duration;
  channel_.send(open);
  state_ = State::kOpening;
  open_time_ = get_time();
  open_submission_index_ = queue_.get_next_submission_index();
  if (open_call_) open_call_->is_sent = true;
}

void WriterSession::refuse_open(const Error& reason) {
  queue_.refuse_unsent(open_submission_index_, reason);
  if (open_call_ && open_call_->is_sent) finish_open_call(make_error(reason));
}

void WriterSession::finish_open_call(const Result<Lsn>& result) {
  const auto call = std::exchange(open_call_, std::nullopt);
  if (!call) return;
  if (!name_.empty()) buffer_.end_reset(result.has_value());
  call->callback(result);
}

void WriterSession::release_generation(bool is_closed) {
  const uint64_t generation = are_all_outcomes_known() ? queue_.get_generation() : 0;
  if (generation != 0 || is_closed) channel_.send(ReleaseWriter{open_token_, generation, is_closed});
}

bool WriterSession::are_all_outcomes_known() const {
  return !queue_.has_sent() && !queue_.has_unknown_outcome();
}

Error WriterSession::get_timeout_cause() const {
  if (refusal_reason_) return *refusal_reason_;
  if (state_ != State::kOpen) return channel_.get_primary_error();
  return format_error(ErrorCode::kOverloaded, "primary={} has not answered the commits in window_bytes={}",
                      channel_.get_peer().node, window_bytes_);
}

}  // namespace rwal
