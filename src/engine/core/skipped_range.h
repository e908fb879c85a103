#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "protocol/lease_messages.h"

// An engine may store only the position of its own last commit, while its consumer passes the later commits
// of other writers. The log records that range with the consumer, so that a replay does not need to read it.

namespace rwal {

inline std::optional<SkippedRange> create_skipped_range(std::string_view commit_prefix, Lsn last_selected_lsn,
                                                        Lsn last_lsn) {
  if (last_selected_lsn >= last_lsn) return std::nullopt;
  return SkippedRange{last_selected_lsn + 1, last_lsn, compute_crc32c(commit_prefix)};
}

/// Returns the highest lsn at which the engine is known to have the same state as at `lsn`.
inline Lsn find_resume_lsn(const EngineInfo& info, std::string_view commit_prefix, Lsn lsn) {
  Lsn resume_lsn = lsn;
  for (const SkippedRange& range : info.skipped_ranges) {
    if (range.prefix_checksum == compute_crc32c(commit_prefix) && range.first_lsn <= lsn + 1)
      resume_lsn = std::max(resume_lsn, range.last_lsn);
  }
  return resume_lsn;
}

}  // namespace rwal
