#include <algorithm>

#include "bench/bench_clients.h"
#include "bench/interruption.h"
#include "bench/report.h"
#include "cli/cluster_options.h"
#include "cli/cluster_status.h"
#include "cli/command.h"
#include "net/transport.h"

namespace rwal {
namespace {

constexpr Duration kStatusTimeout = std::chrono::seconds(1);
constexpr uint64_t kReservedFileDescriptorCount = 128;

/// Uses the counters of the final primary. Returns nothing if they did not advance.
std::optional<double> compute_commits_per_flush(const ClusterStatus& initial, const NodeStatus& primary) {
  for (const auto& [identity, status] : initial.nodes) {
    if (identity.node == primary.node && status && primary.flush_count > status->flush_count &&
        primary.durable_lsn >= status->durable_lsn) {
      return static_cast<double>(primary.durable_lsn - status->durable_lsn) /
             static_cast<double>(primary.flush_count - status->flush_count);
    }
  }
  return std::nullopt;
}

class BenchCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --rate 40000 --duration 10s");
    RateProfile& profile = bench_.profile;
    PayloadOptions& payload = bench_.payload;
    connection_.declare_options(options);
    options.add_option("--rate", profile.rate, "Commits per second, with Poisson arrivals");
    options.add_option("--duration", profile.duration, "Length of the whole run").set_required();
    options.add_option("--connections", bench_.connection_count, "Connections to the primary");
    options.add_option("--writers", bench_.writer_count,
                       "Writers of each log; 0 gives each connection one, or with --logs each log two");
    options.add_option("--logs", bench_.log_count,
                       "Spread --rate over log-1 to log-N by Zipf, instead of using one log");
    options.add_option("--hot-log-rate", bench_.hot_log_rate,
                       "Extra commits per second for the coldest log, from 64 writers");
    options.add_option("--clients", bench_.client_count,
                       "Clients for --logs, which share no thread or connection");
    options.add_option("--parts", bench_.part_count,
                       "Processes that share the logs of --logs and their rate");
    options.add_option("--part", bench_.part_number, "Which of them this process is, from 1");
    options.add_option("--start-unix-seconds", bench_.start_unix_seconds,
                       "Start the load at this time, together with the other parts");
    options.add_option("--seed", payload.seed, "Seed of the arrivals and payloads");
    options.add_option("--checkpoint-interval", bench_.checkpoint_interval,
                       "0s holds the checkpoint for the whole run");
    options.add_option("--checkpoint-lag", bench_.checkpoint_lag,
                       "Keep the commits of this time, unless a log needs the space");
    options.add_flag("--json", prints_json_, "Print one JSON object");
    options.add_option("--timeline-interval", bench_.timeline_interval,
                       "Length of each interval of the JSON timeline");
    options.add_option("--warmup", bench_.warmup, "Initial time that the overall latency leaves out");
    options.add_option("--start-rate", profile.start_rate, "Rate before the step or ramp to --rate");
    options.add_option("--start-duration", profile.start_duration, "Time at --start-rate");
    options.add_option("--ramp-duration", profile.ramp_duration, "Time from --start-rate to --rate");
    options.add_option("--burst-rate", profile.burst_rate, "Rate during a burst; 0 disables bursts");
    options.add_option("--burst-duration", profile.burst_duration, "Length of a burst");
    options.add_option("--burst-interval", profile.burst_interval, "Period of the bursts");
    options.add_option("--closed-loop", bench_.outstanding_count,
                       "Keep this many commits outstanding, instead of --rate");
    options.add_flag("--round-robin", bench_.is_round_robin,
                     "Use the writers in turn, instead of with Zipf weights");
    options.add_option("--light-writer-share", bench_.light_writer_share,
                       "Fraction of the rate for one extra writer, reported separately");
    options.add_option("--churn-rate", bench_.churn_rate,
                       "Extra connections per second, each for one commit");
    options.add_option("--min-records", payload.min_record_count, "Minimum record count of a commit");
    options.add_option("--max-records", payload.max_record_count, "Maximum record count of a commit");
    options.add_size_option("--record-size", payload.record_bytes, "Mean size of a record");
    options.add_flag("--compressible", payload.is_compressible, "Write compressible records");
    options.add_flag("--replay", measures_replay_,
                     "After the run, time one reader over all retained commits");
    options.add_option("--threads", bench_.thread_count,
                       "Generator threads; 0 derives them from the rate and the cores");
    options.add_option("--network-threads", bench_.network_thread_count,
                       "Network threads for the writers of each client of --logs; 0 is one per generator");
    options.add_option("--readers", bench_.reader_count, "Verifying readers; 0 derives them likewise");
    options.add_option("--coalescing-interval", bench_.client.coalescing_interval,
                       "How long a busy client collects commits");
    options.add_option("--poll-duration", bench_.client.poll_duration,
                       "How long a busy client polls before it blocks");
  }

