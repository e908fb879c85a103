#include <gtest/gtest.h>

#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

constexpr Duration kCommitInterval = 4ms;
constexpr uint64_t kRecordBytes = 7000;
constexpr uint64_t kLogBudget = 96 * kMiB;
constexpr uint64_t kHalfBandwidth = kRecordBytes * (1s / kCommitInterval) / 2;

/// Leaves the clients' links intact, so that the load stays the same.
void set_link_fault(HealthyCluster& simulation, const NodeHost& host, const LinkFault& fault) {
  for (const NodeHost& peer : simulation.cluster.hosts)
    simulation.world.network.set_link_fault(host.get_index(), peer.get_index(), fault);
}

class SlowLinkTest : public testing::TestWithParam<std::tuple<Role, LinkFault>> {};

TEST_P(SlowLinkTest, ReplacesEachAffectedMemberWithoutFlapping) {
  const auto [role, fault] = GetParam();
  HealthyCluster simulation(1, kCommitInterval, 3, kRecordBytes, kLogBudget);
  // A trial that helped must not delay the next one.
  for (int round = 0; round < 2; ++round) {
    const NodeHost& host = simulation.get_host(role);
    set_link_fault(simulation, host, fault);
    simulation.world.scheduler.run_for(2s);
    EXPECT_EQ(host.get_status().role, Role::kSpare);
    const uint64_t change_count = simulation.world.counters["epoch.changed"];
    simulation.world.scheduler.run_for(500ms);
    simulation.writer.take_max_latency();
    simulation.world.scheduler.run_for(3s);
    EXPECT_LT(simulation.writer.take_max_latency(), 10ms);
    EXPECT_TRUE(simulation.has_problem("slow_link") || simulation.has_problem("cannot_fail_over"));

    set_link_fault(simulation, host, {});
    simulation.world.scheduler.run_for(8s);
    // The simulated consumer holds the log for a random time, which may rightly cause log_half_full.
    const NodeStatus status = simulation.get_status();
    // The fullest node decides that, at half of its segments, which take 14/16 of the budget.
    const bool is_half_full = std::ranges::any_of(simulation.cluster.hosts, [](const NodeHost& node) {
      return node.get_status().held_bytes > kLogBudget * 7 / 16;
    });
    EXPECT_GE(status.problems.size(), status.held_bytes > kLogBudget / 2 ? 1 : 0);
    for (const Problem& problem : status.problems)
      EXPECT_TRUE(is_half_full && problem.kind == "log_half_full") << problem.description;
    EXPECT_EQ(simulation.world.counters["epoch.changed"], change_count);
  }
  EXPECT_EQ(simulation.writer.get_unconfirmed_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Members, SlowLinkTest,
                         testing::Combine(testing::Values(Role::kStandby, Role::kPrimary),
                                          testing::Values(LinkFault{.delay = 10ms},
                                                          LinkFault{.loss_probability = 0.03},
                                                          LinkFault{.bytes_per_second = kHalfBandwidth})));

uint64_t count_epoch_changes_with_fault_everywhere(const LinkFault& fault, Duration duration) {
  HealthyCluster simulation(1, kCommitInterval, 3, kRecordBytes, kLogBudget);
  for (const NodeHost& host : simulation.cluster.hosts) set_link_fault(simulation, host, fault);
  simulation.world.scheduler.run_for(duration);
  return simulation.world.counters["epoch.changed"];
}

TEST(SlowNetworkTest, LongRoundTripEverywhereChangesNoEpoch) {
  EXPECT_EQ(count_epoch_changes_with_fault_everywhere({.delay = 10ms}, 10s), 0);
}

TEST(SlowNetworkTest, MemberWithExtraDelayIsReplacedAlthoughAllRoundTripsAreLong) {
  for (const Role role : {Role::kPrimary, Role::kStandby}) {
    HealthyCluster simulation(1, kCommitInterval, 3, kRecordBytes, kLogBudget);
    for (const NodeHost& host : simulation.cluster.hosts) set_link_fault(simulation, host, {.delay = 4ms});
    const NodeHost& host = simulation.get_host(role);
    set_link_fault(simulation, host, {.delay = 7ms});
    simulation.world.scheduler.run_for(3s);
    EXPECT_EQ(host.get_status().role, role);
    set_link_fault(simulation, host, {.delay = 14ms});
    simulation.world.scheduler.run_for(2s);
    EXPECT_EQ(host.get_status().role, Role::kSpare);
    EXPECT_EQ(simulation.world.counters["epoch.changed"], 1);
  }
}

TEST(SlowNetworkTest, ShortQueueChangesNoEpoch) {
  HealthyCluster simulation(1, /*commit_interval=*/40ms, 3, kRecordBytes, kLogBudget);
  // Each commit takes 14 ms on this link, and a heartbeat seldom waits.
  set_link_fault(simulation, simulation.get_host(Role::kStandby), {.bytes_per_second = 500'000});
  simulation.world.scheduler.run_for(10s);
  EXPECT_EQ(simulation.world.counters["epoch.changed"], 0);
}

TEST(SlowNetworkTest, StandbyStaysWhileTheSpareHasNotReceivedTheProbe) {
  HealthyCluster simulation(1, kCommitInterval, 3, kRecordBytes, kLogBudget);
  const size_t primary_index = simulation.get_host(Role::kPrimary).get_index();
  const NodeHost& standby = simulation.get_host(Role::kStandby);
  simulation.world.network.set_link_fault(primary_index, standby.get_index(), {.delay = 10ms});
  simulation.world.network.set_link_fault(primary_index, simulation.get_host(Role::kSpare).get_index(),
                                          {.bytes_per_second = kHalfBandwidth / 4});
  simulation.world.scheduler.run_for(4s);
  EXPECT_EQ(standby.get_status().role, Role::kPrimary);
  EXPECT_LT(simulation.writer.take_max_latency(), 250ms);
}

TEST(CongestedNetworkTest, EachPrimaryContinuesTheBackoffUnderCongestionEverywhere) {
  constexpr uint64_t kSeedCount = 8;
  uint64_t total_timeout_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    HealthyCluster simulation(seed, kCommitInterval, 3, kRecordBytes, kLogBudget);
    for (const NodeHost& host : simulation.cluster.hosts)
      set_link_fault(simulation, host, {.bytes_per_second = kHalfBandwidth});
    simulation.world.scheduler.run_for(30s);
    // The backlog after a trial can delay every acknowledgment by over 1 s. That replacement has its own
    // backoff.
    const uint64_t timeout_count = simulation.world.counters["epoch.acknowledgment_timeout"];
    EXPECT_LE(timeout_count, 1) << "seed=" << seed;
    EXPECT_EQ(simulation.world.counters["epoch.changed"], 2 + timeout_count) << "seed=" << seed;
    total_timeout_count += timeout_count;
  }
  // It occurs in a tenth of the seeds, and must not become the normal result.
  EXPECT_LE(total_timeout_count, kSeedCount / 2);
}

TEST(SlowNetworkTest, PrimaryIsReplacedAlthoughItsLinkKeepsTheSpareBehind) {
  HealthyCluster simulation(1, kCommitInterval, 3, kRecordBytes, kLogBudget);
  const NodeHost& primary = simulation.get_host(Role::kPrimary);
  const size_t spare_index = simulation.get_host(Role::kSpare).get_index();
  simulation.world.network.set_link_fault(primary.get_index(), spare_index,
                                          {.bytes_per_second = kHalfBandwidth / 2});
  simulation.world.scheduler.run_for(3s);
  simulation.world.network.set_link_fault(primary.get_index(),
                                          simulation.get_host(Role::kStandby).get_index(),
                                          {.bytes_per_second = kHalfBandwidth});
  simulation.world.scheduler.run_for(6s);
  EXPECT_EQ(primary.get_status().role, Role::kSpare);
}

/// Runs for `duration`, and returns whether the primary and the standby sent batches to a spare.
std::pair<bool, bool> find_feeders(HealthyCluster& simulation, Duration duration) {
  Counters& counters = simulation.world.counters;
  counters["feed.direct"] = counters["feed.relayed"] = 0;
  simulation.world.scheduler.run_for(duration);
  return {counters["feed.direct"] > 0, counters["feed.relayed"] > 0};
}

constexpr std::pair kOnlyPrimary(true, false);
constexpr std::pair kOnlyStandby(false, true);

uint64_t get_spare_lag(HealthyCluster& simulation) {
  return simulation.get_status().commit_lsn - simulation.get_host(Role::kSpare).get_status().commit_lsn;
}

void block_relay(HealthyCluster& simulation, Duration duration) {
  simulation.world.network.block_link(simulation.get_host(Role::kStandby).get_index(),
                                      simulation.get_host(Role::kSpare).get_index(), duration);
}

TEST(SpareFeedTest, StandbyFeedsTheSpareUnlessTheyAreDisconnected) {
  HealthyCluster simulation(1, kCommitInterval, 3, kRecordBytes, kLogBudget);
  EXPECT_EQ(find_feeders(simulation, 2s), kOnlyStandby);
  EXPECT_LE(get_spare_lag(simulation), 1);
  block_relay(simulation, 2s);
  simulation.world.scheduler.run_for(1s);
  EXPECT_EQ(find_feeders(simulation, 900ms), kOnlyPrimary);
  EXPECT_LE(get_spare_lag(simulation), 1);
  simulation.world.scheduler.run_for(3s);
  EXPECT_EQ(find_feeders(simulation, 1s), kOnlyStandby);
  EXPECT_EQ(simulation.world.counters["epoch.changed"], 0);
}

TEST(SpareFeedTest, PrimaryFeedsTheSpareWhileTheRelayIsSlow) {
  for (const LinkFault& fault : {LinkFault{.delay = 10ms}, LinkFault{.bytes_per_second = kHalfBandwidth}}) {
    HealthyCluster simulation(1, kCommitInterval, 3, kRecordBytes, kLogBudget);
    const size_t standby_index = simulation.get_host(Role::kStandby).get_index();
    const size_t spare_index = simulation.get_host(Role::kSpare).get_index();
    simulation.world.network.set_link_fault(standby_index, spare_index, fault);
    simulation.world.scheduler.run_for(2s);
    EXPECT_EQ(find_feeders(simulation, 1s), kOnlyPrimary);
    EXPECT_LE(get_spare_lag(simulation), 1);
    simulation.world.network.set_link_fault(standby_index, spare_index, {});
    simulation.world.scheduler.run_for(5s);
    EXPECT_EQ(find_feeders(simulation, 1s), kOnlyStandby);
    EXPECT_EQ(simulation.world.counters["epoch.changed"], 0);
  }
}

class FullLinkTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, FullLinkTest, testing::Range<uint64_t>(1, 13));

TEST_P(FullLinkTest, PrimaryWithAFullLinkStopsFeedingTheSpare) {
  HealthyCluster simulation(GetParam(), kCommitInterval, 3, kRecordBytes, kLogBudget);
  const size_t primary_index = simulation.get_host(Role::kPrimary).get_index();
  simulation.world.network.set_link_fault(simulation.get_host(Role::kStandby).get_index(),
                                          simulation.get_host(Role::kSpare).get_index(), {.delay = 10ms});
  simulation.world.network.set_capacity(primary_index, {.sent_bytes_per_second = 3 * kHalfBandwidth});
  simulation.world.scheduler.run_for(3500ms);
  simulation.writer.take_max_latency();
  EXPECT_EQ(find_feeders(simulation, 1s), kOnlyStandby);
  EXPECT_LT(simulation.writer.take_max_latency(), 20ms);
  simulation.world.scheduler.run_for(20s);
  EXPECT_EQ(simulation.world.counters["epoch.changed"], 0);
  EXPECT_EQ(simulation.writer.get_unconfirmed_count(), 0);
}

TEST(SpareFeedTest, PrimaryWithAFullLinkStopsFeedingASpareThatOnlyItReaches) {
  HealthyCluster simulation(1, kCommitInterval, 3, kRecordBytes, kLogBudget);
  simulation.world.network.set_capacity(simulation.get_host(Role::kPrimary).get_index(),
                                        {.sent_bytes_per_second = 3 * kHalfBandwidth});
  block_relay(simulation, 30s);
  simulation.world.scheduler.run_for(20s);
  EXPECT_EQ(simulation.world.counters["epoch.changed"], 0);
  EXPECT_EQ(simulation.writer.get_unconfirmed_count(), 0);
  EXPECT_LT(simulation.writer.take_max_latency(), 1s);
}

TEST(SlowNetworkTest, SlowDiskAndSlowLinkDoNotReplaceEachOther) {
  for (const Duration delay : {10ms, 50ms}) {
    HealthyCluster simulation(1, /*commit_interval=*/20ms);
    set_link_fault(simulation, simulation.get_host(Role::kSpare), {.delay = delay});
    simulation.get_host(Role::kStandby).get_disk().slow_down_for(30s);
    simulation.world.scheduler.run_for(30s);
    EXPECT_LE(simulation.world.counters["epoch.changed"], 1);
  }
}

TEST(SlowNetworkTest, RepeatedShortPausesChangeNoEpoch) {
  for (const Role role : {Role::kPrimary, Role::kStandby}) {
    HealthyCluster simulation(1, kCommitInterval);
    for (int pause_index = 0; pause_index < 20; ++pause_index) {
      simulation.get_host(role).pause_process(100ms);
      simulation.world.scheduler.run_for(230ms);
    }
    EXPECT_EQ(simulation.world.counters["epoch.changed"], 0);
  }
}

}  // namespace
}  // namespace rwal::simulation
