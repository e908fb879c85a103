#include <gtest/gtest.h>

#include "simulation/fault_injector.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// On real machines, a handshake takes up to 4 ms and a small frame about 20 us.
constexpr int kFramesPerHandshake = 200;
constexpr Duration kSteadyLoadInterval = 5ms;

/// Gives each node `factor` times the CPU and bandwidth that the busiest one uses.
void limit_capacity(HealthyCluster& healthy, double factor) {
  SimulatedNetwork& network = healthy.world.network;
  const size_t node_count = healthy.cluster.hosts.size();
  for (size_t index = 0; index < node_count; ++index) network.take_usage(index);
  healthy.world.scheduler.run_for(1s);
  HostUsage peak;
  for (size_t index = 0; index < node_count; ++index) {
    const HostUsage usage = network.take_usage(index);
    peak = {std::max(peak.frame_count, usage.frame_count), std::max(peak.sent_bytes, usage.sent_bytes)};
  }
  const auto frame_time =
      std::chrono::duration_cast<Duration>(1s / (factor * static_cast<double>(peak.frame_count)));
  for (size_t index = 0; index < node_count; ++index) {
    network.set_capacity(index, {frame_time, kFramesPerHandshake * frame_time,
                                 static_cast<uint64_t>(factor * static_cast<double>(peak.sent_bytes))});
  }
}

/// Returns true if, within `timeout`, the cluster confirms every commit of 4 s, which exceeds their timeout.
bool returns_to_load(HealthyCluster& healthy, Duration timeout) {
  for (const TimePoint deadline = healthy.world.get_time() + timeout; healthy.world.get_time() < deadline;) {
    const uint64_t unconfirmed_count = healthy.writer.get_unconfirmed_count();
    if (healthy.wait_for_confirmation(4s) && healthy.writer.get_unconfirmed_count() == unconfirmed_count &&
        healthy.get_status().can_fail_over) {
      return true;
    }
  }
  return false;
}

void pause_nodes(HealthyCluster& healthy, std::pair<Role, Role> roles) {
  for (const Role role : {roles.first, roles.second}) healthy.get_host(role).pause_process(1s);
  healthy.world.scheduler.run_for(1s);
}

class SpareCapacityTest : public testing::TestWithParam<size_t> {};

TEST_P(SpareCapacityTest, ReturnsToItsLoadAfterTwoNodesWerePaused) {
  for (const auto& roles : {std::pair(Role::kPrimary, Role::kStandby),
                            {Role::kPrimary, Role::kSpare},
                            {Role::kStandby, Role::kSpare}}) {
    for (uint64_t seed = 1; seed <= 2; ++seed) {
      SCOPED_TRACE(
          fmt::format("seed={} roles={},{}", seed, get_role_name(roles.first), get_role_name(roles.second)));
      HealthyCluster healthy(seed, kSteadyLoadInterval, GetParam());
      limit_capacity(healthy, 1.25);
      pause_nodes(healthy, roles);
      EXPECT_TRUE(healthy.wait_for_confirmation(5s));
      EXPECT_TRUE(returns_to_load(healthy, 60s));
    }
  }
}

TEST_P(SpareCapacityTest, ReturnsToItsLoadAfterRandomFaults) {
  const char* seed_count = secure_getenv("RWAL_SEED_COUNT");
  for (uint64_t seed = 1; seed <= (seed_count != nullptr ? std::stoull(seed_count) : 8); ++seed) {
    SCOPED_TRACE(seed);
    HealthyCluster healthy(seed, kSteadyLoadInterval, GetParam());
    limit_capacity(healthy, 1.25);
    FaultInjector injector(healthy.cluster);
    healthy.world.scheduler.run_for(3s);
    injector.heal();
    EXPECT_TRUE(returns_to_load(healthy, 60s));
  }
}

TEST_P(SpareCapacityTest, CheckFailsIfNodesReplaceProgressingHandshakes) {
  HealthyCluster healthy(1, kSteadyLoadInterval, GetParam());
  limit_capacity(healthy, 1.25);
  healthy.world.network.hide_progress();
  ASSERT_TRUE(returns_to_load(healthy, 8s));
  pause_nodes(healthy, {Role::kPrimary, Role::kStandby});
  EXPECT_FALSE(returns_to_load(healthy, 60s));
}

TEST_P(SpareCapacityTest, CheckFailsWithTooLittleCapacity) {
  HealthyCluster healthy(1, kSteadyLoadInterval, GetParam());
  limit_capacity(healthy, 0.3);
  healthy.world.scheduler.run_for(8s);
  EXPECT_FALSE(returns_to_load(healthy, 8s));
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, SpareCapacityTest, testing::Values(3, 5));

}  // namespace
}  // namespace rwal::simulation
