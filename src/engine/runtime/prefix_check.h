#pragma once

#include "protocol/lease_messages.h"
#include "rwal/engine_host.h"

namespace rwal {

/// Release 0.4 records no prefix for a checkpoint that precedes the engine's first takeover. Fails with
/// kInvalidArgument if the instance's consumer shows that it was saved with a prefix other than that of
/// `options` or of that takeover.
Result<void> check_checkpoint_prefix(const EngineOptions& options, const EngineInfo& info,
                                     Lsn checkpoint_lsn);

/// Detects a mistyped prefix that `previous_commit_prefix` states to be correct, until the prefix of
/// `options` has taken over. Fails with kInvalidArgument if that prefix matches a commit through
/// `checkpoint`, and the engine's recorded prefixes match none. It only refuses a start, and never changes
/// which commits an instance applies.
Result<void> check_new_prefix(const Client& client, const EngineOptions& options, const EngineInfo& info,
                              const Position& checkpoint);

}  // namespace rwal
