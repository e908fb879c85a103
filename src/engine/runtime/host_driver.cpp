#include "engine/runtime/host_driver.h"

#include <pthread.h>

#include "client/runtime/engine_requests.h"
#include "engine/core/lease_policy.h"
#include "engine/runtime/engine_call.h"

namespace rwal {
namespace {

using Clock = TimePoint::clock;
using Step = HostCore::Step;

/// The longest wait for the end of the lease, or for a step that is to be repeated.
constexpr Timeout kStepInterval = std::chrono::milliseconds(5);
constexpr int kObservationsPerLeaseTimeout = 16;

auto call_unlocked(std::unique_lock<std::mutex>& lock, const auto& function) {
  lock.unlock();
  auto result = function();
  lock.lock();
  return result;
}

Result<void> discard_value(const auto& result) {
  return result ? Result<void>() : make_error(result.error());
}

tl::unexpected<Error> make_unknown_outcome(const Error& cause) {
  return make_error(ErrorCode::kOutcomeUnknown, "the commit may be in the log: {}: {}",
                    get_error_name(cause.code), cause.message);
}

}  // namespace

/// Lives on the stack of a thread in `commit_records`.
struct HostDriver::Waiter {
  void wake_thread(bool Waiter::*flag) {
    // The waiter may be destroyed as soon as the mutex is unlocked.
    const std::scoped_lock lock(mutex);
    this->*flag = true;
    woken.notify_one();
  }

  std::span<const Record> records;
  Outcome outcome;
  Result<Lsn> result;
  std::mutex mutex;
  std::condition_variable woken;
  bool is_leader = false;
  bool has_result = false;
};

/// Spans a call of the host, and counts it if the engine's loop makes it.
class HostDriver::LoopCall {
 public:
  explicit LoopCall(HostDriver& driver, bool is_loop_method = true) {
    if (is_loop_method) driver.loop_thread_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    if (driver.loop_thread_ == std::this_thread::get_id()) ++*(count_ = &driver.loop_call_count_);
  }
  LoopCall(const LoopCall&) = delete;
  LoopCall& operator=(const LoopCall&) = delete;
  ~LoopCall() {
    if (count_ != nullptr) ++*count_;
  }

