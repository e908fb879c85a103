#include <gtest/gtest.h>

#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

TEST(EarlyReopenTest, WriterReopensBeforeTheActivationAndGetsNoConfirmationUntilThen) {
  Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, /*log_budget=*/8 * kMiB);
  scenario.etcd_latency = 60ms;
  HealthyCluster healthy(/*seed=*/1, scenario, /*commit_interval=*/20ms);
  const NodeHost& standby = healthy.get_host(Role::kStandby);
  healthy.get_host(Role::kPrimary).kill_process(10s);
  const TimePoint kill_time = healthy.world.get_time();
  while (standby.get_status().role != Role::kPrimary) {
    ASSERT_LT(healthy.writer.get_progress_time(), kill_time);
    ASSERT_LT(healthy.world.get_time(), kill_time + 5s);
    healthy.world.scheduler.run_for(50us);
  }
  EXPECT_EQ(standby.get_status().writer_count, 1);
  healthy.world.scheduler.run_for(10ms);
  EXPECT_GT(healthy.writer.get_progress_time(), kill_time);
}

}  // namespace
}  // namespace rwal::simulation
