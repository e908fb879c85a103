#pragma once

#include <atomic>
#include <thread>

#include "bench/bench_options.h"
#include "bench/event_queue.h"
#include "bench/verifier.h"

namespace rwal {

/// Follows the log on its own thread and checks the content of each commit. While it exists it has a
/// consumer, which never passes a commit that no benchmark wrote.
class TailReader {
 public:
  TailReader(const BenchOptions& options, Client client, Reader reader, Lsn checkpoint_lsn);
  ~TailReader();

  /// Reads and releases the commits of earlier runs. `first_lsn` is the first lsn in the live log.
  static Result<std::unique_ptr<TailReader>> open(const BenchOptions& options, Client client, Lsn first_lsn);

  void start_following(const RunClock& clock);
  /// The result is valid until the next call.
  std::span<const Observation> take_observations() { return observations_.take_events(); }
  /// The observations through the result are available.
  [[nodiscard]] Lsn get_read_lsn() const { return read_lsn_; }

 private:
  Result<void> read_commits(Duration timeout);
  void follow_log();
  void run_checkpoints();
  Result<void> advance_checkpoint();

  Duration timeout_;
  Duration checkpoint_interval_;
  std::string consumer_;
  Client client_;
  Reader reader_;
  ContentChecker checker_;
  RunClock clock_;
  bool has_foreign_commit_ = false;
  std::vector<Observation> checked_commits_;
  EventQueue<Observation> observations_;
  std::atomic<Lsn> read_lsn_;
  std::atomic<Lsn> releasable_lsn_;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace rwal
