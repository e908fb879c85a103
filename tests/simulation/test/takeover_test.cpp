#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/catalog_logs.h"
#include "simulation/discovery_client.h"
#include "simulation/fault_injector.h"
#include "simulation/lease_client.h"
#include "simulation/simulation.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// Covers the round trips and the flush of a takeover in the slowest scenario without slow disks.
constexpr Duration kMaxTakeoverDuration = 100ms;

/// From this seed on, the name is in a catalog log, where leases can stand.
constexpr uint64_t kFirstCatalogSeed = 101;

std::optional<Scenario> select_takeover_scenario(uint64_t seed) {
  if (seed < kFirstCatalogSeed) return std::nullopt;
  Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, /*log_budget=*/8 * kMiB);
  scenario.volume_options = {.node_budget = 32 * kMiB, .extent_bytes = 32 * kKiB, .journal_bytes = kMiB};
  return scenario;
}

/// Three instances compete for one name on the cluster of a seed. A violation throws, and so fails the test.
class TakeoverTest : public testing::TestWithParam<uint64_t> {
 protected:
  TakeoverTest() {
    prepare_world(world_);
    cluster_.emplace(world_);
    if (GetParam() >= kFirstCatalogSeed) log_ = &create_catalog_log(world_, draw_replicas(world_), 2 * kMiB);
    for (int index = 1; index <= 3; ++index)
      instances_.emplace_back(world_, fmt::format("instance{}", index), checker_, log_);
    wait_until_stable();
  }

  void wait_until_stable() {
    cluster_->wait_until("takeover: no single instance is active on a synchronized log", [this] {
      return std::ranges::count_if(instances_, &LeaseClient::is_active) == 1 && is_log_synchronized();
    });
    world_.scheduler.run_for(2 * kLeaseTimeout);
  }

  /// A further spare with a slow disk may never keep up with the writers.
  bool is_log_synchronized() {
    if (world_.scenario.max_flush_latency > Duration{} && get_primary().get_status(*log_).can_fail_over)
      return true;
    return std::ranges::all_of(
        cluster_->hosts, [this](const NodeHost& host) { return host.get_status(*log_).is_synchronized; });
  }

  /// A slow disk adds its running flush and that of the open record, each up to three times its latency.
  [[nodiscard]] Duration get_max_takeover_duration() const {
    return kMaxTakeoverDuration + 2 * 3 * world_.scenario.max_flush_latency;
  }

  LeaseClient& get_holder() {
    const auto holder = std::ranges::find_if(instances_, &LeaseClient::is_active);
    require(holder != instances_.end(), "takeover: no instance is active");
    return *holder;
  }
  NodeHost& get_primary() {
    return cluster_->get_host(world_.etcd.get_record(log_->record_name).active->primary.node);
  }

  /// Returns the time from now until the only takeover of the next second.
  Duration measure_takeover() {
    const TimePoint start_time = world_.get_time();
    const size_t expected_count = checker_.get_takeover_count() + 1;
    world_.scheduler.run_for(1s);
    EXPECT_EQ(checker_.get_takeover_count(), expected_count);
    return checker_.get_takeover_time() - start_time;
  }

  // Each killed holder and each abandoned writer keeps its generation for 10 s, and a successor needs another
  // one at once.
  World world_{GetParam(), HealthyCluster::create_trace_sink(), select_takeover_scenario(GetParam()),
               /*min_generation_count=*/64};
  SimulatedLog* log_ = &world_.initial_log;
  std::optional<Cluster> cluster_;
  TakeoverChecker checker_;
  std::deque<LeaseClient> instances_;
};

TEST_P(TakeoverTest, ReplacesStalledHolderAtTimeoutAndKilledHolderAtOnce) {
  LeaseClient& stalled = get_holder();
  stalled.set_stalled(true);
  const Duration gap = measure_takeover();
  EXPECT_GT(gap, kLeaseTimeout * 3 / 4);
  EXPECT_LT(gap, kLeaseTimeout + get_max_takeover_duration());
  stalled.set_stalled(false);
  wait_until_stable();
  EXPECT_FALSE(stalled.is_active());

  get_holder().terminate();
  EXPECT_LT(measure_takeover(), get_max_takeover_duration());
}

TEST_P(TakeoverTest, FailuresOfTheLogCauseNoTakeover) {
  const std::map<std::string, std::function<void()>> failures{
      {"kill", [this] { get_primary().kill_process(600ms); }},
      {"power loss", [this] { get_primary().cut_power(600ms); }},
      {"pause", [this] { get_primary().pause_process(600ms); }},
      {"shutdown", [this] { get_primary().request_shutdown(600ms); }},
      {"pause of all nodes",
       [this] {
         for (NodeHost& host : cluster_->hosts) host.pause_process(2s);
       }},
      {"stall of all disks", [this] {
         for (NodeHost& host : cluster_->hosts) host.get_disk().stall_for(1s);
       }}};
  for (const auto& [name, inject_failure] : failures) {
    const size_t takeover_count = checker_.get_takeover_count();
    inject_failure();
    world_.scheduler.run_for(2s);
    wait_until_stable();
    EXPECT_EQ(checker_.get_takeover_count(), takeover_count) << name;
  }
  EXPECT_GT(world_.counters["epoch.changed"], 0);
}

