#pragma once

#include "protocol/lease_messages.h"
#include "rwal/engine_host.h"

namespace rwal {

/// Detects a checkpoint of a mistyped prefix, until the prefix of `options` has taken over. Fails with
/// kInvalidArgument if that prefix matches a commit through `checkpoint`, and the engine's recorded prefixes
/// match none. It only refuses a start, and never changes which commits an instance applies.
Result<void> check_new_prefix(const Client& client, const EngineOptions& options, const EngineInfo& info,
                              const Position& checkpoint);

}  // namespace rwal
