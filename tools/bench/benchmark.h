#pragma once

#include "bench/bench_options.h"
#include "bench/load_statistics.h"
#include "bench/log_latencies.h"
#include "bench/verifier.h"

namespace rwal {

/// What `resolve_commit` returned for the unknown outcomes.
struct ResolutionSummary {
  uint64_t confirmed_count = 0;
  uint64_t refused_count = 0;
  uint64_t unknown_count = 0;
};

struct ReplaySummary {
  uint64_t commit_count = 0;
  uint64_t record_bytes = 0;
  Duration duration{};
};

struct BenchSummary {
  LoadSummary load;  ///< Of all writers.
  std::optional<LoadSummary> light_writer;
  Percentiles submit_delay;  ///< The generator's own part of the latency.
  ResolutionSummary resolution;
  VerificationSummary verification;
  std::vector<std::string> log_names;  ///< Those of `--logs`, in order of decreasing rate.
  bool is_part = false;                ///< Of `--parts`.
  WorstLog worst_log;
  uint64_t epoch_change_count = 0;
  std::optional<double> commits_per_flush;
  std::optional<ReplaySummary> replay;
  std::chrono::system_clock::time_point start_time;  ///< Time zero of the timeline.
};

/// They exclude the opening and closing of writers from a measurement.
struct LoadCallbacks {
  std::function<void()> on_load_start;
  std::function<void()> on_load_end;
};

/// Offers the load to one log and verifies it. Requires valid `options`. `first_lsn` is the first lsn in the
/// live log. Does not set `commits_per_flush` and `replay`.
Result<BenchSummary> run_benchmark(const BenchOptions& options, Lsn first_lsn,
                                   const LoadCallbacks& callbacks);

/// Like `run_benchmark`, for the logs of `--logs`. Sets `commits_per_flush`.
Result<BenchSummary> run_many_log_benchmark(const BenchOptions& options);

/// Reads all retained commits through one reader.
Result<ReplaySummary> measure_replay(const BenchOptions& options);

}  // namespace rwal
