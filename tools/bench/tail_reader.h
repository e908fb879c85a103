#pragma once

#include <atomic>
#include <thread>

#include "bench/bench_options.h"
#include "bench/event_queue.h"
#include "bench/verifier.h"

namespace rwal {

/// Follows the log and checks the content of each commit. Above the rate of one `Reader`, several threads
/// read alternating stripes of lsns. While it exists it has a consumer, which never passes a commit that no
/// benchmark wrote.
class TailReader {
 public:
  /// Fails unless `client` may remove the consumer after the run, which would otherwise hold the log.
  static Result<void> check_permission(const BenchOptions& options, Client& client);

  TailReader(const BenchOptions& options, Client client);
  ~TailReader();

  /// Starts the threads, and returns when they have read and released the commits of earlier runs.
  /// `first_lsn` is the first lsn in the live log.
  Result<void> catch_up(Lsn first_lsn, size_t thread_count);
  /// Starts the observations and the checkpoints. Returns the lsn of the first observation.
  Lsn start_observing(const RunClock& clock);
  /// The result is valid until the next call.
  std::span<const Observation> take_observations() { return observations_.take_events(); }
  /// Calls `poll` until `lsn` is read, and once more. Fails if reading does not advance for a timeout.
  Result<void> wait_for_lsn(Lsn lsn, const std::function<void()>& poll) const;

 private:
  void read_stripes(Lsn start_lsn, size_t thread_count);
  Result<void> read_stripe(Lsn first_lsn, Lsn last_lsn);
  void publish_observations(std::span<Observation> observations);
  void run_checkpoints();
  Result<void> advance_checkpoint();

  BenchOptions options_;
  std::string consumer_;
  Client client_;
  RunClock clock_;

  // Guarded by `mutex_`.
  std::mutex mutex_;
  bool has_foreign_commit_ = false;
  std::optional<Duration> run_start_time_;  ///< On `clock_`.

  EventQueue<Observation> observations_;
  std::atomic<Lsn> read_lsn_;
  std::atomic<Lsn> releasable_lsn_;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace rwal
