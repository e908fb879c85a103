#include "recovery/archived_epochs.h"

#include <algorithm>

#include "archive/format/archive_snapshot.h"
#include "archive/read/epoch_comparison.h"
#include "replica/log/log_state.h"

namespace rwal {
namespace {

/// Returns true if a batch through `last_index` has another epoch start in `later` than in `earlier`.
bool has_different_start(const std::vector<EpochHistoryEntry>& earlier, BatchIndex last_index,
                         const std::vector<EpochHistoryEntry>& later) {
  const EpochHistoryEntry* first = find_epoch_of_batch(earlier, last_index);
  const EpochHistoryEntry* second = find_epoch_of_batch(later, last_index);
  // A restore creates an entry without a record for an epoch whose start is not archived.
  return first != nullptr && second != nullptr && second->start.log_id != LogId{} &&
         (first->epoch != second->epoch || first->start.unix_time != second->start.unix_time);
}

}  // namespace

Result<ArchivedEpochs> load_archived_epochs(ObjectStore& store, LogId log_id, const ArchiveView& view) {
  ArchiveReader linked_reader(store, log_id);
  linked_reader.set_view(view);
  ArchivedEpochs epochs;
  // Returns true at a snapshot of this branch, which ends the search.
  const auto add_snapshot = [&](const Snapshot& snapshot) -> Result<bool> {
    const auto batches = linked_reader.read_batches({snapshot.applied.batch_index});
    if (batches && batches->front().get_end() != snapshot.applied) return false;
    if (!batches && !is_damage(batches) && batches.error().code != ErrorCode::kTrimmed)
      RWAL_RETURN_IF_ERROR(ignore_cold_storage(batches));
    RWAL_ASSIGN_OR_RETURN(const LogState state, decode_log_state(snapshot.state));
    if (has_different_start(state.history, snapshot.applied.batch_index, epochs.entries)) {
      return make_error(
          ErrorCode::kCorruption,
          "loss: the links to an archive object of log_id={:016x} are missing, and the snapshots "
          "show two branches at batch_index={}; select one with --digest",
          log_id, snapshot.applied.batch_index);
    }
    if (epochs.entries.empty()) epochs = {state.history, snapshot.applied.batch_index};
    return batches.has_value();
  };
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store, log_id));
  for (const ArchivedLog& log : lineage) {
    const BatchIndex last_index = std::min(view.head.get_index(), log.end.batch_index);
    const auto snapshot = find_stored_snapshot(*log.store, log.log_id, last_index, add_snapshot);
    RWAL_RETURN_IF_ERROR(ignore_cold_storage(snapshot));
    if (!snapshot || *snapshot) break;
  }
  return epochs;
}

}  // namespace rwal
