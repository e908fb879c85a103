#pragma once

#include "base/types.h"

namespace rwal {

/// Adds `sample` to the exponentially weighted moving `average`. `weight` is from 0 to 1.
inline void update_moving_average(Duration& average, Duration sample, double weight) {
  average += std::chrono::duration_cast<Duration>((sample - average) * weight);
}

}  // namespace rwal