  Result<ExitStatus> run() override {
    RWAL_RETURN_IF_ERROR(complete_options());
    if (bench_.log_count > 0) install_interruption_handler();
    RWAL_ASSIGN_OR_RETURN(const BenchSummary summary,
                          bench_.log_count > 0 ? run_many_log_benchmark(bench_) : run_on_one_log());
    RWAL_RETURN_IF_ERROR(
        write_output(prints_json_ ? format_bench_json(summary) : format_bench_text(summary)));
    if (summary.verification.first_violation.empty()) return ExitStatus::kSuccess;
    return make_error(ErrorCode::kCorruption, "verification failed: {}",
                      summary.verification.first_violation);
  }

 private:
  Result<BenchSummary> run_on_one_log() {
    RWAL_ASSIGN_OR_RETURN(const auto status,
                          query_cluster_status(bench_.client, bench_.get_request_timeout()));
    if (status.log.node.empty())
      return make_error(ErrorCode::kUnavailable, "{}", status.problems.front().description);
    RWAL_RETURN_IF_ERROR(check_benchmark_allowed(status.log));
    bench_.client.log_id = status.log.log_id;

    install_interruption_handler();
    ClusterStatus initial_status;
    ClusterStatus final_status;
    const auto query_status = [this] {
      return query_cluster_status(bench_.client, kStatusTimeout).value_or(ClusterStatus{});
    };
    const LoadCallbacks callbacks{[&] { initial_status = query_status(); },
                                  [&] { final_status = query_status(); }};
    RWAL_ASSIGN_OR_RETURN(BenchSummary summary, run_benchmark(bench_, status.log.first_lsn, callbacks));
    summary.commits_per_flush = compute_commits_per_flush(initial_status, final_status.log);
    if (measures_replay_) {
      RWAL_ASSIGN_OR_RETURN(summary.replay, measure_replay(bench_));
    }
    return summary;
  }

  Result<void> complete_options() {
    RWAL_ASSIGN_OR_RETURN(const ClientOptions client, connection_.get_client_options());
    bench_.client.servers = client.servers;
    bench_.client.tls = client.tls;
    bench_.client.deny_list_file = client.deny_list_file;
    bench_.client.log_name = client.log_name;
    bench_.timeout = connection_.get_timeout();
    bench_.payload.run_id = generate_random_id();
    RWAL_RETURN_IF_ERROR(validate_bench_options(bench_));
    if (bench_.log_count > 0 && measures_replay_)
      return make_error(ErrorCode::kInvalidArgument, "--logs excludes --replay; select one log with --log");
    const uint64_t required_count = bench_.connection_count + kReservedFileDescriptorCount;
    if (const uint64_t limit = raise_file_descriptor_limit(); limit < required_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--connections {} needs {} file descriptors, but `ulimit -Hn` is {}",
                        bench_.connection_count, required_count, limit);
    }
    return {};
  }

  ConnectionOptions connection_;
  BenchOptions bench_;
  bool prints_json_ = false;
  bool measures_replay_ = false;
};

const CommandRegistration kBenchCommand("bench", "Generate load, measure its latency and verify every commit",
                                        make_command<BenchCommand>);

}  // namespace
}  // namespace rwal
