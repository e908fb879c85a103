#pragma once

#include <map>

#include "replica/service/intake_queue.h"

namespace rwal {

inline constexpr Duration kMaxReservationDuration = std::chrono::seconds(1);

/// A pipelined engine can confirm a commit only if no commit of another writer with its prefix precedes it
/// since its last reset. It therefore reserves the prefix, and this class delays those commits meanwhile.
/// Safety does not depend on a reservation, so the log does not record it.
class PrefixReservations {
 public:
  /// All delays end when the delayed runs exceed `max_bytes`.
  explicit PrefixReservations(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  /// Has no effect while another engine has reserved an overlapping prefix, because each would delay the
  /// other.
  void reserve_prefix(const OpenWriter& open, uint64_t generation, TimePoint now);
  /// Takes the runs that must wait from `arrivals`, and appends those whose delay has ended. A run waits for
  /// at most half of its timeout. The runs of one generation keep their order.
  void delay_runs(std::vector<QueuedCommits>& arrivals, TimePoint now);
  /// Ends the delay of one generation's runs, and appends them to `arrivals`.
  void release_runs(uint64_t generation, std::vector<QueuedCommits>& arrivals);

  /// Returns when `delay_runs` may next release a run, or `TimePoint::max()`.
  [[nodiscard]] TimePoint get_release_time() const { return release_time_; }
  void preload_state() const { Preloader::load_prefix(*this, is_in_use_); }

 private:
  struct Reservation {
    std::string commit_prefix;
    uint64_t generation = 0;
    TimePoint end_time;
  };
  struct DelayedRuns {
    std::vector<QueuedCommits> runs;
    TimePoint release_time = TimePoint::max();
  };

  /// Returns false if `queued` need not wait.
  bool delay_run(QueuedCommits& queued, TimePoint now);
  /// Returns a reservation of another writer whose prefix selects a commit of `run`, or null.
  [[nodiscard]] const Reservation* find_conflict(const CommitRun& run) const;

  TimePoint release_time_ = TimePoint::max();
  bool is_in_use_ = false;  ///< False if both maps are empty.
  const uint64_t max_bytes_;
  std::map<std::string, Reservation> reservations_;  ///< By engine.
  std::map<uint64_t, DelayedRuns> delayed_runs_;     ///< By generation.
  uint64_t delayed_bytes_ = 0;
};

}  // namespace rwal
