#include "replica/log/request_table.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr uint64_t kResultIndexGranularity = kMaxRequestResultCount / 8;

/// Returns the number of expired elements.
template <typename Element>
uint64_t append_bounded(std::deque<Element>& elements, const Element& element, size_t max_count) {
  elements.push_back(element);
  if (elements.size() <= max_count) return 0;
  elements.pop_front();
  return 1;
}

}  // namespace

void RequestTable::apply_record(const RequestRecord& record, Duration unix_time) {
  expired_result_count += append_bounded(results, record.result, kMaxRequestResultCount);
  if (!record.change) return;
  expired_change_count += append_bounded(changes, *record.change, kMaxAdminChangeCount);
  changes.back().unix_time = unix_time;
}

const RequestResult* RequestTable::find_result(uint64_t token) const {
  const auto result = std::find_if(results.rbegin(), results.rend(),
                                   [&](const RequestResult& candidate) { return candidate.token == token; });
  return result == results.rend() ? nullptr : &*result;
}

uint64_t RequestTable::get_min_result_index() const {
  return (expired_result_count + results.size()) / kResultIndexGranularity * kResultIndexGranularity;
}

}  // namespace rwal
