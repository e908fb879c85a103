#pragma once

#include "base/types.h"

namespace rwal {

/// Returns a duration from half of `delay` to `delay`, which `random_value` selects.
inline Duration apply_jitter(Duration delay, uint64_t random_value) {
  return delay - Duration(random_value % (delay.count() / 2 + 1));
}

}  // namespace rwal
