#include <gtest/gtest.h>

#include "simulation/test/catalog_cluster.h"

namespace rwal::simulation {
namespace {

/// The primary n4 and the spare n6 are cut off from everything, and their log continues on other nodes. etcd
/// is then restored from an earlier backup, and only those two reach it.
class OldBackupTest : public testing::Test {
 protected:
  OldBackupTest() {
    const std::shared_ptr<const Catalog> catalog_backup = world_.catalog;
    record_backup_ = world_.etcd.get_record(log_.record_name);
    simulation_.partition_nodes({"n4"}, 3600s);
    simulation_.partition_nodes({"n6"}, 3600s);
    for (const char* node : {"n4", "n6"}) world_.etcd.block_host(get_host(node).get_index(), 3600s);
    simulation_.cluster->wait_until("the replicas do not move", [&] {
      return !log_.has_replica("n4") && !log_.has_replica("n6") && simulation_.get_status(log_).can_fail_over;
    });
    world_.scheduler.run_for(2s);
    world_.catalog = catalog_backup;
    world_.etcd.store_record(log_.record_name, record_backup_);
    world_.network.heal();
  }

  NodeHost& get_host(const std::string& node) { return simulation_.cluster->get_host(node); }

  void expect_no_reservation(std::string_view problem_kind) {
    world_.etcd.heal();
    world_.scheduler.run_for(20s);
    EXPECT_EQ(world_.etcd.get_record(log_.record_name), record_backup_);
    EXPECT_EQ(std::ranges::count(get_host("n4").get_status().problems, problem_kind, &Problem::kind), 1);
  }

  CatalogCluster simulation_{/*node_count=*/9, /*replacement_delay=*/1s};
  World& world_ = simulation_.world;
  SimulatedLog& log_ = simulation_.create_log({"n4", "n5", "n6"});
  EpochRecord record_backup_;
};

TEST_F(OldBackupTest, IsolatedPairReservesNoEpoch) {
  simulation_.partition_nodes({"n4", "n6"}, 3600s);
  expect_no_reservation("no_quorum");
}

TEST_F(OldBackupTest, NoReservationPrecedesNextReadOfCatalog) {
  // The pair now has a quorum of the old catalog, but does not reach the nodes that know the log's epoch.
  for (const char* node : {"n4", "n6"}) {
    for (const std::string& member : log_.entry.replicas)
      world_.network.block_link(get_host(member).get_index(), get_host(node).get_index(), 3600s);
  }
  simulation_.partition_nodes({"n4", "n6"}, 3s);
  world_.etcd.heal();
  world_.scheduler.run_for(2s);
  world_.catalog_delay = 5s;
  expect_no_reservation("etcd_catalog_stale");
}

TEST(CatalogQuorumTest, MoveWaitsUntilQuorumHasStoredIt) {
  CatalogCluster simulation(/*node_count=*/6, /*replacement_delay=*/3600s);
  World& world = simulation.world;
  const SimulatedLog& log = simulation.create_log({"n4", "n5", "n6"});
  for (const char* node : {"n2", "n3", "n5", "n6"})
    world.etcd.block_host(simulation.cluster->get_host(node).get_index(), 5s);
  // Their pending reads end.
  world.scheduler.run_for(100ms);
  ASSERT_TRUE(change_catalog(
      world, [](Catalog& catalog) { return set_node_state(catalog, "n4", NodeState::kDraining, {}); }));
  world.scheduler.run_for(4s);
  ASSERT_TRUE(log.has_replica("n1"));
  // n1 is the only active node of its rack, which has a third of the weight.
  EXPECT_EQ(simulation.cluster->get_host("n1").get_status(log).log_id, LogId{});
  simulation.cluster->wait_until("the move does not end", [&] { return !log.has_replica("n4"); });
}

TEST(CatalogQuorumTest, LogsStartAfterFullRestartWithoutLargestRack) {
  CatalogCluster simulation(/*node_count=*/4, /*replacement_delay=*/3600s);
  const SimulatedLog& log = simulation.create_log({"n2", "n3", "n4"});
  for (NodeHost& host : simulation.cluster->hosts)
    host.cut_power(simulation.world.scenario.racks.at(host.get_node()) == "rack1" ? 3600s : 100ms);
  simulation.cluster->wait_until("the log does not start",
                                 [&] { return simulation.get_status(log).is_writable; });
}

}  // namespace
}  // namespace rwal::simulation
