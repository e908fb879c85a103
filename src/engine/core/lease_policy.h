#pragma once

#include <utility>

#include "base/types.h"

namespace rwal {

/// Decides whether an instance renews its lease, from periodic observations of its threads.
class LeasePolicy {
 public:
  struct Observation {
    bool has_loop_run = false;  ///< The loop has called the host since the last observation, or is in a call.
    uint64_t engine_call_count =
        0;                   ///< Counts each start and each end of `apply_commit`, so it is odd in one.
    bool is_saving = false;  ///< `save_checkpoint` is running.
  };

  /// `timeout` bounds a stall of `apply_commit` during a checkpoint.
  explicit LeasePolicy(Duration timeout) : timeout_(timeout) {}

  bool should_renew(TimePoint now, const Observation& observation) {
    const uint64_t count = observation.engine_call_count;
    const bool is_stalled = std::exchange(engine_call_count_, count) == count && count % 2 == 1;
    if (!is_stalled) progress_time_ = now;
    return observation.has_loop_run &&
           (!is_stalled || (observation.is_saving && now - progress_time_ < timeout_));
  }

 private:
  const Duration timeout_;
  uint64_t engine_call_count_ = 0;
  TimePoint progress_time_;
};

}  // namespace rwal
