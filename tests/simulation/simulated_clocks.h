#pragma once

#include <map>
#include <string>

#include "simulation/random.h"

namespace rwal::simulation {

/// The UTC clock of each node. It has its own random numbers, so it does not change the schedule of faults.
class SimulatedClocks {
 public:
  SimulatedClocks(uint64_t seed, const std::map<std::string, std::string>& racks);

  /// Returns the unix time of `node` minus the simulated time, after an occasional step.
  Duration draw_offset(const std::string& node);
  /// Returns the highest offset that two nodes have each reached so far.
  [[nodiscard]] Duration get_highest_shared_offset() const;
  /// Returns the true offset, or nothing once the clocks of two nodes have differed from it.
  [[nodiscard]] std::optional<Duration> find_majority_offset() const;

 private:
  struct Clock {
    double step_probability;
    Duration offset;
    Duration max_offset;
    bool was_wrong = false;
  };

  Random random_;
  std::map<std::string, Clock> clocks_;
};

}  // namespace rwal::simulation
