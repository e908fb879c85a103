#pragma once

#include <optional>

#include "archive/store/object_store.h"
#include "format/epoch_record.h"

namespace rwal {

/// Objects are immutable, so a log's marks are numbered, and the last one applies.
struct SupersessionMark {
  std::optional<Supersession> supersession;  ///< Absent if an operator has cancelled the preceding mark.
  BatchIndex archived_index;                 ///< The log's last archived batch when it was superseded.
};

/// Fails with kLogMismatch unless `store` is the archive of `log_id`.
Result<void> write_supersession_mark(ObjectStore& store, LogId log_id, const SupersessionMark& mark);

/// Returns the number of the log's next mark. Call it before reading the mark that the next one replaces.
Result<uint64_t> find_next_mark_number(ObjectStore& store, LogId log_id);

/// A compare-and-swap: fails with kAlreadyExists if another command has used `mark_number`. Does not need the
/// log's marker, so the caller must exclude a missing mount.
Result<void> write_numbered_mark(ObjectStore& store, LogId log_id, uint64_t mark_number,
                                 const SupersessionMark& mark);

/// Returns nothing if the log was never marked.
Result<std::optional<SupersessionMark>> read_supersession_mark(ObjectStore& store, LogId log_id);

/// Returns nothing if the log was never marked, or if its mark is cancelled.
Result<std::optional<Supersession>> read_supersession(ObjectStore& store, LogId log_id);

}  // namespace rwal
