#include "replica/log/engine_table.h"

#include <algorithm>

namespace rwal {

void EngineTable::apply_prefix(const EnginePrefixRecord& record) {
  std::vector<PrefixPeriod>* longest = &periods[record.engine];
  longest->push_back(record.period);
  size_t extra_count = 0;
  for (auto& [engine, engine_periods] : periods) {
    extra_count += subtract_saturating(engine_periods.size(), 2);
    if (engine_periods.size() > longest->size()) longest = &engine_periods;
  }
  if (extra_count <= kMaxExtraPeriodCount) return;
  std::optional<std::string>& oldest = longest->front().commit_prefix;
  const std::optional<std::string>& next = longest->at(1).commit_prefix;
  if (!oldest) oldest = next;
  if (oldest && next) oldest->erase(std::ranges::mismatch(*oldest, *next).in1, oldest->end());
  longest->erase(longest->begin() + 1);
}

}  // namespace rwal
