#pragma once

#include "archive/read/archive_reader.h"
#include "replica/log/log_state.h"

namespace rwal {

/// Makes `view` the whole history of `state`, and removes its writers and node records.
void prepare_restored_state(const ArchiveView& view, LogState& state);

/// Returns the state of a log that ends with archived batch `last_index`, or with the archive, and has no
/// live batches, no writers and no node records. Starts from the last snapshot, so it reads only the end of
/// the history. Fails with kNotFound if the archive holds no batch.
Result<LogState> load_archived_state(ArchiveReader& reader, std::optional<BatchIndex> last_index = {});

/// Like `load_archived_state` for the archive's end. If damage prevents that, returns `earlier_state` with
/// the readable batches that follow it.
Result<LogState> load_last_readable_state(ArchiveReader& reader, LogState earlier_state);

/// Applies to `state` the node records of the intact batches that follow it, also of those after a lost or
/// damaged object. Changes only `state.nodes` and `state.end`, which keep their progress on failure.
Result<void> replay_intact_node_records(ArchiveReader reader, LogState& state);

/// Returns true if history has expired and no snapshot is at or before `last_index`. `load_archived_state`
/// then omits the control records of the expired batches.
Result<bool> has_expired_state(ArchiveReader& reader, BatchIndex last_index);

}  // namespace rwal
