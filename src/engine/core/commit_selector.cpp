#include "engine/core/commit_selector.h"

#include <algorithm>
#include <utility>

namespace rwal {

Result<CommitSelector::Selection> CommitSelector::select_commit(Lsn lsn, std::span<const Record> records) {
  if (lsn > known_lsn_) return Selection::kNeedsInfo;
  const bool is_selected = has_prefix(records);
  const Selection selection = is_selected ? Selection::kApply : Selection::kSkip;
  if (periods_.empty()) {
    has_unverified_selection_ = true;
    return selection;
  }
  // The first active instance has also applied the commits before its period.
  const size_t index =
      std::ranges::upper_bound(periods_.begin() + 1, periods_.end(), lsn, {}, &PrefixPeriod::first_lsn) -
      periods_.begin() - 1;
  const std::optional<std::string>& active_prefix = periods_[index].commit_prefix;
  if (!active_prefix || records.front().starts_with(*active_prefix) == is_selected) return selection;
  if (is_selected && (follows_periods_ || is_skipped_by_successor(index, lsn, records.front())))
    return Selection::kSkip;
  return make_error(
      ErrorCode::kInvalidArgument,
      "commit_prefix={:?} would {} lsn={}, which the active instance {} with commit_prefix={:?}{}",
      commit_prefix_, is_selected ? "apply" : "skip", lsn, is_selected ? "skipped" : "applied",
      *active_prefix, is_selected && index == 0 ? kMistypedPrefixAdvice : "");
}

bool CommitSelector::is_skipped_by_successor(size_t period_index, Lsn lsn, Record first_record) const {
  // A successor of release 0.3 may have applied a commit that precedes all periods.
  if (lsn < periods_[period_index].first_lsn) return false;
  return std::ranges::any_of(std::span(periods_).subspan(period_index + 1), [&](const PrefixPeriod& period) {
    return period.commit_prefix && first_record.starts_with(*period.commit_prefix);
  });
}

Result<void> CommitSelector::update_info(const EngineInfo& info) {
  if (info.commit_lsn < known_lsn_) return {};
  known_lsn_ = info.commit_lsn;
  periods_ = info.periods;
  if (periods_.empty() || !std::exchange(has_unverified_selection_, false)) return {};
  const std::string active_prefix = periods_.front().commit_prefix.value_or(commit_prefix_);
  if (active_prefix == commit_prefix_) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "this instance has selected commits before lsn={} with commit_prefix={:?}, but the first "
                    "active instance with commit_prefix={:?}; start it without its checkpoint",
                    periods_.front().first_lsn, commit_prefix_, active_prefix);
}

}  // namespace rwal
