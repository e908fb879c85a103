#pragma once

#include <gmock/gmock.h>

#include "simulation/context.h"

namespace rwal::simulation {

/// Matches a callable that throws a `Violation` of the check `check_name`.
inline auto violates_check(const std::string& check_name) {
  return testing::ThrowsMessage<Violation>(testing::StartsWith(check_name + ":"));
}

}  // namespace rwal::simulation
