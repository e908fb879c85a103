#include <gtest/gtest.h>

#include "simulation/catalog_logs.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// One catalog log with a commit each millisecond.
struct HeldBatchCluster {
  explicit HeldBatchCluster(int64_t many_active_replica_count)
      : world(1, HealthyCluster::create_trace_sink(), create_scenario(many_active_replica_count)) {
    prepare_world(world);
    cluster.emplace(world);
    log = &create_catalog_log(world, {get_host(0).get_node(), get_host(1).get_node(), get_host(2).get_node()},
                              8 * kMiB);
    writer.emplace(world, /*interval=*/1ms, /*record_bytes=*/100, log);
    world.scheduler.run_for(2s);
    writer->take_max_latency();
  }

  static Scenario create_scenario(int64_t many_active_replica_count) {
    Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, /*log_budget=*/8 * kMiB);
    scenario.volume_options = {.node_budget = 64 * kMiB, .extent_bytes = 32 * kKiB, .journal_bytes = kMiB};
    scenario.node_options.many_active_replica_count = many_active_replica_count;
    return scenario;
  }

  NodeHost& get_host(size_t index) { return cluster->hosts[index]; }

  /// Returns the number of the primary's flushes of the log in the next `duration`.
  uint64_t count_flushes(Duration duration) {
    const uint64_t previous_count = get_host(0).get_status(*log).flush_count;
    world.scheduler.run_for(duration);
    return get_host(0).get_status(*log).flush_count - previous_count;
  }

  World world;
  std::optional<Cluster> cluster;
  SimulatedLog* log = nullptr;
  std::optional<SteadyWriter> writer;
};

TEST(HeldBatchTest, SlowLogHasFewerBatchesOnlyOnANodeWithManyActiveLogs) {
  for (const bool holds_batches : {false, true}) {
    HeldBatchCluster simulation(/*many_active_replica_count=*/holds_batches ? 0 : 400);
    EXPECT_GT(simulation.count_flushes(25ms), 18);
    simulation.get_host(1).pause_process(25ms);
    EXPECT_EQ(simulation.count_flushes(24ms) < 13, holds_batches);
    simulation.world.scheduler.run_for(100ms);
    EXPECT_LT(simulation.writer->take_max_latency(), 35ms);
    EXPECT_GT(simulation.count_flushes(25ms), 18);
    EXPECT_EQ(simulation.writer->get_unconfirmed_count(), 0);
  }
}

TEST(HeldBatchTest, HeldCommitsAreConfirmedByTheNextEpoch) {
  HeldBatchCluster simulation(/*many_active_replica_count=*/0);
  simulation.get_host(1).pause_process(2s);
  simulation.world.scheduler.run_for(20ms);
  // No later commit seals the open batch.
  simulation.writer->set_enabled(false);
  simulation.world.scheduler.run_for(1s);
  EXPECT_EQ(simulation.world.counters["catalog_log.epoch_changed"], 1);
  EXPECT_GT(simulation.writer->get_progress_time(), simulation.world.get_time() - 1002ms);
  EXPECT_LT(simulation.writer->take_max_latency(), 300ms);
  EXPECT_EQ(simulation.writer->get_unconfirmed_count(), 0);
}

}  // namespace
}  // namespace rwal::simulation
