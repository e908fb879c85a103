#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "bench/followed_log.h"

namespace rwal {

/// Follows the logs of one client on a few threads, checks the content of each commit, and advances the
/// checkpoints. Above the rate of one `Reader`, several read alternating stripes of a log's lsns.
class TailReader {
 public:
  /// `logs` are in order of decreasing rate. The first one gets `stripe_count` readers, and the others one.
  TailReader(const BenchOptions& options, std::vector<BenchLog> logs, size_t thread_count,
             size_t stripe_count);
  /// Removes the consumers.
  ~TailReader();

  /// Starts the threads, and returns when they have read and released the commits of earlier runs.
  Result<void> catch_up();
  /// Starts the checkpoints. Observations have times on `clock`.
  void start_run(const RunClock& clock);
  /// The result is valid until the next call.
  std::span<const Observation> take_observations() { return observations_.take_events(); }
  /// Calls `poll` until each log is read through its `end_lsns` entry, and once more. Fails if no such log
  /// advances for a timeout.
  Result<void> wait_for_lsns(std::span<const Lsn> end_lsns, const std::function<void()>& poll) const;
  [[nodiscard]] std::deque<FollowedLog>& get_logs() { return logs_; }

 private:
  struct Worker;

  /// Reads every `stripe_count`-th stripe of a log.
  struct StripeReader {
    FollowedLog& log;
    Worker& worker;
    Lsn start_lsn;  ///< Of the log's first stripe.
    uint64_t stripe_index = 0;
    uint64_t stripe_count = 1;
    std::optional<Reader> reader;
  };

  struct Worker {
    std::mutex mutex;
    std::condition_variable reader_ready;
    std::vector<StripeReader*> ready_readers;
    std::thread thread;
  };

  /// For the workers and the readers' network threads.
  void record_thread_progress() const;
  Result<void> open_stripe(StripeReader& stripe) const;
  void run_worker(Worker& worker);
  Result<void> read_stripe(StripeReader& stripe, ContentChecker& checker,
                           std::vector<Observation>& observations) const;
  void run_checkpoints();

  const BenchOptions& options_;
  const size_t stripe_count_;
  std::atomic<TimePoint> run_start_time_ = TimePoint::clock::now();
  std::atomic<bool> has_idle_policy_ = false;
  std::atomic<bool> is_stopping_ = false;
  EventQueue<Observation> observations_;
  std::deque<FollowedLog> logs_;
  std::deque<Worker> workers_;
  std::deque<StripeReader> stripes_;
  std::thread checkpoint_thread_;
};

}  // namespace rwal
