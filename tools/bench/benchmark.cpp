#include "bench/benchmark.h"

#include <algorithm>

#include "base/trace.h"
#include "bench/bench_clients.h"
#include "bench/log_counters.h"
#include "bench/parallel.h"
#include "bench/verification_priority.h"
#include "platform/heap/heap.h"
#include "platform/thread.h"

namespace rwal {
namespace {

constexpr Duration kCollectionInterval = std::chrono::milliseconds(2);

/// Includes the backlog of a failover at 250,000 commits/s.
constexpr size_t kPrefaultBytes = 192 * kMiB;

/// Collects the events of the generators and the readers on the calling thread, off their critical paths.
class BenchRun {
 public:
  BenchRun(const BenchOptions& options, BenchClients& clients)
      : options_(options),
        clients_(clients),
        statistics_(options.timeline_interval, options.timeout, options.warmup),
        light_statistics_(options.timeline_interval, options.timeout, options.warmup),
        log_latencies_(clients.logs.size()),
        verifiers_(clients.logs.size(), Verifier({}, 0)),
        max_confirmed_lsns_(clients.logs.size()) {}

  BenchSummary execute_run(const LoadCallbacks& callbacks) {
    for (const auto& reader : clients_.readers) {
      for (FollowedLog& log : reader->get_logs())
        verifiers_[log.get_log_index()] = Verifier(log.start_observing(), clients_.writer_count);
    }
    const std::vector<Epoch> initial_epochs = list_epochs(clients_.logs);
    wait_for_start_time();
    callbacks.on_load_start();
    clock_ = {};
    for (const auto& reader : clients_.readers) reader->start_run(clock_);
    for (const auto& generator : clients_.generators) generator->start_load(clock_);
    collect_until_finished();

    const Duration duration = clock_.get_load_duration(options_.profile);
    callbacks.on_load_end();

    BenchSummary summary{.load = statistics_.create_summary(duration),
                         .start_time = std::chrono::system_clock::now() - clock_.get_time()};
    if (options_.light_writer_share > 0) summary.light_writer = light_statistics_.create_summary(duration);
    Histogram submit_delays;
    for (const auto& generator : clients_.generators)
      submit_delays.merge_histogram(generator->get_submit_delays());
    summary.submit_delay = submit_delays.get_percentiles();
    summary.resolution = resolve_unknown_commits();
    summary.worst_log = find_worst_log(log_latencies_);
    summary.epoch_change_count = count_epoch_changes(clients_.logs, initial_epochs);
    for (const auto& reader : clients_.readers) wait_for_reader(*reader);
    summary.verification = finish_verification();
    return summary;
  }

 private:
  void wait_for_start_time() const {
    if (options_.start_unix_seconds == 0) return;
    const double delay_seconds =
        options_.start_unix_seconds - to_seconds(std::chrono::system_clock::now().time_since_epoch());
    if (delay_seconds < 0)
      fmt::print(stderr, "rwal: --start-unix-seconds passed {:.3f} s ago\n", -delay_seconds);
    std::ignore = RunClock().wait_until(Duration(std::lround(delay_seconds * 1e9)));
  }

  void collect_until_finished() {
    set_urgency(Urgency::kBackground);
    VerificationPriority priority;
    for (bool is_finished = false; !is_finished;) {
      if (clients_.logs.size() > 1) priority.record_progress();
      std::this_thread::sleep_for(kCollectionInterval);
      is_finished = std::ranges::all_of(clients_.generators, &LoadGenerator::is_finished);
      collect_events();
      statistics_.print_progress(clock_.get_time());
    }
    priority.restore_priority();
    LoadStatistics::clear_progress();
  }

  void collect_events() {
    for (const auto& reader : clients_.readers) {
      for (const Observation& observation : reader->take_observations())
        verifiers_[observation.log_index].record_observation(observation);
    }
    for (const auto& generator : clients_.generators) {
      const bool is_light = generator->get_role() == GeneratorRole::kLight;
      for (const CommitResult& result : generator->take_results()) {
        statistics_.record_sample(result.sample);
        if (result.sample.arrival_time >= options_.warmup)
          log_latencies_[result.log_index].record_latency(result.sample.get_latency());
        if (is_light) light_statistics_.record_sample(result.sample);
        if (result.sample.kind == OutcomeKind::kConfirmed) {
          record_confirmation(result.log_index, {result.lsn, result.get_key(), result.sample.outcome_time});
          if (is_tracing() && result.sample.arrival_time >= options_.warmup) trace_commit(result);
        } else if (result.sample.kind == OutcomeKind::kUnknown) {
          unknown_results_.push_back(result);
        }
      }
    }
  }

  void trace_commit(const CommitResult& result) const {
    const TimePoint start = clock_.get_start();
    record_trace_event(TracePoint::kArrival, start + result.sample.arrival_time, result.lsn.value);
    record_trace_event(TracePoint::kCallback, start + result.sample.outcome_time, result.lsn.value);
  }

  void record_confirmation(uint32_t log_index, const Confirmation& confirmation) {
    verifiers_[log_index].record_confirmation(confirmation);
    max_confirmed_lsns_[log_index] = std::max(max_confirmed_lsns_[log_index], confirmation.lsn);
  }

