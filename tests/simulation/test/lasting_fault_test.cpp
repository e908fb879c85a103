#include <gtest/gtest.h>

#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

constexpr Duration kFaultDuration = 1000s;
constexpr Duration kLowRateInterval = 50ms;

bool is_above_mtu(const Message& /*message*/, size_t byte_count) { return byte_count > 1400; }

bool has_batches(const Message& message, size_t /*byte_count*/) {
  return std::holds_alternative<StreamBatches>(message);
}

void set_fault_between(HealthyCluster& simulation, Role first, Role second, const LinkFault& fault) {
  simulation.world.network.set_link_fault(simulation.get_host(first).get_index(),
                                          simulation.get_host(second).get_index(), fault);
}

class LastingFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LastingFaultTest, CommitsResumeWhileAMemberOfUnequalNodesHasFailed) {
  const uint64_t seed = GetParam();
  HealthyCluster simulation(seed, kLowRateInterval, /*node_count=*/3 + seed % 2);
  Random& random = simulation.world.random;
  for (NodeHost& host : simulation.cluster.hosts)
    host.get_disk().set_flush_latency(random.draw_element<Duration>({100us, 5ms, 20ms, 50ms}));
  simulation.world.scheduler.run_for(random.draw_duration(500ms, 4s));
  NodeHost& member = simulation.get_host(random.draw_element({Role::kPrimary, Role::kStandby}));
  if (random.draw_bool(0.7)) {
    member.get_disk().stall_for(kFaultDuration);
  } else {
    member.pause_process(kFaultDuration);
  }
  simulation.world.scheduler.run_for(3s);
  const uint64_t change_count = simulation.world.counters["epoch.changed"];
  for (int second = 0; second < 4; ++second) EXPECT_TRUE(simulation.wait_for_confirmation(1s));
  // A slow member may still be replaced by the fourth node.
  EXPECT_LE(simulation.world.counters["epoch.changed"], change_count + seed % 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastingFaultTest, testing::Range<uint64_t>(0, 60));

TEST(UnequalDiskTest, StalledMemberIsReplacedBesideASlowMember) {
  for (const Role role : {Role::kPrimary, Role::kStandby}) {
    HealthyCluster simulation(1, kLowRateInterval);
    for (const Role member : {Role::kPrimary, Role::kStandby})
      simulation.get_host(member).get_disk().set_flush_latency(10ms);
    simulation.world.scheduler.run_for(3s);
    ASSERT_TRUE(simulation.get_status().can_fail_over);
    simulation.get_host(role).get_disk().stall_for(kFaultDuration);
    EXPECT_TRUE(simulation.wait_for_confirmation(1s));
    simulation.world.scheduler.run_for(5s);
    EXPECT_EQ(simulation.world.counters["epoch.changed"], 1);
  }
}

void disconnect_hosts(HealthyCluster& simulation, const NodeHost& first, const NodeHost& second) {
  simulation.world.network.block_link(first.get_index(), second.get_index(), kFaultDuration);
  simulation.world.network.block_link(second.get_index(), first.get_index(), kFaultDuration);
}

TEST(DisconnectedSpareTest, StandbyReplacesAStalledPrimaryThatDoesNotReachTheSpare) {
  HealthyCluster simulation(1, kLowRateInterval);
  NodeHost& primary = simulation.get_host(Role::kPrimary);
  disconnect_hosts(simulation, primary, simulation.get_host(Role::kSpare));
  simulation.world.scheduler.run_for(3s);
  ASSERT_EQ(simulation.world.counters["epoch.changed"], 0);
  primary.get_disk().stall_for(kFaultDuration);
  simulation.world.scheduler.run_for(100ms);
  EXPECT_TRUE(simulation.wait_for_confirmation(3s));
  simulation.world.scheduler.run_for(5s);
  EXPECT_EQ(simulation.world.counters["epoch.changed"], 1);
}

TEST(DisconnectedSpareTest, StandbyKeepsFeedingASpareThatThePrimaryHasLost) {
  HealthyCluster simulation(1, kLowRateInterval);
  NodeHost& spare = simulation.get_host(Role::kSpare);
  disconnect_hosts(simulation, simulation.get_host(Role::kPrimary), spare);
  simulation.world.scheduler.run_for(5s);
  EXPECT_LE(simulation.get_status().commit_lsn - spare.get_status().commit_lsn, 2);
  EXPECT_EQ(simulation.world.counters["epoch.changed"], 0);
}

TEST(DisconnectedSpareTest, StandbyReplacesAStalledPrimaryThatNamesAnUnreachableSpare) {
  for (const size_t spare_index : {0, 1}) {
    HealthyCluster simulation(1, kLowRateInterval, /*node_count=*/4);
    NodeHost& primary = simulation.get_host(Role::kPrimary);
    std::vector<const NodeHost*> spares;
    for (NodeHost& host : simulation.cluster.hosts) {
      if (host.get_status().role != Role::kSpare) continue;
      // The primary names the next standby only if no spare is healthy.
      host.get_disk().set_flush_latency(65ms);
      spares.push_back(&host);
    }
    disconnect_hosts(simulation, primary, *spares.at(spare_index));
    disconnect_hosts(simulation, simulation.get_host(Role::kStandby), *spares.at(1 - spare_index));
    simulation.world.scheduler.run_for(3s);
    primary.get_disk().stall_for(kFaultDuration);
    simulation.world.scheduler.run_for(100ms);
    EXPECT_TRUE(simulation.wait_for_confirmation(5s));
  }
}

TEST(UnequalDiskTest, TwoSlowMembersAreReplacedOnlyByTwoFastSpares) {
  for (const size_t node_count : {3, 4}) {
    HealthyCluster simulation(1, kLowRateInterval, node_count);
    for (const Role member : {Role::kPrimary, Role::kStandby})
      simulation.get_host(member).get_disk().set_flush_latency(20ms);
    simulation.world.scheduler.run_for(10s);
    EXPECT_EQ(simulation.world.counters["epoch.changed"], node_count == 4 ? 2 : 0);
  }
}

TEST(UnequalDiskTest, SilentStreamIsReplacedWhileAllDisksAreSlow) {
  for (const Duration latency : {40ms, 150ms}) {
    HealthyCluster simulation(1, kLowRateInterval);
    for (NodeHost& host : simulation.cluster.hosts) host.get_disk().set_flush_latency(latency);
    simulation.world.scheduler.run_for(3s);
    set_fault_between(simulation, Role::kPrimary, Role::kStandby, {.drops_frame = has_batches});
    simulation.world.scheduler.run_for(500ms);
    set_fault_between(simulation, Role::kPrimary, Role::kStandby, {});
    EXPECT_TRUE(simulation.wait_for_confirmation(10s));
  }
}

TEST(SlowFlushTest, DisksWithLongFlushesCarryTheWholeLoad) {
  Scenario scenario = HealthyCluster::create_scenario(3, /*log_budget=*/256 * kMiB);
  scenario.node_options.max_cache_bytes = ReplicaOptions().max_cache_bytes;
  HealthyCluster simulation(1, scenario, /*commit_interval=*/2ms, /*record_bytes=*/7800);
  // A flush then takes 80-240 ms.
  for (NodeHost& host : simulation.cluster.hosts) host.get_disk().set_flush_latency(80ms);
  simulation.world.scheduler.run_for(8s);
  simulation.writer.take_max_latency();
  simulation.world.scheduler.run_for(4s);
  EXPECT_LT(simulation.writer.take_max_latency(), 600ms);
  EXPECT_GT(simulation.writer.get_progress_time(), simulation.world.get_time() - 600ms);
  EXPECT_EQ(simulation.world.counters["epoch.changed"], 0);
}

TEST(UnequalDiskTest, HandoverReplacesASilentConnectionToTheSpare) {
  HealthyCluster simulation(1, kLowRateInterval);
  NodeHost& primary = simulation.get_host(Role::kPrimary);
  NodeHost& standby = simulation.get_host(Role::kStandby);
  const size_t spare_index = simulation.get_host(Role::kSpare).get_index();
  const auto is_stream_start = [](const Message& message, size_t /*byte_count*/) {
    return std::holds_alternative<StartStream>(message);
  };
  simulation.world.network.set_link_fault(standby.get_index(), spare_index, {.drops_frame = is_stream_start});
  primary.get_disk().set_flush_latency(30ms);
  simulation.cluster.wait_until("no handover", [&] { return standby.get_status().role == Role::kCandidate; });
  simulation.world.scheduler.run_for(100ms);
  // Only the connection of the first attempt stays silent.
  simulation.world.network.set_link_fault(standby.get_index(), spare_index, {});
  simulation.world.scheduler.run_for(10s);
  EXPECT_EQ(primary.get_status().role, Role::kSpare);
  EXPECT_LE(simulation.world.counters["epoch.changed"], 2);
}

TEST(ReseedTest, OnlyPossibleStandbyDoesNotWaitForATrim) {
  Scenario scenario = HealthyCluster::create_scenario(2, 32 * kMiB);
  scenario.has_archive = true;
  World world(1, HealthyCluster::create_trace_sink(), scenario);
  prepare_world(world);
  Cluster cluster(world);
  // A node that lacks less than 16 MiB becomes the standby before its reseed.
  const SteadyWriter writer(world, 10ms, 7000);
  world.scheduler.run_for(60s);
  ASSERT_GT(cluster.hosts.front().get_status().first_lsn, Lsn{1});
  for (int round = 0; round < 3; ++round) {
    world.scheduler.run_for(3 * scenario.node_options.archive_interval);
    NodeHost& standby = *std::ranges::find(cluster.hosts, Role::kStandby,
                                           [](const NodeHost& host) { return host.get_status().role; });
    standby.cut_power(100ms);
    standby.get_disk().erase_files();
    const TimePoint start_time = world.get_time();
    world.scheduler.run_for(3s);
    ASSERT_GT(writer.get_progress_time(), start_time + 1s);
  }
}

TEST(FencedSpareTest, PrimaryPairsWithADistantSpareThatALostCandidateHasFenced) {
  HealthyCluster simulation(1, /*commit_interval=*/2ms, 3, /*record_bytes=*/7000, /*log_budget=*/128 * kMiB);
  const NodeHost& primary = simulation.get_host(Role::kPrimary);
  NodeHost& standby = simulation.get_host(Role::kStandby);
  NodeHost& spare = simulation.get_host(Role::kSpare);
  spare.cut_power(kFaultDuration);
  simulation.cluster.consumer.hold_checkpoint(kFaultDuration);
  simulation.world.scheduler.run_for(7s);
  SimulatedNetwork& network = simulation.world.network;
  for (const NodeHost* peer : {&standby, &spare}) {
    network.block_link(primary.get_index(), peer->get_index(), kFaultDuration);
    network.block_link(peer->get_index(), primary.get_index(), kFaultDuration);
  }
  network.set_link_fault(standby.get_index(), spare.get_index(), {.bytes_per_second = 1'000'000});
  spare.heal();
  simulation.cluster.wait_until("the standby does not fence the spare", [&] {
    return spare.get_status().fence_epoch > primary.get_status().fence_epoch;
  });
  standby.cut_power(kFaultDuration);
  simulation.world.scheduler.run_for(1s);
  network.heal();
  ASSERT_EQ(primary.get_status().role, Role::kPrimary);
  EXPECT_TRUE(simulation.wait_for_confirmation(10s));
}

TEST(LaggingSpareTest, ReturningPrimaryEndsTheWaitForTheCatchUp) {
  for (const bool is_restarted : {false, true}) {
    HealthyCluster simulation(1, /*commit_interval=*/2ms, 3, /*record_bytes=*/7000,
                              /*log_budget=*/128 * kMiB);
    NodeHost& primary = simulation.get_host(Role::kPrimary);
    NodeHost& spare = simulation.get_host(Role::kSpare);
    simulation.cluster.consumer.hold_checkpoint(kFaultDuration);
    for (const Role role : {Role::kPrimary, Role::kStandby})
      set_fault_between(simulation, role, Role::kSpare, {.bytes_per_second = 500'000});
    spare.cut_power(3s);
    simulation.world.scheduler.run_for(4s);
    is_restarted ? primary.kill_process(800ms) : primary.pause_process(800ms);
    simulation.world.scheduler.run_for(1s);
    EXPECT_TRUE(simulation.wait_for_confirmation(1s));
  }
}

TEST(RecurringStallTest, StandbyThatStallsOrPausesInEachSecondIsReplaced) {
  for (const bool is_disk : {true, false}) {
    // The budget holds all commits, so that a late checkpoint of the consumer delays none.
    HealthyCluster simulation(1, /*commit_interval=*/4ms, 3, /*record_bytes=*/500, /*log_budget=*/64 * kMiB);
    NodeHost& standby = simulation.get_host(Role::kStandby);
    for (int second = 0; second < 15; ++second) {
      if (second == 8) simulation.writer.take_max_latency();
      is_disk ? standby.get_disk().stall_for(150ms) : standby.pause_process(150ms);
      simulation.world.scheduler.run_for(1s);
    }
    EXPECT_LT(simulation.writer.take_max_latency(), 20ms);
    EXPECT_EQ(simulation.writer.get_unconfirmed_count(), 0);
    EXPECT_EQ(simulation.world.counters["epoch.changed"], 1);
    EXPECT_EQ(simulation.has_problem("disk_stalls_repeatedly"), is_disk);
  }
}

TEST(RecurringStallTest, PrimaryThatPausesInEachSecondIsReportedOrReplaced) {
  HealthyCluster simulation(1, /*commit_interval=*/4ms);
  NodeHost& primary = simulation.get_host(Role::kPrimary);
  for (int second = 0; second < 8; ++second) {
    primary.pause_process(150ms);
    simulation.world.scheduler.run_for(1s);
  }
  EXPECT_EQ(simulation.has_problem("node_pauses"), primary.get_status().role == Role::kPrimary);
}

TEST(SlowEtcdTest, LateAnswersAreReportedAndAFailoverWaitsForTwo) {
  HealthyCluster simulation(1, kLowRateInterval);
  // A request then takes two to six times as long.
  simulation.world.etcd.set_latency(250ms);
  simulation.world.scheduler.run_for(6s);
  EXPECT_TRUE(simulation.has_problem("etcd_slow"));
  simulation.get_host(Role::kPrimary).kill_process(kFaultDuration);
  EXPECT_TRUE(simulation.wait_for_confirmation(3100ms));
  simulation.world.etcd.set_latency(1ms);
  simulation.world.scheduler.run_for(3s);
  EXPECT_FALSE(simulation.has_problem("etcd_slow"));
}

TEST(DroppedFrameTest, PathThatDropsLargePacketsIsReportedUntilItIsRepaired) {
  HealthyCluster simulation(1, /*commit_interval=*/kFaultDuration);
  simulation.cluster.consumer.terminate();
  for (const bool is_repaired : {false, true}) {
    set_fault_between(simulation, Role::kStandby, Role::kSpare,
                      {.drops_frame = is_repaired ? nullptr : is_above_mtu});
    simulation.world.scheduler.run_for(3s);
    for (int sample_index = 0; sample_index < 50; ++sample_index) {
      simulation.world.scheduler.run_for(100ms);
      ASSERT_EQ(simulation.get_status().can_fail_over, is_repaired);
      ASSERT_NE(simulation.has_problem("nodes_disconnected"), is_repaired);
      ASSERT_NE(std::ranges::any_of(simulation.get_status().problems,
                                    [](const Problem& problem) {
                                      return problem.description.find("is not connected to the spare") !=
                                             std::string::npos;
                                    }),
                is_repaired);
    }
  }
}

TEST(DroppedFrameTest, StandbyTakesOverFromACandidateThatCannotSendBatches) {
  for (const Duration failure_timeout : {250ms, 2000ms}) {
    Scenario scenario = HealthyCluster::create_scenario(3, 8 * kMiB);
    scenario.node_options.failure_timeout = failure_timeout;
    HealthyCluster simulation(1, scenario, failure_timeout);
    for (const Role role : {Role::kStandby, Role::kSpare})
      set_fault_between(simulation, Role::kPrimary, role, {.drops_frame = has_batches});
    EXPECT_TRUE(simulation.wait_for_confirmation(20 * failure_timeout));
  }
}

TEST(DroppedFrameTest, CandidateTriesAnotherStandbyAfterTimeouts) {
  for (const size_t spare_index : {0, 1}) {
    HealthyCluster simulation(1, kLowRateInterval, /*node_count=*/4);
    std::vector<size_t> spares;
    for (const NodeHost& host : simulation.cluster.hosts) {
      if (host.get_status().role == Role::kSpare) spares.push_back(host.get_index());
    }
    const size_t standby_index = simulation.get_host(Role::kStandby).get_index();
    simulation.get_host(Role::kPrimary).cut_power(kFaultDuration);
    simulation.world.scheduler.run_for(100ms);
    simulation.world.network.set_link_fault(standby_index, spares.at(spare_index),
                                            {.drops_frame = has_batches});
    EXPECT_TRUE(simulation.wait_for_confirmation(5s));
  }
}

TEST(SlowTransferTest, EpochChangeWaitsForABatchThatIsInTransit) {
  Scenario scenario = HealthyCluster::create_scenario(3, 32 * kMiB);
  scenario.node_options.max_commit_bytes = kMiB;
  HealthyCluster simulation(1, scenario, /*commit_interval=*/kFaultDuration);
  set_fault_between(simulation, Role::kPrimary, Role::kStandby, {.bytes_per_second = 80'000});
  const Lsn start_lsn = simulation.get_status().commit_lsn;
  const SteadyWriter writer(simulation.world, kFaultDuration, /*record_bytes=*/1'000'000);
  // The writer knows only one random node until it has connected.
  simulation.world.scheduler.run_for(10ms);
  simulation.get_host(Role::kSpare).cut_power(kFaultDuration);
  simulation.world.scheduler.run_for(1s);
  simulation.get_host(Role::kStandby).kill_process(100ms);
  simulation.world.scheduler.run_for(30s);
  EXPECT_EQ(simulation.get_status().role, Role::kPrimary);
  EXPECT_EQ(simulation.get_status().commit_lsn, start_lsn + 1);
}

TEST(TwoRackTest, LossyPrimaryIsReplacedByTheSpareInItsRack) {
  Scenario scenario = HealthyCluster::create_scenario(0, 96 * kMiB);
  add_nodes(scenario, /*node_count=*/4, /*rack_count=*/2);
  HealthyCluster simulation(1, scenario, /*commit_interval=*/4ms);
  const NodeHost& primary = simulation.get_host(Role::kPrimary);
  for (const NodeHost& host : simulation.cluster.hosts)
    simulation.world.network.set_link_fault(primary.get_index(), host.get_index(),
                                            {.loss_probability = 0.04});
  simulation.world.scheduler.run_for(5s);
  EXPECT_EQ(primary.get_status().role, Role::kSpare);
}

TEST(WritableTest, IdleLogIsNotWritableThreeSecondsIntoAStallOfAMember) {
  for (const Duration failure_timeout : {1s, 10s}) {
    for (const Role role : {Role::kPrimary, Role::kStandby}) {
      Scenario scenario = HealthyCluster::create_scenario(3, 8 * kMiB);
      scenario.node_options.failure_timeout = failure_timeout;
      HealthyCluster simulation(1, scenario, /*commit_interval=*/kFaultDuration);
      simulation.cluster.consumer.terminate();
      simulation.cluster.operator_client.terminate();
      simulation.cluster.time_client.terminate();
      for (int sample_index = 0; sample_index < 50; ++sample_index) {
        simulation.world.scheduler.run_for(100ms);
        ASSERT_TRUE(simulation.get_status().is_writable);
      }
      for (const Role stalled_role : {role, Role::kSpare})
        simulation.get_host(stalled_role).get_disk().stall_for(kFaultDuration);
      simulation.world.scheduler.run_for(3s + 2 * scenario.node_options.get_tick_interval());
      EXPECT_FALSE(simulation.get_status().is_writable);
      EXPECT_TRUE(simulation.has_problem("commits_stalled"));
    }
  }
}

}  // namespace
}  // namespace rwal::simulation
