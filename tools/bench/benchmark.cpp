#include "bench/benchmark.h"

#include <algorithm>

#include "base/trace.h"
#include "bench/load_generator.h"
#include "bench/parallel.h"
#include "bench/tail_reader.h"
#include "platform/heap/heap.h"
#include "platform/thread.h"

namespace rwal {
namespace {

constexpr Duration kCollectionInterval = std::chrono::milliseconds(2);

using Generators = std::vector<std::unique_ptr<LoadGenerator>>;

/// Collects the events of the generators and the reader on the calling thread, off their critical paths.
class BenchRun {
 public:
  BenchRun(const BenchOptions& options, Client& client, TailReader& reader, const Generators& generators,
           size_t writer_count)
      : options_(options),
        client_(client),
        reader_(reader),
        generators_(generators),
        statistics_(options.timeline_interval, options.timeout, options.warmup),
        light_statistics_(options.timeline_interval, options.timeout, options.warmup),
        verifier_(reader.start_observing(clock_), writer_count) {}

  BenchSummary execute_run(const std::function<void()>& on_load_end) {
    for (const auto& generator : generators_) generator->start_load(clock_);
    set_urgency(Urgency::kBackground);
    for (bool is_finished = false; !is_finished;) {
      std::this_thread::sleep_for(kCollectionInterval);
      is_finished = std::ranges::all_of(generators_, &LoadGenerator::is_finished);
      collect_events();
      statistics_.print_progress(clock_.get_time());
    }
    LoadStatistics::clear_progress();

    const Duration duration = clock_.get_load_duration(options_.profile);
    on_load_end();

    BenchSummary summary{.load = statistics_.create_summary(duration),
                         .start_time = std::chrono::system_clock::now() - clock_.get_time()};
    if (options_.light_writer_share > 0) summary.light_writer = light_statistics_.create_summary(duration);
    Histogram submit_delays;
    for (const auto& generator : generators_) submit_delays.merge_histogram(generator->get_submit_delays());
    summary.submit_delay = submit_delays.get_percentiles();
    summary.resolution = resolve_unknown_commits();
    wait_for_reader();
    summary.verification = verifier_.finish_verification();
    return summary;
  }

 private:
  void collect_events() {
    for (const Observation& observation : reader_.take_observations()) {
      verifier_.record_observation(observation);
    }
    for (const auto& generator : generators_) {
      const bool is_light = generator->get_role() == GeneratorRole::kLight;
      for (const CommitResult& result : generator->take_results()) {
        statistics_.record_sample(result.sample);
        if (is_light) light_statistics_.record_sample(result.sample);
        if (result.sample.kind == OutcomeKind::kConfirmed) {
          record_confirmation({result.lsn, result.get_key(), result.sample.outcome_time});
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

  void record_confirmation(const Confirmation& confirmation) {
    verifier_.record_confirmation(confirmation);
    max_confirmed_lsn_ = std::max(max_confirmed_lsn_, confirmation.lsn);
  }

  ResolutionSummary resolve_unknown_commits() {
    std::vector<Outcome> outcomes(unknown_results_.size());
    const auto resolved = run_in_parallel(outcomes.size(), [&](size_t index) -> Result<void> {
      RWAL_ASSIGN_OR_RETURN(outcomes[index], client_.resolve_commit(unknown_results_[index].commit_id,
                                                                    options_.get_request_timeout()));
      return {};
    });
    if (!resolved) fmt::print(stderr, "rwal: cannot resolve all commits: {}\n", resolved.error().message);

    ResolutionSummary summary;
    for (size_t index = 0; index < outcomes.size(); ++index) {
      switch (outcomes[index].kind) {
        case OutcomeKind::kConfirmed:
          ++summary.confirmed_count;
          record_confirmation({outcomes[index].lsn, unknown_results_[index].get_key()});
          break;
        case OutcomeKind::kRefused:
          ++summary.refused_count;
          break;
        case OutcomeKind::kUnknown:
          ++summary.unknown_count;
          verifier_.record_unresolved_commit(unknown_results_[index].get_key());
          break;
      }
    }
    return summary;
  }

  void wait_for_reader() {
    const Lsn end_lsn = client_.get_commit_lsn(options_.get_request_timeout()).value_or(max_confirmed_lsn_);
    if (const auto read = reader_.wait_for_lsn(end_lsn, [this] { collect_events(); }); !read) {
      fmt::print(stderr, "rwal: unread commits count as missing: {}\n", read.error().message);
    }
  }

  const BenchOptions& options_;
  Client& client_;
  TailReader& reader_;
  const Generators& generators_;
  RunClock clock_;
  LoadStatistics statistics_;
  LoadStatistics light_statistics_;
  Verifier verifier_;
  std::vector<CommitResult> unknown_results_;
  Lsn max_confirmed_lsn_;
};

}  // namespace

Result<BenchSummary> run_benchmark(const BenchOptions& options, Lsn first_lsn,
                                   const LoadCallbacks& callbacks) {
  const uint64_t core_count = get_core_count();
  prefault_heap(192 * kMiB);          // Includes the backlog of a failover at 250,000 commits/s.
  set_urgency(Urgency::kBackground);  // For the threads of the reader.
  ClientOptions reader_options = options.client;
  reader_options.poll_duration = {};
  reader_options.thread_count = select_reader_count(options, core_count);
  RWAL_ASSIGN_OR_RETURN(Client client, connect_bench_client(reader_options, options.get_request_timeout()));
  RWAL_RETURN_IF_ERROR(TailReader::check_permission(options, client));
  TailReader reader(options, client);
  RWAL_RETURN_IF_ERROR(reader.catch_up(first_lsn, reader_options.thread_count));

  set_urgency(Urgency::kDefault);
  Generators generators;
  size_t writer_count = 0;
  for (const GeneratorPlan& plan : plan_generators(options, core_count)) {
    RWAL_ASSIGN_OR_RETURN(generators.emplace_back(), LoadGenerator::connect(options, plan));
    writer_count += plan.writer_weights.size();
  }
  callbacks.on_load_start();
  return BenchRun(options, client, reader, generators, writer_count).execute_run(callbacks.on_load_end);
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
