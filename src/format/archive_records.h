#pragma once

#include <optional>
#include <vector>

#include "format/archive_chain.h"

// The control records that make the log the authority on its archive.

namespace rwal {

/// The batches after `start` through `end` were recycled without being archived. The digest stays the same.
struct ArchiveGap {
  ChainPoint start;
  LogPosition end;
};

/// Bounds the times of the commits after those of the preceding entry. Commits without a time have the
/// `min_unix_time` 0.
struct TimeTableEntry {
  Lsn last_lsn;
  Duration min_unix_time{};
  Duration max_unix_time{};
  bool is_ordered = false;  ///< The times of their batches do not decrease.
};

/// One node has uploaded the log through `end`, and a second one has downloaded and verified it.
struct ArchiveRecord {
  LogPosition end;
  // Format 1 lacks the remaining members.
  Digest digest{};
  Duration unix_time{};
  std::optional<ArchiveGap> last_gap;  ///< The last gap with commits since the preceding record.
  /// Format 3. The runs of times since lsn 1, with which a proof by time need not read the earlier history.
  std::vector<TimeTableEntry> time_table;
};

/// The store lacks a batch after `last_index`, so the live log is archived again from there. The first such
/// record of a log with legacy history starts its digest chain.
struct ArchiveRewindRecord {
  BatchIndex last_index;
};

/// The progress of the digest of the legacy history.
struct LegacyDigestRecord {
  ChainPoint digested;
  LogPosition gap_end;  ///< Of the last gap with commits through `digested`.
};

/// The history through `end` is no longer served, and its objects may be deleted.
struct ArchiveExpiryRecord {
  ChainPoint end;
};

}  // namespace rwal
