#include "archive/audit/commit_query.h"

#include <algorithm>

namespace rwal {

std::optional<LsnRange> CommitQuery::intersect_lsns(const LsnRange& lsns) const {
  const LsnRange part{std::max(lsns.first, first_lsn.value_or(lsns.first)),
                      std::min(lsns.last, last_lsn.value_or(lsns.last))};
  return part.first <= part.last ? std::optional(part) : std::nullopt;
}

bool CommitQuery::overlaps_times(Duration first, Duration last) const {
  return last >= min_unix_time.value_or(last) && first <= max_unix_time.value_or(first);
}

std::optional<Candidates> find_candidates(const CommitQuery& query, const UnreadCommits& unread,
                                          std::span<const TimeTableEntry> table) {
  const std::optional<LsnRange> lsns = query.intersect_lsns(unread.lsns);
  if (!lsns) return std::nullopt;
  if (!query.has_time_bound() || table.empty() || table.back().last_lsn < lsns->last)
    return Candidates{*lsns};
  Lsn next_lsn{1};
  for (const TimeTableEntry& entry : table) {
    const Lsn first_lsn = std::exchange(next_lsn, entry.last_lsn + 1);
    const LsnRange part{std::max(first_lsn, lsns->first), std::min(entry.last_lsn, lsns->last)};
    // A batch between two commits of a run belongs to that run, and bounds the times on both of its sides.
    const bool has_previous = entry.is_ordered && first_lsn < unread.lsns.first;
    const bool has_next = entry.is_ordered && entry.last_lsn > unread.lsns.last;
    if (part.first <= part.last &&
        query.overlaps_times(has_previous ? unread.previous_unix_time : entry.min_unix_time,
                             has_next ? unread.next_unix_time : entry.max_unix_time)) {
      return Candidates{part, entry};
    }
  }
  return std::nullopt;
}

}  // namespace rwal
