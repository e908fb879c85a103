#include <gtest/gtest.h>

#include "simulation/test/healthy_cluster.h"
#include "simulation/test/scripted_client.h"

namespace rwal::simulation {
namespace {

class RemovedNodeTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RemovedNodeTest, StaysExcludedIfAllNodesRestartDirectlyAfterTheRemoval) {
  HealthyCluster simulation(GetParam(), 500ms);
  const NodeHost& removed_host = simulation.get_host(Role::kSpare);
  ScriptedClient client(simulation.world, "removal");
  ASSERT_TRUE(client.call_primary(NodeRecord{.node = removed_host.get_node(), .is_removed = true}));
  for (NodeHost& host : simulation.cluster.hosts) host.cut_power(100ms);
  for (int step = 0; step < 5000; ++step) {
    simulation.world.scheduler.run_for(1ms);
    const NodeStatus status = removed_host.get_status();
    ASSERT_FALSE(status.is_synchronized || status.role == Role::kStandby) << "step=" << step;
    // `rwal etcd rebuild` takes the removals from the status of the nodes.
    for (const NodeHost& host : simulation.cluster.hosts) {
      const NodeStatus other = host.get_status();
      if (&host == &removed_host || other.durable_lsn == Lsn{}) continue;
      ASSERT_EQ(other.removed_nodes, std::vector{removed_host.get_node()}) << "step=" << step;
    }
  }
  EXPECT_TRUE(simulation.wait_for_confirmation(3s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RemovedNodeTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace rwal::simulation