  ResolutionSummary resolve_unknown_commits() {
    std::vector<Outcome> outcomes(unknown_results_.size());
    const auto resolved = run_in_parallel(outcomes.size(), [&](size_t index) -> Result<void> {
      const CommitResult& result = unknown_results_[index];
      RWAL_ASSIGN_OR_RETURN(outcomes[index], clients_.logs[result.log_index].resolve_commit(
                                                 result.commit_id, options_.get_request_timeout()));
      return {};
    });
    if (!resolved) fmt::print(stderr, "rwal: cannot resolve all commits: {}\n", resolved.error().message);

    ResolutionSummary summary;
    for (size_t index = 0; index < outcomes.size(); ++index) {
      const CommitResult& result = unknown_results_[index];
      switch (outcomes[index].kind) {
        case OutcomeKind::kConfirmed:
          ++summary.confirmed_count;
          record_confirmation(result.log_index, {outcomes[index].lsn, result.get_key()});
          break;
        case OutcomeKind::kRefused:
          ++summary.refused_count;
          break;
        case OutcomeKind::kUnknown:
          ++summary.unknown_count;
          verifiers_[result.log_index].record_unresolved_commit(result.get_key());
          break;
      }
    }
    return summary;
  }

  void wait_for_reader(TailReader& reader) {
    std::deque<FollowedLog>& logs = reader.get_logs();
    std::vector<Lsn> end_lsns(logs.size());
    std::ignore = run_in_parallel(logs.size(), [&](size_t index) {
      end_lsns[index] = logs[index]
                            .get_client()
                            .get_commit_lsn(options_.get_request_timeout())
                            .value_or(max_confirmed_lsns_[logs[index].get_log_index()]);
      return Result<void>();
    });
    if (const auto read = reader.wait_for_lsns(end_lsns, [this] { collect_events(); }); !read) {
      fmt::print(stderr, "rwal: unread commits count as missing: {}\n", read.error().message);
    }
  }

  VerificationSummary finish_verification() {
    VerificationSummary total;
    for (size_t index = 0; index < verifiers_.size(); ++index) {
      VerificationSummary summary = verifiers_[index].finish_verification();
      if (options_.log_count > 0 && !summary.first_violation.empty())
        summary.first_violation.insert(0, fmt::format("log={}: ", clients_.log_names[index]));
      total.merge_summary(summary);
    }
    return total;
  }

  const BenchOptions& options_;
  BenchClients& clients_;
  RunClock clock_;
  LoadStatistics statistics_;
  LoadStatistics light_statistics_;
  std::vector<CommitResult> unknown_results_;

  // By log index.
  std::vector<Histogram> log_latencies_;
  std::vector<Verifier> verifiers_;
  std::vector<Lsn> max_confirmed_lsns_;
};

}  // namespace

Result<BenchSummary> run_benchmark(const BenchOptions& options, Lsn first_lsn,
                                   const LoadCallbacks& callbacks) {
  prefault_heap(kPrefaultBytes);
  RWAL_ASSIGN_OR_RETURN(BenchClients clients, connect_to_one_log(options, first_lsn));
  return BenchRun(options, clients).execute_run(callbacks);
}

Result<BenchSummary> run_many_log_benchmark(const BenchOptions& options) {
  prefault_heap(kPrefaultBytes);
  RWAL_ASSIGN_OR_RETURN(BenchClients clients, connect_to_many_logs(options));
  std::vector<NodeStatus> initial_statuses;
  std::vector<NodeStatus> final_statuses;
  const auto start_load = [&] {
    initial_statuses = query_primaries(clients.logs);
    fmt::print(stderr, "rwal: starting the load; busiest_log={}\n", clients.log_names.front());
  };
  BenchSummary summary = BenchRun(options, clients).execute_run({start_load, [&] {
                                                                   final_statuses =
                                                                       query_primaries(clients.logs);
                                                                 }});
  summary.log_names = clients.log_names;
  summary.is_part = options.part_count > 1;
  summary.commits_per_flush = compute_commits_per_node_flush(initial_statuses, final_statuses);
  return summary;
}

Result<ReplaySummary> measure_replay(const BenchOptions& options) {
  const Duration timeout = options.get_request_timeout();
  RWAL_ASSIGN_OR_RETURN(Client client, connect_bench_client(options.client, timeout));
  RWAL_ASSIGN_OR_RETURN(const Lsn end_lsn, client.get_commit_lsn(timeout));
  const RunClock clock;
  RWAL_ASSIGN_OR_RETURN(Reader reader, client.open_reader());
  ReplaySummary summary;
  for (Lsn read_lsn; read_lsn < end_lsn;) {
    RWAL_ASSIGN_OR_RETURN(const auto commits, reader.read_commits(timeout));
    if (commits.empty()) break;
    for (const Commit& commit : commits) {
      for (const Record record : commit.records) summary.record_bytes += record.size();
    }
    summary.commit_count += commits.size();
    read_lsn = commits.back().lsn;
  }
  summary.duration = clock.get_time();
  return summary;
}

}  // namespace rwal
