#include "protocol/engine_status.h"

#include <algorithm>
#include <array>

namespace rwal {

std::string_view get_instance_state_name(InstanceState state) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"stopped", "stalled", "lagging", "following", "taking_over", "active"});
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unrecognized";
}

uint64_t EngineStatus::count_instances(InstanceState state) const {
  return std::ranges::count(instances, state, &InstanceStatus::state);
}

std::vector<std::string> EngineStatus::list_duplicate_names() const {
  std::vector<std::string> names;
  for (const InstanceStatus& status : instances) {
    if (status.is_duplicate && (names.empty() || names.back() != status.instance))
      names.push_back(status.instance);
  }
  return names;
}

}  // namespace rwal
