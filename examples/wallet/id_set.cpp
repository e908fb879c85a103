#include "id_set.h"

#include <algorithm>
#include <functional>

namespace rwal::wallet {

void IdSet::add_range(IdRange range) {
  if (range.start_id == range.end_id) return;
  auto next = end_ids_.upper_bound(range.start_id);
  const bool extends_previous = next != end_ids_.begin() && std::prev(next)->second >= range.start_id;
  uint64_t& end_id =
      (extends_previous ? std::prev(next) : end_ids_.emplace_hint(next, range.start_id, 0))->second;
  end_id = std::max(end_id, range.end_id);
  for (; next != end_ids_.end() && next->first <= end_id; next = end_ids_.erase(next))
    end_id = std::max(end_id, next->second);
  if (end_ids_.size() > 2 * kRetainedGapCount) fill_narrow_gaps();
}

bool IdSet::contains(uint64_t id) const {
  const auto next = end_ids_.upper_bound(id);
  return next != end_ids_.begin() && id < std::prev(next)->second;
}

std::vector<IdRange> IdSet::list_ranges() const {
  std::vector<IdRange> ranges;
  ranges.reserve(end_ids_.size());
  for (const auto& [start_id, end_id] : end_ids_) ranges.push_back({start_id, end_id});
  return ranges;
}

void IdSet::fill_narrow_gaps() {
  // The width of each gap, and the start of the range after it. Of equal gaps, the higher ones remain.
  std::vector<std::pair<uint64_t, uint64_t>> gaps;
  for (auto range = std::next(end_ids_.begin()); range != end_ids_.end(); ++range)
    gaps.emplace_back(range->first - std::prev(range)->second, range->first);
  const auto narrow_gaps = gaps.begin() + kRetainedGapCount;
  std::ranges::nth_element(gaps, narrow_gaps, std::greater());
  for (auto gap = narrow_gaps; gap != gaps.end(); ++gap) {
    const auto range = end_ids_.find(gap->second);
    std::prev(range)->second = range->second;
    end_ids_.erase(range);
  }
}

}  // namespace rwal::wallet
