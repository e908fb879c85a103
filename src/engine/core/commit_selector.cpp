#include "engine/core/commit_selector.h"

#include <algorithm>

namespace rwal {

Result<CommitSelector::Selection> CommitSelector::select_commit(Lsn lsn,
                                                                std::span<const Record> records) const {
  if (lsn > known_lsn_) return Selection::kNeedsInfo;
  const bool is_selected = has_prefix(records);
  const auto next_period = std::ranges::upper_bound(periods_, lsn, {}, &PrefixPeriod::first_lsn);
  if (next_period == periods_.begin() || !std::prev(next_period)->commit_prefix)
    return is_selected ? Selection::kApply : Selection::kSkip;
  // An instance with a shorter prefix must not apply what the active instance has skipped.
  const std::string& active_prefix = *std::prev(next_period)->commit_prefix;
  if (!records.front().starts_with(active_prefix)) return Selection::kSkip;
  if (is_selected) return Selection::kApply;
  return make_error(
      ErrorCode::kInvalidArgument,
      "commit_prefix={:?} would skip lsn={}, which the active instance applied with commit_prefix={:?}",
      commit_prefix_, lsn, active_prefix);
}

void CommitSelector::update_info(const EngineInfo& info) {
  if (info.commit_lsn < known_lsn_) return;
  known_lsn_ = info.commit_lsn;
  periods_ = info.periods;
}

}  // namespace rwal