 private:
  std::atomic<uint64_t>* count_ = nullptr;
};

HostDriver::HostDriver(Client client, Engine& engine, const EngineOptions& options, LeasedWriter writer,
                       const Position& start)
    : client_(std::move(client)),
      engine_(engine),
      pipelined_engine_(dynamic_cast<PipelinedEngine*>(&engine)),
      options_(options),
      log_id_(start.log_id),
      writer_(std::move(writer)),
      cursor_(client_, log_id_),
      applied_lsn_(start.lsn),
      core_({options.commit_prefix, pipelined_engine_ != nullptr, options.timeout}, start.lsn) {
  lease_thread_ = std::jthread(std::bind_front(&HostDriver::renew_lease, this));
  if (pipelined_engine_ != nullptr) pipeline_thread_ = std::jthread([this] { run_pipeline_steps(); });
}

Result<void> HostDriver::replay_log() {
  Lock lock(mutex_);
  while (const auto result = run_step(lock, /*may_call_engine=*/true)) RWAL_RETURN_IF_ERROR(*result);
  return check_running();
}

Result<bool> HostDriver::follow_log(Timeout timeout) {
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

Result<Lsn> HostDriver::commit_records(std::span<const Record> records) {
  if (pipelined_engine_ != nullptr)
    return make_error(
        {ErrorCode::kInvalidArgument, "a PipelinedEngine must use submit_commit, not commit_records"});
  const LoopCall call(*this, /*is_loop_method=*/false);
  for (const TimePoint deadline = Clock::now() + options_.timeout;;) {
    Lock lock(mutex_);
    const uint64_t open_count = core_.get_open_count();
    if (const auto admitted = core_.admit_commit(records); !admitted) {
      publish_state();
      if (admitted.error().code == ErrorCode::kInvalidArgument) return make_error(admitted.error());
      RWAL_RETURN_IF_ERROR(wait_for_reset(lock, open_count, deadline));
      continue;
    }
    Waiter waiter{records};
    submit_and_wait(lock, waiter, deadline - Clock::now());
    if (waiter.result) return waiter.result;
    const ErrorCode code = waiter.result.error().code;
    // The commit does not depend on the failed predecessor, which was never applied.
    if (code == ErrorCode::kPredecessorFailed && Clock::now() < deadline) continue;
    if (code != ErrorCode::kOutcomeUnknown) return waiter.result;
    // The reset applies the commit if the log has it.
    lock.lock();
    if (const auto reset = wait_for_reset(lock, open_count, TimePoint::max()); !reset)
      return make_unknown_outcome(reset.error());
    lock.unlock();
    return resolve_outcome(waiter.outcome);
  }
}

void HostDriver::submit_commit(std::span<const Record> records, CommitCallback callback) {
  Lock lock(mutex_);
  const Result<void> admitted =
      pipelined_engine_ != nullptr
          ? core_.admit_commit(records)
          : make_error({ErrorCode::kInvalidArgument, "submit_commit requires a PipelinedEngine"});
  if (!admitted) publish_state();
  lock.unlock();
  if (!admitted) return callback ? callback(make_error(admitted.error())) : void();
  // The call blocks while the client buffer is full.
  const LoopCall call(*this, /*is_loop_method=*/false);
  // `deliver_results` deletes the ticket.
  void* const ticket = new CommitCallback(std::move(callback));
  writer_->get_writer().submit_commit(records, options_.timeout, [this, ticket](const Outcome& outcome) {
    Lock outcome_lock(mutex_);
    core_.handle_outcome(ticket, outcome, {});
    if (core_.find_step({}, /*may_call_engine=*/false) == Step::kDeliver) {
      core_.start_step({}, /*may_call_engine=*/false);
      deliver_results(outcome_lock);
    }
    publish_state();
  });
}

void HostDriver::stop() {
  const LoopCall call(*this);
  end_host({ErrorCode::kClosed, "the engine host is stopped"});
  Lock lock(mutex_);
  changed_.wait(lock, [this] { return core_.is_idle(); });
  lock.unlock();
  pipeline_thread_ = {};
  lease_thread_ = {};
  writer_.reset();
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

std::optional<Result<void>> HostDriver::run_step(Lock& lock, bool may_call_engine) {
  Result<void> result;
  const auto execute_request = [&](auto handle_result, const auto& request) {
    const auto response = call_unlocked(lock, request);
    (core_.*handle_result)(response, Clock::now());
    result = discard_value(response);
  };
  switch (const Step step = core_.start_step(Clock::now(), may_call_engine)) {
    case Step::kNone:
      return std::nullopt;
    case Step::kFetchInfo:
      execute_request(&HostCore::handle_info,
                      [&] { return get_engine_info(client_, options_.name, options_.timeout); });
      break;
    case Step::kRead:
      result = read_commits(lock);
      core_.finish_step(result, Clock::now());
      break;
    case Step::kDeliver:
      deliver_results(lock);
      break;
    case Step::kDiscard:
      ++engine_call_count_;
      execute_request(&HostCore::finish_step, [this] {
        return call_engine("discard_unconfirmed", [this] {
          pipelined_engine_->discard_unconfirmed();
          return Result<void>();
        });
      });
      ++engine_call_count_;
      break;
    case Step::kWatchLease:
      execute_request(&HostCore::handle_lease_state,
                      [&] { return writer_->wait_for_lease_end(kStepInterval); });
      break;
    case Step::kTakeOver:
    case Step::kForceTakeover:
    case Step::kResetWriter:
      execute_request(&HostCore::handle_writer_opened, [&] { return open_writer(step); });
      break;
  }
  publish_state();
  return result;
}

Result<void> HostDriver::read_commits(Lock& lock) {
  const std::optional<Lsn> end_lsn = core_.get_read_end();
  const Lsn lsn = core_.get_applied_lsn() + 1;
  const bool uses_primary = core_.get_next_ticket() != nullptr;
  RWAL_ASSIGN_OR_RETURN(const auto commits, call_unlocked(lock, [&] {
                          return end_lsn ? cursor_.wait_for_commits(lsn, options_.timeout, uses_primary)
                                         : cursor_.poll_commits(lsn);
                        }));
  for (const Commit& commit : commits) {
    if (end_lsn && commit.lsn > *end_lsn) break;
    const std::optional<bool> is_selected = core_.select_commit(commit.lsn, commit.records);
    if (!is_selected) break;
    if (*is_selected)
      RWAL_RETURN_IF_ERROR(call_unlocked(lock, [&] { return apply_commit(commit.lsn, commit.records); }));
    core_.advance_to(commit.lsn);
  }
  return {};
}

void HostDriver::deliver_results(Lock& lock) {
  core_.take_deliveries(deliveries_);
  lock.unlock();
  for (auto& [ticket, result] : deliveries_) {
    if (pipelined_engine_ != nullptr) {
      const std::unique_ptr<CommitCallback> callback(static_cast<CommitCallback*>(ticket));
      ++engine_call_count_;
      if (*callback) (*callback)(result);
      ++engine_call_count_;
      if (result) applied_lsn_.store(*result, std::memory_order_release);
    } else if (result) {
      if (const auto applied = apply_commit(*result, static_cast<Waiter*>(ticket)->records); !applied)
        result = make_unknown_outcome(applied.error());
    }
  }
  if (pipelined_engine_ == nullptr) {
    for (auto& [ticket, result] : deliveries_) {
      static_cast<Waiter*>(ticket)->result = std::move(result);
      static_cast<Waiter*>(ticket)->wake_thread(&Waiter::has_result);
    }
  }
  deliveries_.clear();
  lock.lock();
  core_.advance_to(applied_lsn_);
  core_.finish_step({}, {});
}

Result<Lsn> HostDriver::open_writer(Step step) {
  if (step == Step::kResetWriter) return writer_->get_writer().reset(options_.timeout);
  RWAL_RETURN_IF_ERROR(step == Step::kTakeOver ? writer_->take_over(options_.timeout)
                                               : writer_->force_takeover(options_.timeout));
  return writer_->get_writer().get_start_lsn();
}

Result<void> HostDriver::apply_commit(Lsn lsn, std::span<const Record> records) {
  if (has_apply_failed_) return make_error({ErrorCode::kClosed, "an earlier apply_commit has failed"});
  ++engine_call_count_;
  Result<void> applied = call_engine("apply_commit", [&] {
    return engine_.apply_commit({log_id_, lsn}, records);
  });
  ++engine_call_count_;
  if (applied) {
    applied_lsn_.store(lsn, std::memory_order_release);
  } else {
    has_apply_failed_ = true;
    end_host(applied.error());
  }
  return applied;
}

void HostDriver::publish_state() {
  const bool has_changed = is_active_ != core_.is_active();
  if (has_changed) is_active_ = core_.is_active();
  // `stop` destroys `writer_` after the host has ended.
  if (has_changed || !core_.is_ended()) writer_->report_state(core_.get_applied_lsn(), core_.is_active());
  // During a step, its thread may be ahead of the core.
  if (!core_.has_step()) applied_lsn_.store(core_.get_applied_lsn(), std::memory_order_release);
  const bool is_step_due = core_.find_step(TimePoint::max(), /*may_call_engine=*/true) != Step::kNone;
  if (void* ticket = core_.get_next_ticket();
      is_step_due && ticket != nullptr && pipelined_engine_ == nullptr) {
    if (!std::exchange(has_leader_, true)) static_cast<Waiter*>(ticket)->wake_thread(&Waiter::is_leader);
  } else if (is_step_due || !core_.is_open() || !std::exchange(was_open_, true)) {
    changed_.notify_all();
  }
  was_open_ &= core_.is_open();
}

std::string HostDriver::describe_refusal() const {
  const std::optional<ActiveInstance> active = find_active_instance();
  return fmt::format("instance={:?} of engine={:?} is not active; {}", options_.instance, options_.name,
                     active ? fmt::format("the active one is instance={:?} at address={:?}", active->instance,
                                          active->address)
                            : "no active instance is known");
}

Result<void> HostDriver::check_running() const {
  if (core_.is_ended()) return make_error(core_.get_reason());
  return {};
}

void HostDriver::submit_and_wait(Lock& lock, Waiter& waiter, Timeout timeout) {
  lock.unlock();
  writer_->get_writer().submit_commit(waiter.records, timeout, [this, &waiter](const Outcome& outcome) {
    waiter.outcome = outcome;
    const Lock outcome_lock(mutex_);
    core_.handle_outcome(&waiter, outcome, Clock::now());
    publish_state();
  });
  for (Lock waiter_lock(waiter.mutex);;) {
    waiter.woken.wait(waiter_lock, [&] { return waiter.is_leader || waiter.has_result; });
    if (!std::exchange(waiter.is_leader, false)) return;
    waiter_lock.unlock();
    lock.lock();
    has_leader_ = false;
    // A thread whose result has arrived meanwhile passes the role on.
    if (core_.get_next_ticket() != &waiter || !run_step(lock, /*may_call_engine=*/true)) publish_state();
    lock.unlock();
    waiter_lock.lock();
  }
}

Result<void> HostDriver::wait_for_reset(Lock& lock, uint64_t open_count, TimePoint deadline) {
  while (core_.get_open_count() == open_count) {
    if (core_.is_ended() || Clock::now() >= deadline) return make_error(core_.get_reason());
    if (!run_step(lock, /*may_call_engine=*/true)) changed_.wait_for(lock, kStepInterval);
  }
  return {};
}

Result<Lsn> HostDriver::resolve_outcome(Outcome outcome) {
  // The state already has the commit exactly if the log has it, so the host can continue without an answer.
  const TimePoint deadline = Clock::now() + HostCore::kResolutionTimeoutCount * options_.timeout;
  while (!outcome.is_confirmed()) {
    const Result<Outcome> resolved = client_.resolve_commit(outcome.commit_id, options_.timeout);
    if (resolved) {
      outcome = *resolved;
      break;
    }
    if (!is_transient_error(resolved.error()) || !is_active_ || Clock::now() >= deadline)
      return make_unknown_outcome(resolved.error());
    std::this_thread::sleep_for(kStepInterval);
  }
  if (outcome.is_confirmed()) return outcome.lsn;
  return outcome.kind == OutcomeKind::kRefused ? make_error(outcome.reason)
                                               : make_unknown_outcome(outcome.reason);
}

void HostDriver::renew_lease(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "rwal-lease");
  LeasePolicy policy(options_.timeout);
  std::condition_variable_any stopped;
  Lock lock(mutex_);
  for (uint64_t call_count = 0; !stop_token.stop_requested();) {
    const uint64_t previous_count = std::exchange(call_count, loop_call_count_);
    const bool has_loop_run = call_count != previous_count || call_count % 2 == 1;
    if (policy.should_renew(Clock::now(), {has_loop_run, engine_call_count_, is_saving_}) &&
        core_.needs_lease()) {
      if (const auto renewed = writer_->renew_lease(); !renewed) {
        core_.end_host(renewed.error());
        publish_state();
      }
    }
    stopped.wait_for(lock, stop_token, options_.lease_timeout / kObservationsPerLeaseTimeout,
                     [] { return false; });
  }
}

void HostDriver::run_pipeline_steps() {
  pthread_setname_np(pthread_self(), "rwal-engine");
  for (Lock lock(mutex_); !core_.is_ended() || !core_.is_idle();) {
    if (!run_step(lock, /*may_call_engine=*/false)) changed_.wait_for(lock, options_.lease_timeout);
  }
}

}  // namespace rwal
