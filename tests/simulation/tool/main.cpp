#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <thread>

#include "simulation/engine/engine_simulation.h"
#include "simulation/many_logs.h"

namespace rwal::simulation {
namespace {

/// Fewer seeds may miss a rare event by chance.
constexpr uint64_t kMinCoverageSeedCount = 1000;

struct SweepOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  bool is_traced = false;
  bool has_engines = false;
  bool has_many_logs = false;
  bool has_moves = false;
};

struct Workload {
  SimulationResult (*run_seed)(uint64_t, TraceSink);
  std::vector<std::string> (*list_missing_events)(const Counters&);
};

Workload select_workload(const SweepOptions& options) {
  if (options.has_engines) return {run_engine_simulation, list_missing_engine_events};
  if (options.has_many_logs) return {run_many_log_simulation, list_missing_many_log_events};
  if (options.has_moves) return {run_move_simulation, list_missing_move_events};
  return {run_simulation, list_missing_events};
}

bool run_sweep(const SweepOptions& options) {
  const TraceSink print_line = [](std::string_view line) { fmt::print(stderr, "{}\n", line); };
  const Workload workload = select_workload(options);
  std::atomic<uint64_t> next_index = 0;
  std::mutex mutex;
  Counters totals;
  uint64_t failure_count = 0;
  const auto run_seeds = [&] {
    for (uint64_t index = next_index++; index < options.seed_count; index = next_index++) {
      const uint64_t seed = options.first_seed + index;
      const SimulationResult result = workload.run_seed(seed, options.is_traced ? print_line : TraceSink{});
      const std::lock_guard lock(mutex);
      for (const auto& [name, count] : result.counters) totals[name] += count;
      if (result.violation.empty()) continue;
      ++failure_count;
      fmt::print(stderr, "seed={} failed: {}\n", seed, result.violation);
    }
  };
  std::vector<std::jthread> jobs(options.job_count);
  for (std::jthread& job : jobs) job = std::jthread(run_seeds);
  jobs.clear();

  fmt::print("{:<40}{:>12}{:>12}\n", "event", "total", "per seed");
  for (const auto& [name, count] : totals) {
    fmt::print("{:<40}{:>12}{:>12.3f}\n", name, count,
               static_cast<double>(count) / static_cast<double>(options.seed_count));
  }
  fmt::print("seed_count={} failure_count={}\n", options.seed_count, failure_count);
  const std::vector<std::string> missing_events = workload.list_missing_events(totals);
  if (options.seed_count < kMinCoverageSeedCount || missing_events.empty()) return failure_count == 0;
  fmt::print(stderr, "events that never occurred: {}\n", fmt::join(missing_events, ", "));
  return false;
}

}  // namespace
}  // namespace rwal::simulation

int main(int argc, char** argv) try {
  rwal::simulation::SweepOptions options;
  CLI::App app("Runs the deterministic simulator and prints how often each event occurred");
  app.add_option("--seed", options.first_seed, "First seed")->capture_default_str();
  app.add_option("--count", options.seed_count, "Number of consecutive seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Number of threads")->check(CLI::PositiveNumber);
  app.add_flag("--engines", options.has_engines, "Run engine hosts on the log, and check their states");
  app.add_flag("--many-logs", options.has_many_logs, "Run several catalog logs on the same nodes")
      ->excludes("--engines");
  app.add_flag("--moves", options.has_moves, "Move the replicas of catalog logs during the faults")
      ->excludes("--engines", "--many-logs");
  app.add_flag("--trace", options.is_traced,
               "Print every message, storage command and fault to standard error");
  CLI11_PARSE(app, argc, argv);
  return rwal::simulation::run_sweep(options) ? 0 : 1;
} catch (const std::exception& exception) {
  std::cerr << exception.what() << '\n';
  return 1;
}
