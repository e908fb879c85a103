#pragma once

#include "base/types.h"

namespace rwal {

/// Blocks SIGPIPE, and the signals that `wait_for_stop_signal` receives. Call it before any thread starts.
void block_signals();

/// Returns true for SIGTERM or SIGINT, and false for SIGHUP or after `timeout`.
bool wait_for_stop_signal(Duration timeout);

}  // namespace rwal
