#pragma once

#include "replica/log/log_state.h"

// Decides which engine records the primary appends. `tail` includes the uncommitted records.

namespace rwal {

EngineInfo create_engine_info(const LogState& state, const std::string& engine, Lsn commit_lsn);

/// Returns the engine that `request` refers to. Fails with kInvalidArgument if a replay could skip commits
/// of an engine undetected, because its name is absent or unknown.
Result<std::string> select_engine(const LogState& state, const GetEngineInfo& request);

/// Returns the record that starts a period at `first_lsn`, unless the last period describes `open`.
std::optional<EnginePrefixRecord> plan_prefix_period(const LogState& tail, const OpenWriter& open,
                                                     Lsn first_lsn);

/// Returns the record of `request.first_commit_prefix`, if one is due. Fails with kInvalidArgument if another
/// instance has recorded another prefix first.
Result<std::optional<EnginePrefixRecord>> plan_first_period(const LogState& tail,
                                                            const AdvanceCheckpoint& request, Lsn first_lsn);

/// Returns the record that gives the consumer to the engine of `request`, if one is due. Fails with
/// kPermissionDenied if another engine owns the consumer.
Result<std::optional<EngineConsumerRecord>> plan_consumer_adoption(const LogState& tail,
                                                                   const AdvanceCheckpoint& request);

/// Fails with kInvalidArgument unless `consumer` is at `stalled_lsn`, and its engine has a consumer above
/// that.
Result<void> check_eviction(const LogState& tail, const std::string& consumer, Lsn stalled_lsn);

}  // namespace rwal
