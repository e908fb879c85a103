#pragma once

#include <atomic>
#include <thread>

#include "bench/bench_options.h"
#include "bench/event_queue.h"
#include "bench/load_statistics.h"
#include "bench/weighted_choice.h"
#include "rwal/cluster.h"

namespace rwal {

struct CommitResult {
  LoadSample sample;
  uint32_t writer_index = 0;
  uint32_t log_index = 0;
  Lsn lsn;
  CommitId commit_id;

  [[nodiscard]] CommitKey get_key() const { return {writer_index, sample.arrival_time}; }
};

struct GeneratorTarget {
  std::optional<Cluster> cluster;   ///< Absent for a client of one log.
  std::map<uint32_t, Client> logs;  ///< By log index.
};

/// Executes one `GeneratorPlan` on its own thread.
class LoadGenerator {
 public:
  LoadGenerator(const BenchOptions& options, GeneratorPlan plan, GeneratorTarget target);
  ~LoadGenerator();

  Result<void> open_writers();
  void start_load(const RunClock& clock);
  /// The result is valid until the next call.
  std::span<const CommitResult> take_results() { return results_.take_events(); }
  /// Returns true once every arrival has a result.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] GeneratorRole get_role() const { return plan_.role; }
  /// Returns the times from arrival to submission. Requires `is_finished`.
  [[nodiscard]] const Histogram& get_submit_delays() const { return submit_delays_; }

 private:
  struct Connection {
    LoadGenerator* generator = nullptr;
    uint32_t writer_index = 0;
    uint32_t log_index = 0;
    Writer writer{nullptr};
  };

  Result<void> open_connection(size_t index);
  void run_open_loop();
  /// Ends the burst that has started at `burst_time`, and returns the time of the next one.
  Duration send_commits(Duration burst_time);
  void run_closed_loop();
  void submit_commit(Duration arrival_time, Duration now);
  void record_outcome(const Connection& connection, Duration arrival_time, const Outcome& outcome);
  void wait_for_outcomes(uint64_t max_outstanding_count) const;
  void replace_connection();

  GeneratorPlan plan_;
  Duration timeout_;
  const Duration burst_interval_;
  const bool is_round_robin_;
  GeneratorTarget target_;
  RunClock clock_;

  // Used only on `thread_`.
  FastRandom random_;
  WeightedChoice connection_choice_;
  PayloadGenerator payload_;
  Histogram submit_delays_;
  uint64_t submitted_count_ = 0;

  // Written for each outcome, and so kept off the cache lines of `thread_`.
  alignas(64) EventQueue<CommitResult> results_;
  std::atomic<uint64_t> outcome_count_ = 0;
  std::atomic<bool> is_last_commit_confirmed_ = false;

  alignas(64) std::vector<Connection> connections_;
  std::atomic<bool> is_finished_ = false;
  std::thread thread_;
};

}  // namespace rwal
