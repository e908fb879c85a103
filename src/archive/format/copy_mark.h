#pragma once

#include "archive/store/object_store.h"
#include "format/log_position.h"

// A copy mark says how much of its inherited history a copy has in its own store.

namespace rwal {

struct CopyMark {
  static constexpr BatchIndex kCompleteIndex{UINT64_MAX};

  BatchIndex batch_index;
  Lsn lsn;

  /// The store also has the markers of all ancestors, and the source is no longer read.
  [[nodiscard]] bool is_complete() const { return batch_index == kCompleteIndex; }
};

/// Returns the mark with the highest `batch_index`, or the default value if the log has none.
Result<CopyMark> read_copy_mark(ObjectStore& store, LogId log_id);
Result<void> write_copy_mark(ObjectStore& store, LogId log_id, const CopyMark& mark);

}  // namespace rwal
