#include "simulation/simulated_clocks.h"

#include <algorithm>

namespace rwal::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTrueOffset = std::chrono::years(50);

}  // namespace

SimulatedClocks::SimulatedClocks(uint64_t seed, const std::map<std::string, std::string>& racks)
    : random_(~seed) {
  for (const auto& [node, rack] : racks)
    clocks_[node] = {random_.draw_bool(0.5) ? 0.05 : 0, kTrueOffset, kTrueOffset};
}

Duration SimulatedClocks::draw_offset(const std::string& node) {
  Clock& clock = clocks_.at(node);
  if (random_.draw_bool(clock.step_probability))
    clock.offset = kTrueOffset + random_.draw_element<Duration>({-1h, -2s, -300ms, 0s, 0s, 300ms, 5s, 1h});
  clock.max_offset = std::max(clock.max_offset, clock.offset);
  clock.was_wrong |= clock.offset != kTrueOffset;
  return clock.offset;
}

Duration SimulatedClocks::get_highest_shared_offset() const {
  Duration highest{};
  Duration second_highest{};
  for (const auto& [node, clock] : clocks_) {
    second_highest = std::max(second_highest, std::min(highest, clock.max_offset));
    highest = std::max(highest, clock.max_offset);
  }
  return second_highest;
}

std::optional<Duration> SimulatedClocks::find_majority_offset() const {
  const auto wrong_count =
      std::ranges::count_if(clocks_, [](const auto& entry) { return entry.second.was_wrong; });
  return wrong_count <= 1 ? std::optional(kTrueOffset) : std::nullopt;
}

}  // namespace rwal::simulation
