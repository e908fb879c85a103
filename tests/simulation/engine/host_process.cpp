#include "simulation/engine/host_process.h"

#include "simulation/lease_client.h"

namespace rwal::simulation {

using Step = HostCore::Step;

HostProcess::HostProcess(World& world, Options options, Lsn applied_lsn)
    : ClientProcess(world, fmt::format("{}.{}", options.consumer, world.network.get_host_count())),
      options_(std::move(options)),
      host_core_(options_.core, applied_lsn),
      lease_policy_(options_.core.timeout),
      lease_(get_core(), options_.engine, kLeaseTimeout) {}

void HostProcess::run_host() {
  observe_lease();
  start_step();
}

void HostProcess::observe_lease() {
  if (get_time() < observation_time_) return;
  observation_time_ = get_time() + kLeaseTimeout / 16;
  const LeasePolicy::Observation observation{.has_loop_run = true, .engine_call_count = engine_call_count_};
  if (!lease_policy_.should_renew(get_time(), observation) || !host_core_.needs_lease()) return;
  is_renewal_requested_ = true;
  if (lease_.get_error()) host_core_.end_host(*lease_.get_error());
}

void HostProcess::start_step() {
  if (host_core_.has_step()) return;
  // A pipelined engine's loop competes with a thread of the host, and runs no step while it may commit.
  is_loop_step_ = !options_.core.is_pipelined || (!host_core_.is_open() && get_world().random.draw_bool(0.7));
  const Step step = host_core_.start_step(get_time(), is_loop_step_);
  if (step != Step::kNone)
    get_world().trace("{} starts step={} at lsn={}", options_.consumer, static_cast<int>(step),
                      host_core_.get_applied_lsn());
  switch (step) {
    case Step::kNone:
      return;
    case Step::kFetchInfo:
      return fetch_info();
    case Step::kRead:
      return wait_for_commits(host_core_.get_read_end(), get_time() + options_.core.timeout);
    case Step::kDeliver:
      return deliver_results();
    case Step::kDiscard:
      discard_unconfirmed();
      return finish_step({});
    case Step::kWatchLease:
      return watch_lease();
    case Step::kTakeOver:
    case Step::kForceTakeover:
    case Step::kResetWriter:
      return open_writer(step);
  }
}

void HostProcess::finish_step(const Result<void>& result) {
  host_core_.finish_step(result, get_time());
  post_event([this] { start_step(); });
}

void HostProcess::fetch_info() {
  send_request(GetEngineInfo{options_.engine}, [this](const Result<ResponseBody>& response) {
    host_core_.handle_info(
        response ? Result<EngineInfo>(std::get<EngineInfo>(*response)) : make_error(response.error()),
        get_time());
    post_event([this] { start_step(); });
  });
}

void HostProcess::wait_for_commits(std::optional<Lsn> end_lsn, TimePoint deadline) {
  const Lsn lsn = host_core_.get_applied_lsn() + 1;
  if (!reader_) {
    reader_.emplace(get_core(),
                    ReaderOptions{.from_lsn = lsn, .log_id = get_world().scenario.node_options.log_id});
    next_read_lsn_ = lsn;
  }
  if (lsn >= next_read_lsn_) {
    if (Result<std::vector<Batch>> batches = reader_->take_batches()) {
      batches_ = std::move(*batches);
      commits_ = decoder_.decode_batches(batches_, next_read_lsn_);
      next_read_lsn_ = next_read_lsn_ + commits_.size();
    } else {
      reader_.reset();
      if (next_read_lsn_ == lsn) return finish_step(make_error(batches.error()));
    }
  }
  if (lsn < next_read_lsn_ || !end_lsn) return select_commits(end_lsn);
  if (get_time() >= deadline)
    return finish_step(make_error(ErrorCode::kUnavailable, "no node served lsn={}", lsn));
  post_event_after(1ms, [=, this] { wait_for_commits(end_lsn, deadline); });
}

void HostProcess::select_commits(std::optional<Lsn> end_lsn) {
  const Lsn first_lsn = host_core_.get_applied_lsn() + 1;
  for (const Commit& commit : commits_.last(subtract_saturating(next_read_lsn_.value, first_lsn.value))) {
    if (end_lsn && commit.lsn > *end_lsn) break;
    const std::optional<bool> is_selected = host_core_.select_commit(commit.lsn, commit.records);
    if (!is_selected) break;
    if (*is_selected) {
      if (host_core_.is_open()) get_world().count_event("engine.applied_while_active");
      return call_engine([this, commit, end_lsn] {
        apply_commit(commit.lsn, commit.records);
        host_core_.advance_to(commit.lsn);
        select_commits(end_lsn);
      });
    }
    host_core_.advance_to(commit.lsn);
  }
  check_position(host_core_.get_applied_lsn());
  finish_step({});
}

void HostProcess::deliver_results() {
  std::vector<HostCore::Delivery> deliveries;
  host_core_.take_deliveries(deliveries);
  call_engine([this, deliveries] {
    for (const HostCore::Delivery& delivery : deliveries) {
      deliver_result(delivery);
      if (delivery.result) host_core_.advance_to(*delivery.result);
    }
    check_position(host_core_.get_applied_lsn());
    finish_step({});
  });
}

void HostProcess::watch_lease() {
  post_event_after(5ms, [this] {
    expired_holder_ = lease_.get_expired_holder();
    host_core_.handle_lease_state(expired_holder_ && options_.may_take_over, get_time());
    start_step();
  });
}

void HostProcess::open_writer(Step step) {
  if (step != Step::kResetWriter) {
    writer_.emplace(get_core(), channel_, budget_, options_.engine);
    writer_->set_expected_holder(step == Step::kTakeOver ? expired_holder_ : std::nullopt);
    writer_->set_commit_prefix(options_.core.commit_prefix);
    writer_index_ = get_world().history.add_writer(options_.engine);
  }
  writer_->open(
      get_time() + options_.core.timeout,
      [this, step, start_time = get_time()](const Result<Lsn>& end_lsn) {
        if (end_lsn) {
          get_world().history.record_open(writer_index_, *end_lsn);
          get_world().count_event(step == Step::kResetWriter ? "engine.reset" : "engine.takeover");
          if (step != Step::kResetWriter) handle_takeover(start_time);
          if (step != Step::kResetWriter)
            lease_.start_renewal(writer_->get_writer_id(),
                                 [this] { return std::exchange(is_renewal_requested_, false); });
        }
        host_core_.handle_writer_opened(end_lsn, get_time());
        post_event([this] { start_step(); });
      },
      host_core_.get_reservation_duration());
}

void HostProcess::call_engine(Action call) {
  ++engine_call_count_;
  if (is_deadlocked_) return;
  Random& random = get_world().random;
  post_event_after(random.draw_duration(1us, random.draw_bool(0.01) ? 50ms : 1ms),
                   [this, call = std::move(call)] {
                     ++engine_call_count_;
                     call();
                   });
}

}  // namespace rwal::simulation
