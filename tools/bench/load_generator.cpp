#include "bench/load_generator.h"

#include "bench/interruption.h"
#include "bench/parallel.h"
#include "platform/thread.h"

namespace rwal {
namespace {

constexpr Duration kOutcomePollInterval = std::chrono::microseconds(25);
constexpr Duration kMaxBurstInterval = std::chrono::microseconds(200);

}  // namespace

LoadGenerator::LoadGenerator(const BenchOptions& options, GeneratorPlan plan, GeneratorTarget target)
    : plan_(std::move(plan)),
      timeout_(options.timeout),
      burst_interval_(options.client.coalescing_interval),
      is_round_robin_(options.is_round_robin && options.log_count == 0),
      target_(std::move(target)),
      random_(
          derive_seed(options.payload.seed, ((options.part_number - 1) << 32U) + plan_.first_writer_index)),
      connection_choice_(plan_.writer_weights),
      payload_(options.payload),
      connections_(plan_.writer_weights.size()) {}

LoadGenerator::~LoadGenerator() {
  if (thread_.joinable()) thread_.join();
  std::ignore = run_in_parallel(connections_.size(), [this](size_t index) {
    connections_[index] = {};
    return Result<void>();
  });
}

Result<void> LoadGenerator::open_writers() {
  return run_in_parallel(connections_.size(), [this](size_t index) { return open_connection(index); });
}

Result<void> LoadGenerator::open_connection(size_t index) {
  const uint32_t log_index = plan_.writer_log_indexes.empty() ? 0 : plan_.writer_log_indexes[index];
  // Blocking on a full buffer would close the loop.
  RWAL_ASSIGN_OR_RETURN(Writer writer,
                        target_.logs.at(log_index).open_writer({.refuses_when_buffer_full = true}, timeout_));
  connections_[index] = {this, static_cast<uint32_t>(plan_.first_writer_index + index), log_index,
                         std::move(writer)};
  return {};
}

void LoadGenerator::start_load(const RunClock& clock) {
  clock_ = clock;
  thread_ = start_thread(
      "bench-load",
      [this] {
        if (plan_.outstanding_count == 0) {
          run_open_loop();
        } else {
          run_closed_loop();
        }
        wait_for_outcomes(0);
        is_finished_ = true;
      },
      Urgency::kHigh);
}

void LoadGenerator::run_open_loop() {
  ArrivalSchedule schedule(plan_.profile, plan_.share, random_());
  // Like the event loop of a server, it takes what has arrived, and then sends it.
  Duration burst_time{};
  for (auto arrival_time = schedule.draw_arrival_time(); arrival_time;
       burst_time = send_commits(burst_time)) {
    const auto now = clock_.wait_until(std::max(*arrival_time, burst_time), /*may_spin=*/!target_.cluster);
    if (!now) return;
    for (burst_time = *now; arrival_time && *arrival_time <= burst_time && !is_interrupted();
         arrival_time = schedule.draw_arrival_time()) {
      submit_commit(*arrival_time, clock_.get_time());
      if (plan_.role == GeneratorRole::kChurn) replace_connection();
    }
  }
}

Duration LoadGenerator::send_commits(Duration burst_time) {
  Duration next_time = burst_time + burst_interval_;
  if (target_.cluster) {
    // A cluster's interval counts from the send. An earlier one would be left to its network thread. That
    // thread makes all sends to many nodes, and should find the recent arrivals whenever it does.
    const Duration interval = target_.cluster->get_send_interval();
    next_time = interval > kMaxBurstInterval ? burst_time + std::max(interval / 3, burst_interval_)
                                             : clock_.get_time() + interval - burst_interval_ / 2;
  }
  target_.logs.begin()->second.send_commits();
  return next_time;
}

void LoadGenerator::run_closed_loop() {
  auto now = clock_.wait_until({});
  while (now && *now < plan_.profile.duration) {
    submit_commit(*now, *now);
    wait_for_outcomes(plan_.outstanding_count - 1);
    now = clock_.wait_until(*now + Duration(1));
  }
}

void LoadGenerator::submit_commit(Duration arrival_time, Duration now) {
  Connection& connection = connections_[is_round_robin_ ? submitted_count_ % connections_.size()
                                                        : connection_choice_.draw_index(random_)];
  const CommitKey key{connection.writer_index, arrival_time};
  const Duration delay = now - arrival_time;
  submit_delays_.record_latency(delay);
  ++submitted_count_;
  if (delay >= timeout_) {
    return record_outcome(connection, arrival_time,
                          {.kind = OutcomeKind::kRefused, .reason = {ErrorCode::kOverloaded}});
  }
  // std::function allocates memory for more than 16 bytes of captures.
  connection.writer.submit_commit(payload_.generate_records(key), timeout_ - delay,
                                  [&connection, arrival_time](const Outcome& outcome) {
                                    connection.generator->record_outcome(connection, arrival_time, outcome);
                                  });
}

void LoadGenerator::record_outcome(const Connection& connection, Duration arrival_time,
                                   const Outcome& outcome) {
  results_.push_event({{arrival_time, clock_.get_time(), outcome.kind, outcome.reason.code},
                       connection.writer_index,
                       connection.log_index,
                       outcome.lsn,
                       outcome.commit_id});
  is_last_commit_confirmed_.store(outcome.is_confirmed(), std::memory_order_relaxed);
  ++outcome_count_;
}

void LoadGenerator::wait_for_outcomes(uint64_t max_outstanding_count) const {
  while (submitted_count_ - outcome_count_ > max_outstanding_count) {
    std::this_thread::sleep_for(kOutcomePollInterval);
  }
}

void LoadGenerator::replace_connection() {
  wait_for_outcomes(0);
  // Both writers have one index, so no commit of the old writer may still be able to enter the log.
  if (!is_last_commit_confirmed_) return;
  if (const auto opened = open_connection(0); !opened) {
    fmt::print(stderr, "rwal: cannot replace a connection: {}\n", opened.error().message);
  }
}

}  // namespace rwal
