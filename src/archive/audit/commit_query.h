#pragma once

#include "archive/audit/archive_audit.h"

namespace rwal {

/// Selects the commits within all given bounds, which are inclusive. A commit without a time precedes every
/// time.
struct CommitQuery {
  std::optional<Lsn> first_lsn;
  std::optional<Lsn> last_lsn;
  std::optional<Duration> min_unix_time;
  std::optional<Duration> max_unix_time;

  [[nodiscard]] bool has_start() const { return first_lsn || min_unix_time; }
  [[nodiscard]] bool has_time_bound() const { return min_unix_time || max_unix_time; }
  /// Returns the part of `lsns` within the lsn bounds, or nothing if that is empty.
  [[nodiscard]] std::optional<LsnRange> intersect_lsns(const LsnRange& lsns) const;
  [[nodiscard]] bool overlaps_times(Duration first, Duration last) const;
};

/// Consecutive commits that a proof has not read.
struct UnreadCommits {
  LsnRange lsns;
  Duration previous_unix_time{};  ///< Of the batch before them.
  Duration next_unix_time{};      ///< Of the batch after them.
};

/// Unread commits that a query may select.
struct Candidates {
  LsnRange lsns;
  std::optional<TimeTableEntry>
      entry;  ///< Bounds their times, if the query needs that and the table covers them.
};

/// Returns the first of `unread` that neither their lsns nor `table` exclude from `query`.
std::optional<Candidates> find_candidates(const CommitQuery& query, const UnreadCommits& unread,
                                          std::span<const TimeTableEntry> table);

}  // namespace rwal
