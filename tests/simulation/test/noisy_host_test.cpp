#include "simulation/test/many_log_fixture.h"

namespace rwal::simulation {
namespace {

/// The nodes share a host that withholds their CPU time.
class NoisyHostTest : public ManyLogFixture {
 protected:
  NoisyHostTest() : ManyLogFixture(create_scenario(), /*writer_offset=*/2ms) {
    // The suspicion timeouts reach their minimum.
    world_.scheduler.run_for(1s);
  }

  /// Pauses each node for `duration` once, in turn.
  void pause_each_node(Duration duration) {
    for (NodeHost& host : cluster_->hosts) {
      host.pause_process(duration);
      world_.scheduler.run_for(duration + 300ms);
    }
  }
};

TEST_F(NoisyHostTest, EpochsStopChangingOnceTwoNodesHaveReturnedFromLongPauses) {
  pause_each_node(400ms);
  const uint64_t change_count = get_change_count();
  // Each node is a member of a third of the logs, and of half of them after the first failover.
  EXPECT_LE(change_count, logs_.size() / 3 + logs_.size() / 2);
  pause_each_node(400ms);
  EXPECT_EQ(get_change_count(), change_count);
}

TEST_F(NoisyHostTest, FailedNodeIsReplacedWithinFourFailureTimeoutsAndSoonerAfterTheNoise) {
  pause_each_node(600ms);
  NodeHost& busy_host =
      *std::ranges::max_element(cluster_->hosts, {}, [&](const NodeHost& host) { return count_roles(host); });
  busy_host.pause_process(3s);
  EXPECT_LT(measure_max_latency(2s), 1100ms);
  EXPECT_EQ(count_roles(busy_host), 0);

  world_.scheduler.run_for(30s);
  std::ranges::max_element(cluster_->hosts, {}, [&](const NodeHost& host) {
    return count_roles(host);
  })->pause_process(3s);
  EXPECT_LT(measure_max_latency(1s), 70ms);
}

TEST_F(NoisyHostTest, PauseOfASurvivorDuringAFailoverChangesNoFurtherEpoch) {
  const size_t role_count = count_roles(get_first_host());
  get_first_host().pause_process(5s);
  world_.scheduler.run_for(300ms);
  cluster_->hosts[1].pause_process(120ms);
  world_.scheduler.run_for(1s);
  EXPECT_EQ(get_change_count(), role_count);
}

TEST_F(NoisyHostTest, StallOfADiskThatHasLostItsRolesDoesNotDelayTheNextFailover) {
  for (int count = 0; count < 2; ++count) {
    get_first_host().get_disk().stall_for(400ms);
    world_.scheduler.run_for(count == 0 ? 2s : 1s);
  }
  cluster_->hosts[1].pause_process(5s);
  EXPECT_LT(measure_max_latency(1s), 70ms);
}

TEST_F(NoisyHostTest, DelaysOfAFlushThreadAreNoRecurringStallsWhileAllHandlersAreDelayedToo) {
  // A disk without a pending flush shows only the rest of a stall.
  const SteadyWriter busy_writer(world_, /*interval=*/5ms, /*record_bytes=*/100, logs_.front());
  for (int round = 0; round < 8; ++round) {
    for (NodeHost& host : cluster_->hosts) host.pause_process(70ms);
    world_.scheduler.run_for(400ms);
    get_first_host().get_disk().stall_for(50ms);
    world_.scheduler.run_for(200ms);
  }
  EXPECT_EQ(get_change_count(), 0);
}

}  // namespace
}  // namespace rwal::simulation
