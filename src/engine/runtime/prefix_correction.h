#pragma once

#include "engine/core/commit_selector.h"
#include "rwal/engine_host.h"

namespace rwal {

/// Reads the log from lsn 1 to find the engine's first periods whose prefix selected no commit. The last
/// period counts only if the writer name is removed. Fails with kInvalidArgument if the checkpoint at
/// `position` may lack a commit that such a prefix skipped.
Result<PrefixCorrection> find_prefix_correction(const Client& client, const EngineOptions& options,
                                                const EngineInfo& info, const Position& position);

}  // namespace rwal