TEST_P(TakeoverTest, TimeoutRestartsAfterEpochChangeAndAfterPauseOfPrimary) {
  const size_t takeover_count = checker_.get_takeover_count();
  LeaseClient& holder = get_holder();
  holder.pause_for(450ms);
  world_.scheduler.run_for(150ms);
  cluster_->get_host(world_.etcd.get_record(log_->record_name).active->get_standby().node).kill_process(1ms);
  wait_until_stable();
  EXPECT_EQ(checker_.get_takeover_count(), takeover_count) << "epoch change";

  holder.pause_for(450ms);
  world_.scheduler.run_for(100ms);
  get_primary().pause_process(150ms);
  wait_until_stable();
  EXPECT_EQ(checker_.get_takeover_count(), takeover_count) << "pause";
}

TEST_P(TakeoverTest, EachHolderHasOneSuccessorUnderRandomFaults) {
  FaultInjector injector(*cluster_);
  for (int round = 0; round < 10; ++round) {
    for (LeaseClient& instance : instances_) {
      instance.set_stalled(instance.is_active() && world_.random.draw_bool(0.5));
      if (world_.random.draw_bool(0.2)) instance.pause_for(world_.random.draw_duration(1ms, 1s));
    }
    world_.scheduler.run_for(world_.random.draw_duration(200ms, 800ms));
  }
  injector.heal();
  for (LeaseClient& instance : instances_) instance.set_stalled(false);
  world_.scheduler.run_for(2s);
  wait_until_stable();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TakeoverTest, testing::Range<uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(CatalogSeeds, TakeoverTest,
                         testing::Range(kFirstCatalogSeed, kFirstCatalogSeed + 4));

class DiscoveryTest : public TakeoverTest {
 protected:
  DiscoveryTest() { world_.scheduler.run_for(2s); }

  DiscoveryClient watcher_{world_, kLeasedName, log_};
};

TEST_P(DiscoveryTest, WatcherKeepsInstanceThroughFailoversAndThenFindsItsSuccessor) {
  ASSERT_EQ(watcher_.get_takeover_id(), get_holder().get_writer_id());
  const TimePoint change_time = watcher_.get_change_time();
  for (int round = 0; round < 4; ++round) {
    round % 2 == 0 ? get_primary().cut_power(600ms) : get_primary().pause_process(600ms);
    world_.scheduler.run_for(2s);
    wait_until_stable();
  }
  EXPECT_EQ(watcher_.get_change_time(), change_time);

  const TimePoint kill_time = world_.get_time();
  get_holder().terminate();
  world_.scheduler.run_for(1s);
  EXPECT_EQ(watcher_.get_takeover_id(), get_holder().get_writer_id());
  EXPECT_LT(watcher_.get_change_time() - kill_time, get_max_takeover_duration());
}

TEST_P(DiscoveryTest, HolderReconnectsBetweenTwoRenewals) {
  LeaseClient& holder = get_holder();
  for (LeaseClient& instance : instances_) instance.set_stalled(true);
  world_.scheduler.run_for(kLeaseTimeout / 4);
  for (int index = 0; index < 20; ++index) world_.network.reset_connection(holder.get_host_index());
  world_.scheduler.run_for(kLeaseTimeout / 4);
  EXPECT_EQ(watcher_.get_takeover_id(), holder.get_writer_id());
}

TEST_P(DiscoveryTest, WatcherFindsHolderAfterRandomFaults) {
  FaultInjector injector(*cluster_);
  for (int round = 0; round < 10; ++round) {
    for (LeaseClient& instance : instances_) instance.set_stalled(instance.is_active());
    world_.scheduler.run_for(world_.random.draw_duration(200ms, 800ms));
  }
  injector.heal();
  for (LeaseClient& instance : instances_) instance.set_stalled(false);
  world_.scheduler.run_for(2s);
  wait_until_stable();
  EXPECT_EQ(watcher_.get_takeover_id(), get_holder().get_writer_id());
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiscoveryTest, testing::Range<uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(CatalogSeeds, DiscoveryTest,
                         testing::Range(kFirstCatalogSeed, kFirstCatalogSeed + 4));

using StandingLeaseTest = DiscoveryTest;

TEST_P(StandingLeaseTest, IdleLogWithLeaseAndWatchersHasNoMessageOrTimer) {
  world_.scheduler.run_for(3s);
  const size_t takeover_count = checker_.get_takeover_count();
  log_->message_count = 0;
  for (int count = 0; count < 100; ++count) {
    world_.scheduler.run_for(70ms);
    ASSERT_TRUE(get_primary().are_catalog_replicas_idle());
  }
  EXPECT_EQ(log_->message_count, 0);
  EXPECT_EQ(checker_.get_takeover_count(), takeover_count);
  EXPECT_EQ(watcher_.get_takeover_id(), get_holder().get_writer_id());
}

TEST_P(StandingLeaseTest, ReplacesPausedHolderOnlyAtTimeout) {
  get_holder().pause_for(kLeaseTimeout * 3 / 4);
  const size_t takeover_count = checker_.get_takeover_count();
  world_.scheduler.run_for(3s);
  EXPECT_EQ(checker_.get_takeover_count(), takeover_count);

  get_holder().pause_for(2s);
  const Duration gap = measure_takeover();
  EXPECT_GT(gap, kLeaseTimeout * 3 / 4);
  EXPECT_LT(gap, kLeaseTimeout + get_max_takeover_duration());
}

INSTANTIATE_TEST_SUITE_P(CatalogSeeds, StandingLeaseTest,
                         testing::Range(kFirstCatalogSeed, kFirstCatalogSeed + 4));

TEST(TakeoverCheckerTest, RejectsSecondSuccessorOfOneHolder) {
  TakeoverChecker checker;
  checker.record_takeover(7, {});
  EXPECT_THROW(checker.record_takeover(7, {}), Violation);
}

}  // namespace
}  // namespace rwal::simulation
