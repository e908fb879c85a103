#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "bench/bench_options.h"
#include "bench/event_queue.h"
#include "bench/verifier.h"

namespace rwal {

/// A log that the benchmark uses.
struct BenchLog {
  uint32_t log_index = 0;
  Client client;
  Lsn first_lsn;  ///< The first lsn in the live log.
};

/// How far the benchmark has read one log, and its consumer there, which never passes a commit that no
/// benchmark wrote. Thread-safe.
class FollowedLog {
 public:
  FollowedLog(const BenchOptions& options, BenchLog log, EventQueue<Observation>& observations);

  /// Selects the start, at which a new consumer releases nothing. Fails unless the client may remove the
  /// consumer after the run, which would otherwise hold the log.
  Result<void> select_start();
  /// From now on, observations go to the queue. Returns the lsn of the first one.
  Lsn start_observing();
  /// Takes the next `observations` of a stripe, and passes them on once all earlier stripes are complete.
  void add_observations(uint64_t stripe_index, std::span<const Observation> observations,
                        bool is_stripe_complete);

  Result<void> advance_checkpoint();
  /// Does not block. Does nothing while the previous one is pending, or if it would release nothing more.
  /// Keeps what was not yet releasable at the last call that is at least `lag` before `now`.
  void submit_checkpoint(TimePoint now, Duration lag);
  [[nodiscard]] bool is_checkpoint_pending() const { return is_checkpoint_pending_; }
  void remove_consumer();

  [[nodiscard]] Client& get_client() { return log_.client; }
  [[nodiscard]] uint32_t get_log_index() const { return log_.log_index; }
  [[nodiscard]] LogId get_log_id() const { return log_id_; }
  [[nodiscard]] Lsn get_read_lsn() const { return read_lsn_; }

 private:
  struct Stripe {
    std::vector<Observation> observations;
    bool is_complete = false;
  };

  /// Requires `mutex_`.
  void publish_observations(std::span<const Observation> observations);

  const std::string consumer_;
  const Duration timeout_;
  const bool uses_tls_;
  BenchLog log_;
  EventQueue<Observation>& observations_;
  LogId log_id_;
  bool may_have_consumer_ = false;

  // Guarded by `mutex_`.
  std::mutex mutex_;
  uint64_t stripe_index_ = 0;
  std::map<uint64_t, Stripe> later_stripes_;
  bool has_foreign_commit_ = false;
  bool is_observing_ = false;

  std::atomic<Lsn> read_lsn_;
  std::atomic<Lsn> releasable_lsn_;
  std::deque<std::pair<TimePoint, Lsn>> releasable_lsns_;  ///< At the calls of `submit_checkpoint`.
  std::atomic<Lsn> checkpoint_lsn_;
  std::atomic<bool> is_checkpoint_pending_ = false;
};

}  // namespace rwal
