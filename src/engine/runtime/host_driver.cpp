#include "engine/runtime/host_driver.h"

#include <pthread.h>

#include "client/runtime/admin_client.h"
#include "client/runtime/engine_requests.h"
#include "engine/core/lease_policy.h"

namespace rwal {
namespace {

using Step = HostCore::Step;

auto call_unlocked(std::unique_lock<SignalingMutex>& lock, const auto& function) {
  lock.unlock();
  auto result = function();
  lock.lock();
  return result;
}

Result<void> discard_value(const auto& result) {
  return result ? Result<void>() : make_error(result.error());
}

}  // namespace

HostDriver::LoopCall::LoopCall(HostDriver& driver, bool is_loop_method) : is_loop_method_(is_loop_method) {
  if (is_loop_method) driver.loop_thread_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  if (driver.loop_thread_ != std::this_thread::get_id()) return;
  driver_ = &driver;
  ++driver.loop_call_count_;
  if (is_loop_method) report_progress();
}

HostDriver::LoopCall::~LoopCall() {
  if (driver_ != nullptr) ++driver_->loop_call_count_;
  if (is_loop_method_) report_progress();
}

void HostDriver::LoopCall::report_progress() const {
  if (driver_ != nullptr) driver_->has_loop_progress_.store(true, std::memory_order_relaxed);
}

HostDriver::HostDriver(Client client, Engine& engine, const EngineOptions& options, LeasedWriter writer,
                       const Position& start, Lsn checkpoint_lsn)
    : client_(std::move(client)),
      engine_(engine),
      pipelined_engine_(dynamic_cast<PipelinedEngine*>(&engine)),
      options_(options),
      log_id_(start.log_id),
      writer_(std::move(writer)),
      cursor_(client_, log_id_),
      applied_lsn_(start.lsn),
      last_selected_lsn_(checkpoint_lsn),
      core_({options.commit_prefix, pipelined_engine_ != nullptr, options.timeout}, start.lsn),
      backlog_(AdminClient(client_).get_max_buffered_bytes(), options.timeout) {
  lease_thread_ = std::jthread(std::bind_front(&HostDriver::renew_lease, this));
  host_thread_ = std::jthread([this] { run_host_thread(); });
}

Result<void> HostDriver::replay_log() {
  Lock lock(mutex_);
  while (const auto result = run_step(lock, /*may_call_engine=*/true)) RWAL_RETURN_IF_ERROR(*result);
  return check_running();
}

Result<bool> HostDriver::follow_log(Timeout timeout) {
  RWAL_RETURN_IF_ERROR(check_process());
  const LoopCall call(*this);
  const TimePoint start_time = Clock::now();
  Lock lock(mutex_);
  core_.start_following();
  while (!core_.is_ended() && !core_.is_active()) {
    const Step step = core_.find_step(Clock::now(), /*may_call_engine=*/true);
    if (!run_step(lock, /*may_call_engine=*/true)) changed_.wait_for(lock, kStepInterval);
    const bool has_waited = step == Step::kNone || step == Step::kRead || step == Step::kWatchLease;
    if (has_waited && Clock::now() - start_time >= timeout) break;
  }
  RWAL_RETURN_IF_ERROR(check_running());
  return core_.is_active();
}

Result<void> HostDriver::take_over() {
  RWAL_RETURN_IF_ERROR(check_process());
  const LoopCall call(*this);
  Lock lock(mutex_);
  core_.request_takeover();
  while (!core_.is_ended() && !core_.is_active()) {
    const auto result = run_step(lock, /*may_call_engine=*/true);
    RWAL_RETURN_IF_ERROR(result.value_or(Result<void>()));
    if (!result) changed_.wait_for(lock, kStepInterval);
  }
  return check_running();
}

Result<void> HostDriver::keep_active(Timeout timeout) {
  RWAL_RETURN_IF_ERROR(check_process());
  const LoopCall call(*this);
  Lock lock(mutex_);
  RWAL_RETURN_IF_ERROR(check_running());
  if (!core_.is_active())
    return make_error(
        {ErrorCode::kInvalidArgument, "keep_active requires that take_over or follow_log has succeeded"});
  const auto is_pipeline_open = [this] { return pipelined_engine_ != nullptr && core_.is_open(); };
  if (is_pipeline_open() && timeout <= Timeout{}) return {};
  for (const TimePoint start_time = Clock::now();;) {
    // Results are left to the threads that wait for them.
    while (!is_pipeline_open() && core_.get_next_ticket() == nullptr &&
           run_step(lock, /*may_call_engine=*/true)) {
    }
    const Timeout elapsed = Clock::now() - start_time;
    if (core_.is_ended() || elapsed >= timeout) return check_running();
    changed_.wait_for(lock,
                      std::min(timeout - elapsed, core_.is_open() ? options_.lease_timeout : kStepInterval));
  }
}

void HostDriver::stop() {
  assert_not_on_host_thread();
  const LoopCall call(*this);
  Lock lock(mutex_);
  core_.stop_host({ErrorCode::kClosed, "the engine host is stopped"});
  publish_state();
  lock.unlock();
  host_thread_ = {};  // It ends after the last result.
  lease_thread_ = {};
  writer_.reset();
}

void HostDriver::detach_engine() {
  end_host({ErrorCode::kClosed, "the engine host is destroyed"});
  engine_guard_.detach_engine();
}

void HostDriver::end_host(const Error& reason) {
  const Lock lock(mutex_);
  core_.end_host(reason);
  publish_state();
}

void HostDriver::observe_log_end(Lsn commit_lsn) {
  const Lock lock(mutex_);
  core_.observe_log_end(commit_lsn);
  publish_state();
}

bool HostDriver::is_log_idle() {
  const Lock lock(mutex_);
  return !core_.is_ended() && writer_->is_log_idle();
}

std::optional<Result<void>> HostDriver::run_step(Lock& lock, bool may_call_engine) {
  Result<void> result;
  const auto execute_request = [&](auto handle_result, const auto& request) {
    const auto response = call_unlocked(lock, request);
    (core_.*handle_result)(response, Clock::now());
    result = discard_value(response);
  };
  const TimePoint now = Clock::now();
  const Timeout timeout = core_.get_step_timeout(now);
  switch (const Step step = core_.start_step(now, may_call_engine)) {
    case Step::kNone:
      return std::nullopt;
    case Step::kFetchInfo:
      execute_request(&HostCore::handle_info,
                      [&] { return get_engine_info(client_, {options_.name}, timeout); });
      break;
    case Step::kRead:
      result = read_commits(lock, timeout);
      core_.finish_step(result, Clock::now());
      break;
    case Step::kDeliver:
      deliver_results(lock);
      break;
    case Step::kDiscard:
      ++engine_call_count_;
      execute_request(&HostCore::finish_step, [this] {
        return engine_guard_.call_method("discard_unconfirmed", [this] {
          pipelined_engine_->discard_unconfirmed();
          return Result<void>();
        });
      });
      ++engine_call_count_;
      break;
    case Step::kWatchLease:
      execute_request(&HostCore::handle_lease_state, [&] {
        return writer_->wait_for_lease_end(may_have_backlog_ ? Timeout{} : kStepInterval);
      });
      break;
    case Step::kTakeOver:
    case Step::kForceTakeover:
      execute_request(&HostCore::handle_writer_opened, [&] { return open_writer(step, timeout); });
      break;
    case Step::kResetWriter:
      execute_request(&HostCore::handle_writer_opened, [&, duration = core_.get_reservation_duration()] {
        return writer_->get_writer().reset_with_reservation(duration, timeout);
      });
      break;
  }
  publish_state();
  return result;
}

Result<void> HostDriver::read_commits(Lock& lock, Timeout timeout) {
  const std::optional<Lsn> end_lsn = core_.get_read_end();
  const Lsn lsn = core_.get_applied_lsn() + 1;
  // Commits wait for the reads of an instance that has or is about to take the name, so it avoids the spares.
  const CommitCursor::WaitOptions options{.prefers_primary = !core_.is_following(),
                                          .waits_for_transfer = !core_.is_active()};
  RWAL_ASSIGN_OR_RETURN(const auto commits, call_unlocked(lock, [&] {
                          return end_lsn ? cursor_.wait_for_commits(lsn, timeout, options)
                                         : cursor_.poll_commits(lsn);
                        }));
  may_have_backlog_ = !commits.empty();
  Lsn selected_lsn = core_.get_applied_lsn();
  for (const Commit& commit : commits) {
    if ((end_lsn && commit.lsn > *end_lsn) || commits_.size() == HostCore::kMaxGroupSize) break;
    const std::optional<bool> is_selected = core_.select_commit(commit.lsn, commit.records);
    if (!is_selected) break;
    if (*is_selected) commits_.push_back({{log_id_, commit.lsn}, commit.records});
    selected_lsn = commit.lsn;
  }
  Result<void> applied =
      commits_.empty() ? Result<void>() : call_unlocked(lock, [this] { return apply_commits(); });
  core_.advance_to(applied ? selected_lsn : applied_lsn_.load());
  return applied;
}

void HostDriver::deliver_results(Lock& lock) {
  core_.take_deliveries(deliveries_);
  lock.unlock();
  if (pipelined_engine_ != nullptr) {
    report_pipelined_results();
    lock.lock();
  } else {
    const TimePoint start_time = Clock::now();
    const size_t commit_count = apply_deliveries();
    const Duration duration = Clock::now() - start_time;
    lock.lock();
    if (commit_count > 0) backlog_.record_apply(commit_count, duration);
  }
  core_.advance_to(applied_lsn_);
  core_.finish_step({}, {});
  for (const HostCore::Delivery& delivery : deliveries_)
    resume_commit(*static_cast<PendingCommit*>(delivery.ticket));
  deliveries_.clear();
  Wakeup::link_group(wakeups_);
  if (!wakeups_.empty()) mutex_.defer_signal(*wakeups_.front());
  wakeups_.clear();
}

void HostDriver::report_pipelined_results() {
  for (const auto& [ticket, result] : deliveries_) {
    const std::unique_ptr<PipelinedCommit> commit(static_cast<PipelinedCommit*>(ticket));
    if (commit->index != reported_count_) {
      early_results_.try_emplace(commit->index, std::move(commit->callback), result);
      continue;
    }
    report_pipelined_result(commit->callback, result);
    while (const auto next = early_results_.extract(reported_count_.load()))
      report_pipelined_result(next.mapped().first, next.mapped().second);
  }
  deliveries_.clear();
}

void HostDriver::report_pipelined_result(const CommitCallback& callback, const Result<Lsn>& result) {
  ++engine_call_count_;
  callback(result);
  ++engine_call_count_;
  ++reported_count_;
  if (!result) return;
  last_selected_lsn_.store(*result, std::memory_order_release);
  applied_lsn_.store(*result, std::memory_order_release);
}

size_t HostDriver::apply_deliveries() {
  for (const auto& [ticket, result] : deliveries_) {
    if (result) commits_.push_back({{log_id_, *result}, static_cast<PendingCommit*>(ticket)->records});
  }
  const size_t commit_count = commits_.size();
  const Result<void> applied = apply_commits();
  const TimePoint now = Clock::now();
  for (auto& [ticket, result] : deliveries_) {
    if (result && *result > applied_lsn_.load()) result = make_unknown_outcome(applied.error());
    PendingCommit& commit = *static_cast<PendingCommit*>(ticket);
    commit.call.handle_delivery(std::move(result), now);
    if (!commit.callback) wakeups_.push_back(&commit.wakeup);
  }
  // The commits that remain are the host thread's.
  std::erase_if(deliveries_, [](const HostCore::Delivery& delivery) {
    return !static_cast<PendingCommit*>(delivery.ticket)->callback;
  });
  return commit_count;
}

Result<Lsn> HostDriver::open_writer(Step step, Timeout timeout) {
  RWAL_RETURN_IF_ERROR(step == Step::kTakeOver ? writer_->take_over(timeout)
                                               : writer_->force_takeover(timeout));
  writer_id_ = writer_->get_writer().get_writer_id();
  return writer_->get_writer().get_start_lsn();
}

Result<void> HostDriver::apply_commits() {
  Result<size_t> count;
  if (has_apply_failed_) count = make_error({ErrorCode::kClosed, "an earlier apply_commit has failed"});
  for (std::span<const EngineCommit> remaining = commits_; count && !remaining.empty();) {
    const auto group = remaining.first(std::min(remaining.size(), HostCore::kMaxGroupSize));
    ++engine_call_count_;
    count = engine_guard_.call_method("apply_commit", [&] { return engine_.apply_commits(group); });
    ++engine_call_count_;
    if (count && (*count == 0 || *count > group.size())) {
      count = make_error(ErrorCode::kInvalidArgument, "apply_commits returned count={} for commit_count={}",
                         *count, group.size());
    }
    if (!count) break;
    last_selected_lsn_.store(group[*count - 1].position.lsn, std::memory_order_release);
    applied_lsn_.store(group[*count - 1].position.lsn, std::memory_order_release);
    remaining = remaining.subspan(*count);
  }
  commits_.clear();
  if (!count && !has_apply_failed_.exchange(true)) end_host(count.error());
  return discard_value(count);
}

void HostDriver::publish_state() {
  const bool has_changed = is_active_ != core_.is_active();
  if (has_changed) is_active_ = core_.is_active();
  if (core_.has_diverged()) has_apply_failed_ = true;
  // `stop` destroys `writer_` after the host has ended.
  if (has_changed || !core_.is_ended()) writer_->report_state(core_.get_applied_lsn(), core_.is_active());
  // During a step, its thread may be ahead of the core.
  if (!core_.has_step()) applied_lsn_.store(core_.get_applied_lsn(), std::memory_order_release);
  const bool is_step_due = core_.find_step(TimePoint::max(), /*may_call_engine=*/true) != Step::kNone;
  const bool is_host_step = is_step_due && has_host_step();
  if (is_host_step || core_.has_read_delivery() || core_.is_ended() || (core_.is_open() && !was_open_))
    host_work_added_.notify_one();
  if (auto* commit = static_cast<PendingCommit*>(core_.get_next_ticket()); is_step_due && commit != nullptr) {
    if (!is_host_step && !std::exchange(has_leader_, true)) {
      commit->is_leader = true;
      mutex_.defer_signal(commit->wakeup);
    }
  } else if (is_step_due || !core_.is_open() || !std::exchange(was_open_, true)) {
    changed_.notify_all();
  }
  was_open_ &= core_.is_open();
}

std::string HostDriver::describe_refusal() const {
  std::optional<ActiveInstance> active = find_active_instance();
  if (active && active->takeover_id == writer_id_) active.reset();
  return fmt::format("instance={:?} of engine={:?} is not active; {}", options_.instance, options_.name,
                     active ? fmt::format("the active one is instance={:?} at address={:?}", active->instance,
                                          active->address)
                            : "no active instance is known");
}

Result<void> HostDriver::check_running() const {
  if (core_.is_ended()) return make_error(core_.get_reason());
  return {};
}

void HostDriver::renew_lease(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "rwal-lease");
  LeasePolicy policy(HostCore::kResolutionTimeoutCount * options_.timeout);
  LeasePolicy callback_policy = policy;
  std::condition_variable_any stopped;
  Lock lock(mutex_);
  for (uint64_t call_count = 0; !stop_token.stop_requested();) {
    const uint64_t previous_count = std::exchange(call_count, loop_call_count_);
    const bool has_loop_run =
        has_loop_progress_.exchange(false) || (call_count == previous_count && call_count % 2 == 1);
    const TimePoint now = Clock::now();
    const bool has_progress = policy.should_renew(now, {has_loop_run, engine_call_count_, save_count_});
    if (callback_policy.should_renew(now, {has_progress, host_callback_count_, save_count_}) &&
        core_.needs_lease()) {
      if (const auto renewed = writer_->renew_lease(); !renewed) {
        core_.end_host(renewed.error());
        publish_state();
      }
    }
    stopped.wait_for(lock, stop_token, options_.lease_timeout / kTimeoutCheckCount, [] { return false; });
  }
}

}  // namespace rwal
