#include "archive/read/epoch_comparison.h"

#include <algorithm>

#include "archive/read/archive_reader.h"
#include "format/record_search.h"

namespace rwal {

const EpochHistoryEntry* find_epoch_of_batch(std::span<const EpochHistoryEntry> epochs, BatchIndex index) {
  const auto next = std::ranges::upper_bound(epochs, index, {}, &EpochHistoryEntry::start_batch_index);
  return next == epochs.begin() ? nullptr : &*std::prev(next);
}

Result<EpochStartMatch> compare_epoch_start(ObjectStore& store, LogId log_id, const ChainPoint& end,
                                            const EpochHistoryEntry& epoch) {
  // A restore creates an entry without a record for an epoch whose start is not archived.
  if (epoch.start.log_id == LogId{}) return EpochStartMatch::kUnknown;
  ArchiveReader reader(store, log_id);
  reader.set_view({end});
  const auto batches = reader.read_batches({epoch.start_batch_index});
  if (is_damage(batches) || (!batches && batches.error().code == ErrorCode::kTrimmed))
    return EpochStartMatch::kUnknown;
  RWAL_RETURN_IF_ERROR(batches);
  const auto start = find_last_record<EpochStartRecord>(batches->front());
  const bool is_equal =
      start && start->unix_time == epoch.start.unix_time && start->primary == epoch.start.primary;
  return is_equal ? EpochStartMatch::kEqual : EpochStartMatch::kDifferent;
}

}  // namespace rwal
