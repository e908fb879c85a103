#include "simulation/simulation.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace rwal::simulation {
namespace {

TEST(SimulationTest, FixedSeedsPassAndReachEveryEvent) {
  constexpr uint64_t kMinSeedCount = 600;
  // The rarest event occurs in 0.7% of the seeds, and each change of the protocol selects other ones.
  constexpr uint64_t kMaxSeedCount = 3000;
  Counters totals;
  uint64_t seed_count = 0;
  while (seed_count < kMinSeedCount || (seed_count < kMaxSeedCount && !list_missing_events(totals).empty())) {
    const uint64_t seed = ++seed_count;
    const SimulationResult result = run_simulation(seed);
    EXPECT_EQ(result.violation, "") << "replay with: rwal-simulate --trace --seed " << seed;
    for (const auto& [name, count] : result.counters) totals[name] += count;
  }
  EXPECT_THAT(list_missing_events(totals), testing::IsEmpty());
  EXPECT_GE(totals["commit.confirmed"], 200 * seed_count);
  EXPECT_GE(totals["epoch.changed"], 3 * seed_count);
}

uint32_t compute_trace_checksum(uint64_t seed) {
  uint32_t checksum = 0;
  run_simulation(seed, [&](std::string_view line) { checksum = compute_crc32c(line, checksum); });
  return checksum;
}

TEST(SimulationTest, TraceDependsOnlyOnSeed) {
  uint32_t previous_checksum = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const uint32_t checksum = compute_trace_checksum(seed);
    EXPECT_EQ(compute_trace_checksum(seed), checksum) << "seed=" << seed;
    EXPECT_NE(std::exchange(previous_checksum, checksum), checksum) << "seed=" << seed;
  }
}

TEST(SimulationTest, TracingDoesNotChangeTheRun) {
  EXPECT_EQ(run_simulation(1, [](std::string_view) {}).counters, run_simulation(1).counters);
}

}  // namespace
}  // namespace rwal::simulation
