#include "replica/log/lineage.h"

#include <algorithm>

namespace rwal {

bool Lineage::apply_epoch_start(std::span<const EpochHistoryEntry> history) {
  if (history.size() < 2 || history.back().start.log_id == LogId{}) return false;
  // An epoch whose start was lost in a gap of the archive has no log_id.
  const auto previous = std::next(history.rbegin());
  const auto named = std::find_if(
      previous, history.rend(), [](const EpochHistoryEntry& entry) { return entry.start.log_id != LogId{}; });
  RelatedBranch parent{.shared_lsn = history.back().first_lsn - 1};
  if (named != history.rend()) {
    parent.log_id = named->start.log_id;
    // The gap may also hide the fork, so only the commits before the last named epoch are certainly shared.
    if (named != previous) parent.shared_lsn = named->first_lsn - 1;
  }
  if (parent.log_id == history.back().start.log_id) return false;
  for (RelatedBranch& branch : branches) branch.shared_lsn = std::min(branch.shared_lsn, parent.shared_lsn);
  branches.push_back(parent);
  return true;
}

Result<void> Lineage::check_position(LogId own_id, LogId named_id, Lsn lsn) const {
  if (named_id == own_id) return {};
  if (named_id == LogId{}) {
    const auto first_fork = std::ranges::min_element(branches, {}, &RelatedBranch::shared_lsn);
    if (first_fork == branches.end() || lsn <= first_fork->shared_lsn) return {};
    return make_error(
        ErrorCode::kLogMismatch,
        "lsn={} has no log_id, and the log was forked after lsn={}; if this position was read or "
        "committed on the current branch, name log_id={:016x} with --log-id or RWAL_LOG_ID",
        lsn, first_fork->shared_lsn, own_id);
  }
  const auto branch = std::ranges::find(branches, named_id, &RelatedBranch::log_id);
  if (branch == branches.end()) {
    return make_error(ErrorCode::kLogMismatch,
                      "the position has log_id={:016x}, which is not related to the current log_id={:016x}",
                      named_id, own_id);
  }
  if (lsn <= branch->shared_lsn) return {};
  return make_error(
      ErrorCode::kLogMismatch,
      "lsn={} of log_id={:016x} is not in the current log_id={:016x}: the log was forked after lsn={}", lsn,
      named_id, own_id, branch->shared_lsn);
}

Result<void> Lineage::check_absent_commit(LogId own_id, LogId named_id, const CommitId& commit_id) const {
  if (named_id == own_id || branches.empty()) return {};
  return make_error(
      ErrorCode::kLogMismatch,
      "generation={} sequence={} may have been confirmed on another branch, because the log was "
      "forked after lsn={}; name log_id={:016x} for its outcome on the current branch",
      commit_id.generation, commit_id.sequence, branches.back().shared_lsn, own_id);
}

}  // namespace rwal
