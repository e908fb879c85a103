#include <gtest/gtest.h>

#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// A load whose own bytes form the queue of a full link.
class SaturatedLinkTest : public testing::Test {
 protected:
  static constexpr Duration kInterval = 400us;
  static constexpr uint64_t kCommitBytes = 7000;
  static constexpr uint64_t kLoadBytesPerSecond = kCommitBytes * (1s / kInterval);

  void set_link_fault(const NodeHost& first, const NodeHost& second, const LinkFault& fault) {
    simulation_.world.network.set_link_fault(first.get_index(), second.get_index(), fault);
  }
  static LinkFault create_limit(uint64_t load_percent) {
    return {.bytes_per_second = kLoadBytesPerSecond * load_percent / 100};
  }
  uint64_t count_epoch_changes(Duration duration) {
    simulation_.world.scheduler.run_for(duration);
    return simulation_.world.counters["epoch.changed"];
  }

  HealthyCluster simulation_{1, kInterval, 3, kCommitBytes, /*log_budget=*/512 * kMiB};
  const NodeHost& primary_ = simulation_.get_host(Role::kPrimary);
  const NodeHost& standby_ = simulation_.get_host(Role::kStandby);
  const NodeHost& spare_ = simulation_.get_host(Role::kSpare);
};

TEST_F(SaturatedLinkTest, KeepsThePairWhileItsLinkCarriesMostOfTheLoad) {
  set_link_fault(primary_, standby_, create_limit(90));
  set_link_fault(primary_, spare_, create_limit(90));
  set_link_fault(standby_, spare_, create_limit(90));
  EXPECT_EQ(count_epoch_changes(5s), 0);
}

TEST_F(SaturatedLinkTest, ReplacesAMemberWhoseLinkHasLostMostOfItsBandwidth) {
  simulation_.world.scheduler.run_for(2s);
  set_link_fault(primary_, standby_, create_limit(40));
  EXPECT_EQ(count_epoch_changes(2s), 1);
}

TEST_F(SaturatedLinkTest, KeepsASlowRelayThatKeepsUpBesideALargeWindow) {
  set_link_fault(primary_, standby_, {.delay = 3ms});
  set_link_fault(primary_, spare_, {.delay = 3ms});
  set_link_fault(standby_, spare_, {.delay = 3ms});
  simulation_.world.scheduler.run_for(1s);
  set_link_fault(standby_, spare_, {.delay = 25ms});
  simulation_.world.counters["feed.direct"] = 0;
  EXPECT_EQ(count_epoch_changes(3s), 0);
  EXPECT_EQ(simulation_.world.counters["feed.direct"], 0);
}

TEST_F(SaturatedLinkTest, ReturnsToThePreviousPairIfItsSuccessorCarriesLess) {
  // No node measures the client's link to the next primary.
  simulation_.world.network.set_link_fault(simulation_.writer.get_host_index(), standby_.get_index(),
                                           create_limit(50));
  set_link_fault(primary_, standby_, {.delay = 10ms});
  EXPECT_EQ(count_epoch_changes(2s), 1);
  EXPECT_EQ(standby_.get_status().role, Role::kPrimary);
  simulation_.world.scheduler.run_for(3s);
  EXPECT_EQ(primary_.get_status().role, Role::kPrimary);
  EXPECT_EQ(standby_.get_status().role, Role::kStandby);
}

}  // namespace
}  // namespace rwal::simulation
