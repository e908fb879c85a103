#pragma once

#include "archive/audit/digest_token.h"

namespace rwal {

/// The end of the history that a restore has selected.
struct RestoredPrefix {
  ArchiveView view;  ///< Of its whole batches.
  Lsn last_lsn;
  std::optional<Duration> max_unix_time;  ///< Set if a time has selected `last_lsn`.
  std::optional<Batch> uncut_batch;       ///< Follows `view` and holds `last_lsn`. Not with a time.
};

/// Proves that `prefix` ends in the history of `tokens`, and that its time selects the same end among the
/// commits that they cover. Reads the history from that end to the tokens. Fails like `prove_range`.
Result<void> prove_restored_prefix(ArchiveReader& reader, std::vector<DigestToken> tokens,
                                   const RestoredPrefix& prefix);

}  // namespace rwal
