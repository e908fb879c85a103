#include <gtest/gtest.h>

#include "simulation/test/catalog_cluster.h"

namespace rwal::simulation {
namespace {

TEST(SimulatedPlacementTest, RolesLeaveBusyNodeOnlyOnceItsLogsAreSlow) {
  CatalogCluster simulation(/*node_count=*/6, /*replacement_delay=*/3600s);
  World& world = simulation.world;
  std::deque<SteadyWriter> writers;
  for (size_t index = 0; index < 12; ++index) {
    const auto get_node = [&](size_t offset) { return fmt::format("n{}", (index + offset) % 6 + 1); };
    SimulatedLog& log = create_catalog_log(world, {get_node(0), get_node(1), get_node(2)}, 8 * kMiB);
    writers.emplace_back(world,
                         /*interval=*/index == 0 ? 1ms : (index % 6 == 0 || index % 6 == 5 ? 4ms : 40ms),
                         /*record_bytes=*/20, &log);
  }
  const uint64_t generation = world.catalog->generation;
  world.scheduler.run_for(11s);
  EXPECT_EQ(world.catalog->generation, generation);
  EXPECT_EQ(world.counters["catalog_log.epoch_changed"], 0);

  // That is too little for the failover policy.
  simulation.cluster->get_host("n1").get_disk().set_flush_latency(2200us);
  const SimulatedLog& hot_log = world.logs[1];
  const auto count_roles = [&] {
    return std::count_if(world.logs.begin() + 1, world.logs.end(), [&](const SimulatedLog& log) {
      return log.has_replica("n1") && log.entry.replicas.back() != "n1";
    });
  };
  simulation.cluster->wait_until(
      "no role leaves the node", [&] { return count_roles() < 4; }, 5s);
  world.scheduler.run_for(2s);
  EXPECT_EQ(hot_log.entry.replicas.front(), "n1");
  for (const SimulatedLog& log : world.logs) {
    if (!log.is_catalog_log() || !log.has_replica("n1") || log.entry.replicas.back() != "n1") continue;
    EXPECT_EQ(world.etcd.get_record(log.record_name).active.value_or(ActiveEpoch{}).find_member("n1"),
              nullptr);
  }
}

TEST(SimulatedPlacementTest, NodeThatLostRolesForSlowDiskGetsThemBackAfterGrowingDelay) {
  CatalogCluster simulation(/*node_count=*/3, /*replacement_delay=*/3600s);
  World& world = simulation.world;
  std::deque<SteadyWriter> writers;
  for (size_t index = 0; index < 4; ++index)
    writers.emplace_back(world, /*interval=*/100ms, /*record_bytes=*/20,
                         &simulation.create_log({"n1", "n2", "n3"}));
  const auto count_roles = [&] {
    return std::count_if(world.logs.begin() + 1, world.logs.end(), [&](const SimulatedLog& log) {
      return world.etcd.get_record(log.record_name).active.value_or(ActiveEpoch{}).find_member("n2") !=
             nullptr;
    });
  };
  SimulatedDisk& disk = simulation.cluster->get_host("n2").get_disk();
  world.scheduler.run_for(11s);
  for (const Duration min_delay : {9s, 19s}) {
    disk.set_flush_latency(15ms);
    simulation.cluster->wait_until("the slow node keeps a role", [&] { return count_roles() == 0; });
    disk.set_flush_latency(world.scenario.flush_latency);
    world.scheduler.run_for(min_delay);
    EXPECT_EQ(count_roles(), 0);
    simulation.cluster->wait_until("the roles do not return", [&] { return count_roles() == 4; });
  }
}

TEST(SimulatedPlacementTest, RestartsWithinReplacementDelayMoveNothing) {
  CatalogCluster simulation(/*node_count=*/6, /*replacement_delay=*/3s);
  World& world = simulation.world;
  simulation.create_log({"n1", "n2", "n3"});
  simulation.create_log({"n4", "n5", "n6"});
  const uint64_t generation = world.catalog->generation;
  for (NodeHost& host : simulation.cluster->hosts) {
    host.cut_power(2500ms);
    // Each restart meets the periodic tasks in another phase.
    world.scheduler.run_for(4170ms);
  }
  EXPECT_EQ(world.catalog->generation, generation);
}

TEST(SimulatedPlacementTest, DrainChangesEpochOnceForStandbyAndTwiceForPrimary) {
  CatalogCluster simulation(/*node_count=*/4, /*replacement_delay=*/3600s);
  World& world = simulation.world;
  std::deque<SteadyWriter> writers;
  const std::array logs{&simulation.create_log({"n2", "n3", "n4"}),
                        &simulation.create_log({"n3", "n4", "n2"}),
                        &simulation.create_log({"n4", "n2", "n3"})};
  for (SimulatedLog* log : logs) writers.emplace_back(world, /*interval=*/5ms, /*record_bytes=*/20, log);
  world.scheduler.run_for(1s);
  ASSERT_TRUE(change_catalog(
      world, [](Catalog& catalog) { return set_node_state(catalog, "n4", NodeState::kDraining, {}); }));
  world.scheduler.run_for(4s);
  for (size_t index = 0; index < logs.size(); ++index) {
    const ActiveEpoch active = world.etcd.get_record(logs[index]->record_name).active.value_or(ActiveEpoch{});
    EXPECT_EQ(active.epoch, Epoch{1 + index});
    EXPECT_EQ(active.primary.node, logs[index]->entry.replicas.front());
    EXPECT_EQ(simulation.cluster->get_host("n4").get_status(*logs[index]).log_id, LogId{});
  }
}

TEST(SimulatedPlacementTest, MoveGainsOnFasterLogAtCatchUpRateAndEndsOnlyWhenCaughtUp) {
  Scenario scenario = CatalogCluster::create_scenario(/*node_count=*/4, /*replacement_delay=*/3600s);
  scenario.catch_up_rate = 300'000;
  CatalogCluster simulation(scenario);
  World& world = simulation.world;
  SimulatedLog& log = create_catalog_log(world, {"n2", "n3", "n4"}, 8 * kMiB);
  simulation.cluster->wait_until("the log has no primary",
                                 [&] { return simulation.get_status(log).is_writable; });
  // 400 kB/s, in 100 commits.
  const SteadyWriter writer(world, /*interval=*/10ms, /*record_bytes=*/4000, &log);
  world.scheduler.run_for(3s);
  ASSERT_TRUE(change_catalog(
      world, [](Catalog& catalog) { return set_node_state(catalog, "n4", NodeState::kDraining, {}); }));
  const auto count_missing_commits = [&] {
    return simulation.get_status(log).commit_lsn.value -
           simulation.cluster->get_host("n1").get_status(log).durable_lsn.value;
  };
  world.scheduler.run_for(3s);
  EXPECT_GT(count_missing_commits(), 80);
  EXPECT_LT(count_missing_commits(), 250);
  simulation.cluster->wait_until(
      "the move does not end", [&] { return !log.has_replica("n4"); }, 5s);
  EXPECT_LT(count_missing_commits(), 10);
}

TEST(SimulatedPlacementTest, SourceDeletesReplicaAfterAbandonedReservation) {
  CatalogCluster simulation(/*node_count=*/4, /*replacement_delay=*/3600s);
  World& world = simulation.world;
  const SimulatedLog& log = simulation.create_log({"n2", "n3", "n4"});
  NodeHost& source = simulation.cluster->get_host("n4");
  source.pause_process(3s);
  ASSERT_TRUE(change_catalog(
      world, [](Catalog& catalog) { return set_node_state(catalog, "n4", NodeState::kDraining, {}); }));
  simulation.cluster->wait_until("the move does not end", [&] { return !log.has_replica("n4"); });
  ASSERT_EQ(source.get_status(log).log_id, log.entry.log_id);
  EpochRecord record = world.etcd.get_record(log.record_name);
  record.reserved_epoch = record.reserved_epoch + 1;
  world.etcd.store_record(log.record_name, record);
  simulation.cluster->wait_until("the source keeps its replica",
                                 [&] { return source.get_status(log).log_id == LogId{}; });
}

}  // namespace
}  // namespace rwal::simulation
