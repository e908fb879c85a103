#pragma once

#include "protocol/lease_messages.h"
#include "rwal/engine_host.h"

namespace rwal {

/// Reads the log to count the engine's first periods whose prefix differs from that of `options`, and has
/// selected no commit. The last period counts only if the writer name is removed. Fails with kInvalidArgument
/// if the checkpoint at `position` may lack a commit that such a prefix skipped.
Result<size_t> count_unused_periods(const Client& client, const EngineOptions& options,
                                    const EngineInfo& info, const Position& position);

}  // namespace rwal
