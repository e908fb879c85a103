#include "simulation/consumer_client.h"

namespace rwal::simulation {

Duration ConsumerClient::run_step() {
  World& world = get_world();
  check_tail();
  if (!reader_ || reader_->has_result()) {
    open_reader(checkpoint_lsn_ + 1);
  } else if (world.random.draw_bool(world.scenario.reread_probability)) {
    open_reader(Lsn{world.random.draw_integer(1, next_lsn_.value)});
  }
  if (world.get_time() >= hold_end_) checkpoint_lsn_ = std::max(checkpoint_lsn_, select_checkpoint_lsn());
  if (confirmed_checkpoint_lsn_ < checkpoint_lsn_) {
    send_request(create_checkpoint("audit", checkpoint_lsn_),
                 [this, lsn = std::optional(checkpoint_lsn_)](const Result<ResponseBody>& response) {
                   if (response) confirmed_checkpoint_lsn_ = std::max(confirmed_checkpoint_lsn_, lsn);
                 });
  }
  // As the only consumer, the second one could release what this one needs.
  if (confirmed_checkpoint_lsn_) change_second_consumer();
  return world.random.draw_duration(20ms, 600ms);
}

AdvanceCheckpoint ConsumerClient::create_checkpoint(std::string consumer, Lsn lsn) const {
  return {.checkpoint = {std::move(consumer), lsn}, .position_log_id = get_log().entry.log_id};
}

Lsn ConsumerClient::select_checkpoint_lsn() {
  World& world = get_world();
  const CheckpointMode mode = world.scenario.checkpoint_mode;
  if (mode == CheckpointMode::kPeriodic) return get_read_lsn();
  if (mode == CheckpointMode::kSmallSteps)
    return std::min(get_read_lsn(), checkpoint_lsn_ + world.random.draw_magnitude(1, 200));
  if (!get_core().get_watcher().get_topology().is_checkpoint_requested) return checkpoint_lsn_;
  world.count_event("checkpoint.requested");
  return get_read_lsn();
}

void ConsumerClient::change_second_consumer() {
  Random& random = get_world().random;
  if (random.draw_bool(0.1)) {
    send_request(create_checkpoint("backup", Lsn{random.draw_integer(0, get_read_lsn().value)}));
  } else if (random.draw_bool(0.25)) {
    send_request(ConsumerRemovalRecord{"backup"});
  }
}

void ConsumerClient::check_tail() {
  World& world = get_world();
  // The primary trusts a heartbeat for 3 timeouts, and a spare for 2. The rest is for the reader's
  // connection.
  const Duration max_age = 5 * world.scenario.node_options.failure_timeout + 1s;
  observed_lsns_.emplace_back(world.get_time(), get_log().history.get_observed_lsn());
  for (; observed_lsns_.front().first + max_age < world.get_time(); observed_lsns_.pop_front())
    min_tail_lsn_ = observed_lsns_.front().second;
  if (!reader_ || !reader_->is_at_tail() || get_resume_time() + max_age > world.get_time()) return;
  // A read returns commits, and not the tail, while a slow link delivers its backlog. Those of this group of
  // events have not reached `read_commits` yet.
  if (world.get_time() - read_time_ < 1s || reader_->has_result()) return;
  require(get_read_lsn() >= min_tail_lsn_, "stale_tail: a reader is at the tail at lsn={}, {}s after lsn={}",
          get_read_lsn(), to_seconds(max_age), min_tail_lsn_);
}

void ConsumerClient::open_reader(Lsn from_lsn) {
  next_lsn_ = from_lsn;
  reader_.emplace(get_core(), ReaderOptions{.from_lsn = from_lsn});
  reader_->set_observer([this] { read_commits(); });
}

void ConsumerClient::read_commits() {
  World& world = get_world();
  const Result<std::vector<Batch>> batches = reader_->take_batches();
  if (!batches) {
    require(batches.error().code == ErrorCode::kTrimmed && next_lsn_ <= checkpoint_lsn_ &&
                get_log().checker.is_discarded(next_lsn_),
            "retention: reading lsn={} failed at checkpoint_lsn={}: {}", next_lsn_, checkpoint_lsn_,
            batches.error().message);
    return world.count_event("read.trimmed");
  }
  for (const Batch& batch : *batches) {
    Lsn lsn = batch.get_header().first_lsn;
    require(lsn <= next_lsn_ && next_lsn_ <= batch.get_end().lsn,
            "one_order: a reader received first_lsn={} at next_lsn={}", lsn, next_lsn_);
    for (const CommitKey key : list_commit_keys(batch))
      get_log().history.record_read(std::exchange(lsn, lsn + 1), key);
    next_lsn_ = lsn;
    read_time_ = world.get_time();
  }
}

}  // namespace rwal::simulation
