#pragma once

#include <vector>

#include "bench/arrival_schedule.h"
#include "bench/payload.h"
#include "rwal/client.h"

namespace rwal {

inline constexpr uint64_t kDefaultConnectionCount = 64;

struct BenchOptions {
  ClientOptions client;
  Duration timeout = kDefaultTimeout;
  RateProfile profile;
  PayloadOptions payload;
  uint64_t log_count = 0;  ///< Zero selects the log of `client` instead of `log-1` to `log-N`.
  double hot_log_rate = 0;
  uint64_t client_count = 1;
  uint64_t part_count = 1;        ///< Processes that share the logs and their rate.
  uint64_t part_number = 1;       ///< Of this process, from 1.
  double start_unix_seconds = 0;  ///< The load does not start before this time.
  uint64_t connection_count = kDefaultConnectionCount;
  uint64_t writer_count = 0;          ///< Of each log. Zero selects the default.
  uint64_t thread_count = 0;          ///< Zero derives it from the rate and the cores.
  uint64_t network_thread_count = 0;  ///< For the writers of each client of `--logs`. Likewise.
  uint64_t reader_count = 0;          ///< Likewise.
  uint64_t outstanding_count = 0;     ///< If not zero, the load is a closed loop.
  bool is_round_robin = false;        ///< The writers take turns, instead of having Zipf weights.
  double light_writer_share = 0;
  double churn_rate = 0;
  Duration checkpoint_interval = std::chrono::seconds(2);  ///< Zero holds the checkpoint.
  Duration checkpoint_lag{};
  Duration warmup{};
  Duration timeline_interval = std::chrono::seconds(1);

  /// A short commit timeout does not apply to the calls that prepare and verify the run.
  [[nodiscard]] Duration get_request_timeout() const { return std::max(timeout, kDefaultTimeout); }
};

Result<void> validate_bench_options(const BenchOptions& options);

/// Returns the number of readers for `share` of the whole rate.
uint64_t select_reader_count(const BenchOptions& options, uint64_t core_count, double share = 1);
/// Returns the number of generators in each client of `--logs`.
uint64_t select_threads_per_client(const BenchOptions& options, uint64_t core_count);
/// Returns the number of network threads for the writers of each client of `--logs`.
uint64_t select_network_thread_count(const BenchOptions& options, uint64_t core_count);

enum class GeneratorRole : uint8_t {
  kMain,
  kLight,  ///< Its outcomes are also reported separately.
  kChurn,  ///< Replaces its connection after each commit.
};

/// The part of the load that one thread generates.
struct GeneratorPlan {
  GeneratorRole role = GeneratorRole::kMain;
  RateProfile profile;
  double share = 0;                ///< Of the rate of `profile`.
  uint64_t outstanding_count = 0;  ///< If not zero, it replaces the rate.
  uint32_t first_writer_index = 0;
  std::vector<double> writer_weights;
  std::vector<uint32_t> writer_log_indexes;  ///< Empty if there is one log.
  size_t client_index = 0;
  uint64_t connection_count = 1;
  uint64_t network_thread_count = 1;
};

/// Gives the writers Zipf weights and divides them evenly among threads. Requires valid `options`.
std::vector<GeneratorPlan> plan_generators(const BenchOptions& options, uint64_t core_count);

/// Fails with kLogMismatch if `options.log_id`, the log that allows the benchmark, is set and not the
/// client's.
Result<Client> connect_bench_client(const ClientOptions& options, Duration timeout);

}  // namespace rwal
