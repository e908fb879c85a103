#include <gtest/gtest.h>

#include "simulation/test/catalog_cluster.h"

namespace rwal::simulation {
namespace {

/// Nine nodes in three groups that share no log. The third has no member of the initial log either.
class SparseHeartbeatTest : public testing::Test {
 protected:
  SparseHeartbeatTest() {
    for (const auto& nodes :
         {std::vector<std::string>{"n1", "n2", "n3"}, {"n4", "n5", "n6"}, {"n7", "n8", "n9"}})
      writers_.emplace_back(world_, /*interval=*/10ms, /*record_bytes=*/20, &simulation_.create_log(nodes));
    for (WriterClient& writer : simulation_.cluster->writers) writer.set_enabled(false);
    world_.scheduler.run_for(8s);
    writers_.back().take_max_latency();
  }

  /// Returns the number of heartbeats between `node` and the primary of the last log in one second.
  size_t count_heartbeats(std::string_view node) {
    const size_t index = simulation_.cluster->get_host(node).get_index();
    // `LinkFault` takes no lambda with captures.
    static size_t count = 0;
    const auto count_frame = [](const Message& message, size_t /*byte_count*/) {
      count += std::holds_alternative<NodeHeartbeat>(message) ? 1 : 0;
      return false;
    };
    world_.network.set_link_fault(primary_.get_index(), index, {.drops_frame = count_frame});
    world_.scheduler.run_for(1s);
    world_.network.set_link_fault(primary_.get_index(), index, {});
    return std::exchange(count, 0);
  }

  Duration measure_max_latency() {
    world_.scheduler.run_for(1s);
    EXPECT_EQ(writers_.back().get_unconfirmed_count(), 0);
    EXPECT_EQ(world_.counters["catalog_log.epoch_changed"], 1);
    return writers_.back().take_max_latency();
  }

  CatalogCluster simulation_{/*node_count=*/9, /*replacement_delay=*/3600s};
  World& world_ = simulation_.world;
  NodeHost& primary_ = simulation_.cluster->get_host("n7");
  std::deque<SteadyWriter> writers_;
};

TEST_F(SparseHeartbeatTest, NodesWithoutACommonLogExchangeAQuarterOfTheHeartbeats) {
  for (const bool has_commits : {true, false}) {
    for (SteadyWriter& writer : writers_) writer.set_enabled(has_commits);
    world_.scheduler.run_for(3s);
    const size_t expected_count = has_commits ? 200 : 40;
    EXPECT_GE(count_heartbeats("n8"), expected_count - 2);
    EXPECT_LE(count_heartbeats("n4"), expected_count * 3 / 10);
  }
  EXPECT_EQ(world_.counters["catalog_log.epoch_changed"], 0);
}

TEST_F(SparseHeartbeatTest, FrozenNodeIsReplacedAsSoon) {
  primary_.pause_process(5s);
  EXPECT_LT(measure_max_latency(), 70ms);
}

TEST_F(SparseHeartbeatTest, StalledDiskIsReplacedAsSoon) {
  primary_.get_disk().stall_for(5s);
  EXPECT_LT(measure_max_latency(), 60ms);
}

TEST_F(SparseHeartbeatTest, NodeWhoseInputIsLostIsReplacedAsSoon) {
  for (size_t index = 0; index < world_.network.get_host_count(); ++index)
    world_.network.block_link(index, primary_.get_index(), 5s);
  EXPECT_LT(measure_max_latency(), 100ms);
}

}  // namespace
}  // namespace rwal::simulation
