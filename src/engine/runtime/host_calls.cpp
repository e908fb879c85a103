// The calls that wait for the log: commits, and confirmations of reads.

#include <pthread.h>

#include <numeric>

#include "client/runtime/admin_client.h"
#include "client/runtime/client_thread.h"
#include "client/runtime/engine_requests.h"
#include "engine/runtime/host_driver.h"

namespace rwal {
namespace {

thread_local bool is_host_thread = false;

}  // namespace

void HostDriver::assert_not_on_host_thread() {
  RWAL_ASSERT(!is_host_thread, "a callback of the engine host made a blocking call");
}

HostDriver::PendingCommit::PendingCommit(std::span<const Record> source, Timeout timeout,
                                         CommitCallback result_callback)
    : call(Clock::now(), timeout), records(source), callback(std::move(result_callback)) {
  if (!callback) return;
  copied_bytes.reserve(std::transform_reduce(source.begin(), source.end(), size_t{0}, std::plus(),
                                             [](Record record) { return record.size(); }));
  copied_records.reserve(source.size());
  for (const Record record : source) {
    copied_records.emplace_back(copied_bytes.data() + copied_bytes.size(), record.size());
    copied_bytes.append(record);
  }
  records = copied_records;
}

Result<Lsn> HostDriver::commit_records(std::span<const Record> records) {
  if (pipelined_engine_ != nullptr)
    return make_error(
        {ErrorCode::kInvalidArgument, "a PipelinedEngine must use submit_commit, not commit_records"});
  RWAL_RETURN_IF_ERROR(fork_detector_.check_process());
  const LoopCall loop_call(*this, /*is_loop_method=*/false);
  assert_not_on_host_thread();
  PendingCommit commit(records, options_.timeout, nullptr);
  while (!commit.call.is_finished()) {
    Lock lock(mutex_);
    const CommitCall::Action action = advance_commit(lock, commit);
    if (action == CommitCall::Action::kWait) {
      if (!run_step(lock, /*may_call_engine=*/true)) changed_.wait_for(lock, kStepInterval);
    } else if (action != CommitCall::Action::kFinish) {
      wait_for_resumption(commit);
    }
  }
  if (commit.call.get_result()) loop_call.report_progress();
  return commit.call.get_result();
}

void HostDriver::submit_commit(std::span<const Record> records, CommitCallback callback) {
  if (!callback) callback = [](const Result<Lsn>&) {};
  if (const auto checked = fork_detector_.check_process(); !checked)
    return callback(make_error(checked.error()));
  // The call blocks while the client buffer is full.
  const LoopCall loop_call(*this, /*is_loop_method=*/false);
  if (pipelined_engine_ != nullptr ? submit_pipelined_commit(records, std::move(callback))
                                   : submit_independent_commit(records, std::move(callback)))
    loop_call.report_progress();
}

bool HostDriver::submit_independent_commit(std::span<const Record> records, CommitCallback callback) {
  // `resume_callback_commits` deletes it.
  auto* const commit = new PendingCommit(records, options_.timeout, std::move(callback));
  Lock lock(mutex_);
  ++callback_count_;
  if (const Result<void> added = add_to_backlog(lock, *commit); !added) {
    // On this stack, a callback that submits its commit again would recurse without end.
    commit->call.finish_call(make_error(added.error()));
    resume_commit(*commit);
    return false;
  }
  const CommitCall::Action action = advance_commit(lock, *commit);
  if (action == CommitCall::Action::kWait) resume_commit(*commit);
  if (action != CommitCall::Action::kFinish) return true;
  --callback_count_;
  lock.unlock();
  std::unique_ptr<PendingCommit>(commit)->report_result();
  return false;
}

Result<void> HostDriver::add_to_backlog(Lock& lock, PendingCommit& commit) {
  while (!core_.is_ended()) {
    Result<void> added = backlog_.add_commit(commit.get_copied_size());
    commit.is_in_backlog = added.has_value();
    // The commit needs the other half of its timeout for the log.
    const TimePoint deadline = commit.call.get_deadline() - options_.timeout / 2;
    if (added || Clock::now() >= deadline || is_on_network_thread() || is_host_thread) return added;
    backlog_reduced_.wait_until(lock, deadline);
  }
  return {};
}

void HostDriver::remove_from_backlog(PendingCommit& commit) {
  if (!std::exchange(commit.is_in_backlog, false)) return;
  backlog_.remove_commit(commit.get_copied_size());
  backlog_reduced_.notify_one();
}

Result<void> HostDriver::confirm_read() {
  assert_not_on_host_thread();
  const LoopCall loop_call(*this, /*is_loop_method=*/false);
  auto status = wait_for_completion<Result<void>>([this](const auto& complete) { confirm_read(complete); });
  if (status) loop_call.report_progress();
  return status;
}

void HostDriver::confirm_read(ReadCallback callback) {
  if (!callback) callback = [](const Result<void>&) {};
  if (const auto checked = fork_detector_.check_process(); !checked) return callback(checked);
  // `deliver_reads` deletes it.
  auto* const ticket = new ReadCallback(std::move(callback));
  Lock lock(mutex_);
  const TimePoint now = Clock::now();
  if (const auto admitted = core_.admit_read(ticket, now); !admitted) {
    publish_state();
    lock.unlock();
    return (*std::unique_ptr<ReadCallback>(ticket))(admitted);
  }
  ++callback_count_;
  send_barrier(now);
}

CommitCall::Action HostDriver::advance_commit(Lock& lock, PendingCommit& commit) {
  const TimePoint now = Clock::now();
  const CommitCall::Action action = commit.call.advance(core_, commit.records, now);
  if (action == CommitCall::Action::kSubmit) {
    lock.unlock();
    writer_->get_writer().submit_commit(
        commit.records, commit.call.get_deadline() - now,
        [this, &commit](const Outcome& outcome) { handle_outcome(&commit, outcome); });
  } else if (action == CommitCall::Action::kResolve) {
    lock.unlock();
    AdminClient(client_).post_to_primary(
        ResolveCommit{commit.call.get_commit_id()}, options_.timeout,
        [this, &commit](Result<ResponseBody> response) {
          const Lock response_lock(mutex_);
          commit.call.handle_resolution(extract_response<Outcome>(std::move(response)), core_, Clock::now());
          resume_commit(commit);
        });
  } else if (action == CommitCall::Action::kFinish) {
    remove_from_backlog(commit);
    publish_state();
  }
  return action;
}

void HostDriver::resume_commit(PendingCommit& commit) {
  if (!commit.callback) return mutex_.defer_signal(commit.wakeup);
  resumed_commits_.push_back(&commit);
  host_work_added_.notify_one();
}

void HostDriver::wait_for_resumption(PendingCommit& commit) {
  for (commit.wakeup.wait_for_signal(); commit.is_leader.exchange(false); commit.wakeup.wait_for_signal()) {
    Lock lock(mutex_);
    has_leader_ = false;
    // A thread whose result has arrived meanwhile passes the role on.
    if (core_.get_next_ticket() != &commit || !run_step(lock, /*may_call_engine=*/true)) publish_state();
  }
  commit.wakeup.signal_children();
}

bool HostDriver::submit_pipelined_commit(std::span<const Record> records, CommitCallback callback) {
  auto commit = std::make_unique<PipelinedCommit>(PipelinedCommit{0, std::move(callback)});
  Lock lock(mutex_);
  const Result<void> admitted = core_.admit_commit(records);
  if (!admitted && reported_count_ == pipelined_commit_count_) {
    publish_state();
    lock.unlock();
    commit->callback(make_error(admitted.error()));
    return false;
  }
  commit->index = pipelined_commit_count_++;
  // `report_pipelined_results` deletes the ticket.
  void* const ticket = commit.release();
  if (!admitted) {
    core_.defer_refusal(ticket, admitted.error());
    publish_state();
    wait_for_deferred_refusals(lock);
    return false;
  }
  deferred_refusal_count_ = 0;
  lock.unlock();
  writer_->get_writer().submit_commit(
      records, options_.timeout, [this, ticket](const Outcome& outcome) { handle_outcome(ticket, outcome); });
  return true;
}

void HostDriver::wait_for_deferred_refusals(Lock& lock) {
  if (++deferred_refusal_count_ < kMaxDeferredRefusalCount || loop_thread_ != std::this_thread::get_id())
    return;
  while (reported_count_ != pipelined_commit_count_) changed_.wait_for(lock, kStepInterval);
}

void HostDriver::handle_outcome(void* ticket, const Outcome& outcome) {
  if (outcome.is_confirmed()) {
    if (confirmations_.empty()) {
      confirming_thread_ = std::this_thread::get_id();
      run_after_callbacks([this] {
        Lock lock = lock_and_report_confirmations();
        deliver_outcomes(lock);
      });
    }
    return confirmations_.push_back({ticket, outcome.lsn});
  }
  // An immediate refusal is reported on the submitting thread.
  Lock lock =
      confirming_thread_ == std::this_thread::get_id() ? lock_and_report_confirmations() : Lock(mutex_);
  if (pipelined_engine_ == nullptr) static_cast<PendingCommit*>(ticket)->call.handle_outcome(outcome);
  core_.handle_outcome(ticket, outcome, Clock::now());
  deliver_outcomes(lock);
}

HostDriver::Lock HostDriver::lock_and_report_confirmations() {
  Outcome outcome{.kind = OutcomeKind::kConfirmed};
  if (pipelined_engine_ == nullptr) {
    // Each of these writes misses the cache, so they precede the lock.
    for (const auto& [ticket, lsn] : confirmations_) {
      outcome.lsn = lsn;
      static_cast<PendingCommit*>(ticket)->call.handle_outcome(outcome);
    }
  }
  const TimePoint now = Clock::now();
  Lock lock(mutex_);
  for (const auto& [ticket, lsn] : confirmations_) {
    outcome.lsn = lsn;
    core_.handle_outcome(ticket, outcome, now);
  }
  confirmations_.clear();
  return lock;
}

void HostDriver::deliver_outcomes(Lock& lock) {
  if (pipelined_engine_ != nullptr &&
      core_.find_step({}, /*may_call_engine=*/false) == HostCore::Step::kDeliver) {
    core_.start_step({}, /*may_call_engine=*/false);
    deliver_results(lock);
  }
  publish_state();
}

void HostDriver::send_barrier(TimePoint now) {
  const std::optional<ReadQueue::Barrier> barrier = core_.start_barrier(now);
  if (!barrier) return;
  ++callback_count_;
  request_engine_holder(client_, options_.name, options_.timeout, [=, this](const Result<EngineInfo>& info) {
    const Lock lock(mutex_);
    const TimePoint response_time = Clock::now();
    --callback_count_;
    core_.handle_barrier(*barrier, info, writer_id_, response_time);
    send_barrier(response_time);
    publish_state();
  });
}

void HostDriver::run_host_thread() {
  pthread_setname_np(pthread_self(), "rwal-engine");
  is_host_thread = true;
  const CallbackScope scope;
  const Timeout idle_interval = std::max(kStepInterval, options_.timeout / kTimeoutCheckCount);
  for (Lock lock(mutex_); !core_.is_ended() || !core_.is_idle() || callback_count_ > 0;) {
    bool has_progress = has_host_step() && run_step(lock, /*may_call_engine=*/pipelined_engine_ == nullptr);
    has_progress |= resume_callback_commits(lock);
    has_progress |= deliver_reads(lock);
    if (!has_progress) host_work_added_.wait_for(lock, callback_count_ > 0 ? kStepInterval : idle_interval);
  }
}

bool HostDriver::has_host_step() const {
  if (pipelined_engine_ != nullptr) return true;
  if (const void* ticket = core_.get_next_ticket())
    return static_cast<const PendingCommit*>(ticket)->callback != nullptr;
  return !waiting_commits_.empty() || core_.has_reads();
}

bool HostDriver::resume_callback_commits(Lock& lock) {
  // A commit waits only for a reset, the end of the host or a time.
  const std::pair state(core_.get_open_count(), core_.is_ended());
  std::vector<PendingCommit*> commits;
  if (!waiting_commits_.empty() && (state != checked_state_ || Clock::now() >= check_time_)) {
    commits.swap(waiting_commits_);
    checked_state_ = state;
    check_time_ = Clock::now() + kStepInterval;
  }
  commits.insert(commits.end(), resumed_commits_.begin(), resumed_commits_.end());
  resumed_commits_.clear();
  if (commits.empty()) return false;
  for (PendingCommit* commit : commits) {
    if (commit->call.is_finished()) remove_from_backlog(*commit);
  }

  lock.unlock();
  size_t finished_count = 0;
  for (PendingCommit* commit : commits) {
    if (!commit->call.is_finished()) {
      Lock commit_lock(mutex_);
      const CommitCall::Action action = advance_commit(commit_lock, *commit);
      if (action == CommitCall::Action::kWait) waiting_commits_.push_back(commit);
      if (action != CommitCall::Action::kFinish) continue;
    }
    ++host_callback_count_;
    std::unique_ptr<PendingCommit>(commit)->report_result();
    ++host_callback_count_;
    ++finished_count;
  }
  lock.lock();
  callback_count_ -= finished_count;
  return true;
}

bool HostDriver::deliver_reads(Lock& lock) {
  if (!core_.has_reads()) return false;
  std::vector<ReadQueue::Delivery> deliveries;
  core_.take_read_deliveries(Clock::now(), deliveries);
  if (deliveries.empty()) return false;
  lock.unlock();
  for (const auto& [ticket, result] : deliveries) {
    ++host_callback_count_;
    (*std::unique_ptr<ReadCallback>(static_cast<ReadCallback*>(ticket)))(result);
    ++host_callback_count_;
  }
  lock.lock();
  callback_count_ -= deliveries.size();
  return true;
}

}  // namespace rwal
