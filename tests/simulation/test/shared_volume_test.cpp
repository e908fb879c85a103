#include <gtest/gtest.h>

#include "simulation/catalog_logs.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// Five nodes with small volumes. No log has a consumer, so nothing is trimmed.
class SharedVolumeTest : public testing::Test {
 protected:
  static Scenario create_scenario() {
    Scenario scenario = HealthyCluster::create_scenario(5, 8 * kMiB);
    scenario.initial_format_version = kMaxFormatVersion;
    scenario.volume_options = {.node_budget = 16 * kMiB, .extent_bytes = 32 * kKiB};
    return scenario;
  }

  NodeHost& get_host(size_t index) { return simulation_.cluster.hosts[index]; }

  SimulatedLog& create_log(const std::array<size_t, 3>& indexes) {
    SimulatedLog& log = create_catalog_log(
        world_,
        {get_host(indexes[0]).get_node(), get_host(indexes[1]).get_node(), get_host(indexes[2]).get_node()},
        kGiB);
    wait_until([&] { return get_host(indexes[0]).get_status(log).can_fail_over; });
    return log;
  }

  bool is_full(size_t index, const SimulatedLog& log) {
    return std::ranges::count(get_host(index).get_status(log).problems, "log_full", &Problem::kind) > 0;
  }

  void wait_until(const std::function<bool()>& is_done) {
    simulation_.cluster.wait_until("space: no progress", is_done);
  }

  HealthyCluster simulation_{1, create_scenario(), 100ms};
  World& world_ = simulation_.world;
};

TEST_F(SharedVolumeTest, ALogThatFillsTheVolumeKeepsItsEpochStopsNoOtherLogAndCanFailOver) {
  SimulatedLog& bulk = create_log({0, 1, 2});
  SimulatedLog& wallet = create_log({1, 2, 0});
  const SteadyWriter bulk_writer(world_, 1ms, 7'000, &bulk);
  const SteadyWriter wallet_writer(world_, 20ms, 500, &wallet);
  wait_until([&] { return is_full(0, bulk); });
  world_.scheduler.run_for(3s);
  EXPECT_EQ(get_host(0).get_status(bulk).fence_epoch, Epoch{1});
  EXPECT_EQ(get_host(1).get_status(wallet).fence_epoch, Epoch{1});

  get_host(0).kill_process(600s);
  wait_until([&] { return is_full(1, bulk) || is_full(2, bulk); });
  const TimePoint failover_time = world_.get_time();
  wait_until([&] { return wallet_writer.get_progress_time() > failover_time; });
  EXPECT_EQ(wallet_writer.get_unconfirmed_count(), 0);
}

TEST_F(SharedVolumeTest, ALaggingSpareWithAFullVolumeLimitsNothing) {
  SimulatedLog& bulk = create_log({2, 3, 4});
  SimulatedLog& wallet = create_log({0, 1, 2});
  const SteadyWriter bulk_writer(world_, 1ms, 7'000, &bulk);
  wait_until([&] { return is_full(2, bulk); });
  get_host(2).kill_process(600s);
  const SteadyWriter wallet_writer(world_, 10ms, 7'000, &wallet);
  wait_until([&] { return get_host(0).get_status(wallet).used_bytes > 5 * kMiB; });

  get_host(2).heal();
  world_.scheduler.run_for(2s);
  EXPECT_GT(get_host(2).get_status(wallet).used_bytes, kMiB);
  EXPECT_FALSE(get_host(0).get_status(wallet).can_fail_over);
  EXPECT_EQ(wallet_writer.get_unconfirmed_count(), 0);
  EXPECT_GT(wallet_writer.get_progress_time(), world_.get_time() - 100ms);
}

}  // namespace
}  // namespace rwal::simulation
