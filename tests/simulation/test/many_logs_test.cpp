#include "simulation/many_logs.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace rwal::simulation {
namespace {

TEST(ManyLogSimulationTest, FixedSeedsPassAndReachEveryEvent) {
  Counters totals;
  for (uint64_t seed = 1; seed <= 80; ++seed) {
    const SimulationResult result = run_many_log_simulation(seed);
    EXPECT_EQ(result.violation, "") << "replay with: rwal-simulate --many-logs --trace --seed " << seed;
    for (const auto& [name, count] : result.counters) totals[name] += count;
  }
  EXPECT_THAT(list_missing_many_log_events(totals), testing::IsEmpty());
}

TEST(ManyLogSimulationTest, ReplicasMoveDuringFaults) {
  Counters totals;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const SimulationResult result = run_move_simulation(seed);
    EXPECT_EQ(result.violation, "") << "replay with: rwal-simulate --moves --trace --seed " << seed;
    for (const auto& [name, count] : result.counters) totals[name] += count;
  }
  EXPECT_THAT(list_missing_move_events(totals), testing::IsEmpty());
}

TEST(ManyLogSimulationTest, TraceDependsOnlyOnSeed) {
  const auto compute_checksum = [] {
    uint32_t checksum = 0;
    run_many_log_simulation(1, [&](std::string_view line) { checksum = compute_crc32c(line, checksum); });
    return checksum;
  };
  EXPECT_EQ(compute_checksum(), compute_checksum());
}

}  // namespace
}  // namespace rwal::simulation
