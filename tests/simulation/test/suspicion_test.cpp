#include <gtest/gtest.h>

#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// Has measured its nodes for long enough to use the shortest timeouts.
struct CalibratedCluster : HealthyCluster {
  // The budget holds all commits of a latency test, because the simulated consumer may release none.
  CalibratedCluster()
      : HealthyCluster(1, /*commit_interval=*/4ms, 3, /*record_bytes=*/500, /*log_budget=*/32 * kMiB) {
    world.scheduler.run_for(6s);
    writer.take_max_latency();
  }

  Duration measure_max_latency() {
    world.scheduler.run_for(1s);
    EXPECT_EQ(writer.get_unconfirmed_count(), 0);
    return writer.take_max_latency();
  }
  uint64_t count_epoch_changes() { return world.counters["epoch.changed"]; }
};

class EarlyFailoverTest : public testing::TestWithParam<Role> {
 protected:
  CalibratedCluster simulation_;
  NodeHost& host_ = simulation_.get_host(GetParam());
};

TEST_P(EarlyFailoverTest, ReplacesFrozenMember) {
  host_.pause_process(5s);
  EXPECT_LT(simulation_.measure_max_latency(), 70ms);
  EXPECT_EQ(simulation_.count_epoch_changes(), 1);
}

TEST_P(EarlyFailoverTest, ReplacesFrozenMemberOfIdleCluster) {
  simulation_.writer.set_enabled(false);
  simulation_.world.scheduler.run_for(2s);
  host_.pause_process(5s);
  simulation_.writer.set_enabled(true);
  EXPECT_LT(simulation_.measure_max_latency(), 200ms);
  EXPECT_EQ(simulation_.count_epoch_changes(), 1);
}

TEST_P(EarlyFailoverTest, ReplacesMemberWhoseOutputIsLost) {
  for (const NodeHost& other : simulation_.cluster.hosts)
    simulation_.world.network.block_link(host_.get_index(), other.get_index(), 5s);
  EXPECT_LT(simulation_.measure_max_latency(), 70ms);
}

TEST_P(EarlyFailoverTest, ReplacesMemberWhoseInputIsLost) {
  for (const NodeHost& other : simulation_.cluster.hosts)
    simulation_.world.network.block_link(other.get_index(), host_.get_index(), 5s);
  EXPECT_LT(simulation_.measure_max_latency(), 100ms);
}

TEST_P(EarlyFailoverTest, SeparatesMembersThatLoseOnlyEachOther) {
  const NodeHost& other =
      simulation_.get_host(GetParam() == Role::kPrimary ? Role::kStandby : Role::kPrimary);
  simulation_.world.network.block_link(host_.get_index(), other.get_index(), 5s);
  EXPECT_LT(simulation_.measure_max_latency(), 100ms);
  EXPECT_EQ(simulation_.count_epoch_changes(), 1);
}

TEST_P(EarlyFailoverTest, ReplacesMemberWithStalledDisk) {
  host_.get_disk().stall_for(5s);
  EXPECT_LT(simulation_.measure_max_latency(), 60ms);
  EXPECT_EQ(simulation_.count_epoch_changes(), 1);
}

INSTANTIATE_TEST_SUITE_P(Members, EarlyFailoverTest, testing::Values(Role::kPrimary, Role::kStandby));

TEST(FalseSuspicionTest, PausesOf30MillisecondsChangeNoEpoch) {
  CalibratedCluster simulation;
  Random& random = simulation.world.random;
  for (int count = 0; count < 20; ++count) {
    simulation.cluster.hosts[random.draw_index(3)].pause_process(30ms);
    simulation.world.scheduler.run_for(random.draw_duration(50ms, 2s));
  }
  EXPECT_EQ(simulation.count_epoch_changes(), 0);
}

TEST(FalseSuspicionTest, OneFalseAlarmPreventsTheNextOnes) {
  CalibratedCluster simulation;
  for (int count = 0; count < 8; ++count) {
    simulation.get_host(Role::kPrimary).pause_process(80ms);
    simulation.world.scheduler.run_for(3s);
  }
  EXPECT_EQ(simulation.count_epoch_changes(), 1);
  EXPECT_GT(simulation.get_status().suspicion_timeout, 100ms);
}

TEST(FalseSuspicionTest, NodesThatPauseTogetherChangeNoEpoch) {
  CalibratedCluster simulation;
  Duration duration = 150ms;
  for (NodeHost& host : simulation.cluster.hosts) host.pause_process(duration += 10ms);
  simulation.world.scheduler.run_for(1s);
  EXPECT_EQ(simulation.count_epoch_changes(), 0);
}

TEST(FalseSuspicionTest, DisksThatStallTogetherChangeNoEpoch) {
  for (const Duration stall : {100ms, 300ms}) {
    CalibratedCluster simulation;
    Duration duration = stall;
    for (NodeHost& host : simulation.cluster.hosts) host.get_disk().stall_for(duration += 3ms);
    simulation.world.scheduler.run_for(1s);
    EXPECT_EQ(simulation.count_epoch_changes(), 0) << to_seconds(stall);
  }
}

TEST(FalseSuspicionTest, StreamsShowThatNodesRunWithoutTheirHeartbeats) {
  CalibratedCluster simulation;
  const auto is_node_heartbeat = [](const Message& message, size_t /*byte_count*/) {
    return std::holds_alternative<NodeHeartbeat>(message);
  };
  simulation.world.network.set_link_fault(simulation.get_host(Role::kPrimary).get_index(),
                                          simulation.get_host(Role::kStandby).get_index(),
                                          {.drops_frame = is_node_heartbeat});
  EXPECT_LT(simulation.measure_max_latency(), 10ms);
  EXPECT_EQ(simulation.count_epoch_changes(), 0);
}

TEST(FalseSuspicionTest, NodeWithoutCommitsWaitsForMostOfFailureTimeout) {
  CalibratedCluster simulation;
  simulation.writer.set_enabled(false);
  simulation.world.scheduler.run_for(2s);
  simulation.get_host(Role::kPrimary).pause_process(180ms);
  simulation.world.scheduler.run_for(1s);
  EXPECT_EQ(simulation.count_epoch_changes(), 0);
}

}  // namespace
}  // namespace rwal::simulation
