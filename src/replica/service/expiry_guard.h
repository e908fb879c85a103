#pragma once

#include "replica/log/log_state.h"

namespace rwal {

/// Fails with kInvalidArgument if an expiry through `end` removes a batch whose time is less than
/// `min_retention` before `unix_time`.
Result<void> check_archive_retention(const LogState& state, const ChainPoint& end, Duration min_retention,
                                     Duration unix_time);

}  // namespace rwal
