#pragma once

#include <span>

#include "archive/store/object_store.h"
#include "format/control_record.h"

// No digest connects the objects below a loss with the head of the history. One process writes all batches of
// an epoch, so the record that starts their epoch identifies their branch instead.

namespace rwal {

/// Returns null if the batch precedes all `epochs`.
const EpochHistoryEntry* find_epoch_of_batch(std::span<const EpochHistoryEntry> epochs, BatchIndex index);

enum class EpochStartMatch : uint8_t { kEqual, kDifferent, kUnknown };

/// Compares the start record of `epoch` with its batch in the chain that ends at `end`, if that is readable.
Result<EpochStartMatch> compare_epoch_start(ObjectStore& store, LogId log_id, const ChainPoint& end,
                                            const EpochHistoryEntry& epoch);

}  // namespace rwal
