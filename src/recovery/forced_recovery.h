#pragma once

#include "format/epoch_record.h"
#include "recovery/stored_log.h"

// The part of `rwal recover` that works on a data directory.

namespace rwal {

/// Returns the state of the longest intact log that has no gap after any consumer's position. A damaged
/// segment is trimmed if it is recyclable, and otherwise ends the log. Fails with kNotFound if no batch
/// remains.
Result<LogState> select_recovered_state(const StoredLog& log, std::span<const SegmentDamage> damages,
                                        bool has_archive);

/// Fails with kInvalidArgument if an empty node with `log_budget` may be unable to hold the log of `state`.
Result<void> check_recovered_size(const StoredLog& log, const LogState& state, uint64_t log_budget);

/// Gives the data directory `identity`, and makes its log the committed log that `state` describes.
/// The identity changes first, so no node starts on a partly rewritten directory. Fails with kCorruption
/// unless the reopened directory has exactly that log.
Result<void> rewrite_stored_log(FileSystem& files, const StoreIdentity& identity, uint64_t log_budget,
                                const LogState& state);

/// Returns the last lsn that the log of `state` shares with `log_id`, or nothing if it does not know that
/// log.
std::optional<Lsn> find_shared_lsn(const LogState& state, LogId log_id);

/// Opens the store, which it creates if `files` is empty, and executes one command.
Result<void> execute_offline_command(FileSystem& files, LogId log_id, uint64_t log_budget,
                                     const StorageCommand& command);

/// Returns the `active` under which the next epoch change selects the log of `node`, which has `state`.
ActiveEpoch create_single_member_epoch(const std::string& node, const LogState& state);

/// Returns the batch that follows the recovered log of `state`, if it needs one. It has `other_records`, and
/// a record of `replaced_id` unless `state` knows that branch. Clients may hold positions of it, and where it
/// forked is unknown, so every position then needs a log_id.
std::optional<Batch> create_fork_batch(const LogState& state, LogId replaced_id,
                                       std::span<const ControlRecord> other_records = {});

}  // namespace rwal
