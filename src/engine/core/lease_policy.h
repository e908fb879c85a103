#pragma once

#include <optional>
#include <utility>

#include "base/types.h"

namespace rwal {

/// Decides whether an instance renews its lease, from periodic observations of its threads.
class LeasePolicy {
 public:
  struct Observation {
    bool has_loop_run = false;  ///< The loop has called the host since the last observation, or is in a call.
    uint64_t engine_call_count =
        0;                    ///< Counts each start and each end of `apply_commit`, so it is odd in one.
    uint64_t save_count = 0;  ///< The same for `save_checkpoint`.
  };

  /// `timeout` bounds a stall of `apply_commit` during a checkpoint.
  explicit LeasePolicy(Duration timeout) : timeout_(timeout) {}

  bool should_renew(TimePoint now, const Observation& observation) {
    const uint64_t count = observation.engine_call_count;
    if (std::exchange(engine_call_count_, count) != count || count % 2 == 0) {
      progress_time_ = now;
      stall_save_count_.reset();
      return observation.has_loop_run;
    }
    // Only a save that spans the whole stall can be its cause.
    if (!stall_save_count_) stall_save_count_ = observation.save_count;
    return observation.has_loop_run && observation.save_count % 2 == 1 &&
           observation.save_count == stall_save_count_ && now - progress_time_ < timeout_;
  }

 private:
  const Duration timeout_;
  uint64_t engine_call_count_ = 0;
  TimePoint progress_time_;
  std::optional<uint64_t> stall_save_count_;  ///< At the first observation of the current stall.
};

}  // namespace rwal
