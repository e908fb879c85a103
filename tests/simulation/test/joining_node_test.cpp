#include <gtest/gtest.h>

#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// n1 to n3 do not list n4, which lists only the node with the role of the parameter.
class JoiningNodeTest : public testing::TestWithParam<Role> {
 protected:
  JoiningNodeTest() {
    observe_swaps(world_);
    for (NodeHost& host : cluster_.hosts) host.set_unlisted_peers({"n4"});
    new_host_.cut_power(3600s);
    cluster_.wait_until("health: the log cannot fail over", [&] {
      return std::ranges::any_of(cluster_.hosts,
                                 [](const NodeHost& host) { return host.get_status().can_fail_over; });
    });
    std::set<std::string> unlisted_peers;
    for (NodeHost& host : cluster_.hosts) {
      if (&host == &new_host_) continue;
      hosts_[host.get_status().role] = &host;
      if (host.get_status().role != GetParam()) unlisted_peers.insert(host.get_node());
    }
    new_host_.set_unlisted_peers(unlisted_peers);
    new_host_.heal();
    world_.scheduler.run_for(5s);
  }

  bool is_committing() {
    const TimePoint start_time = world_.get_time();
    world_.scheduler.run_for(5s);
    return writer_.get_progress_time() > start_time + 1s;
  }

  World world_{1, HealthyCluster::create_trace_sink(), HealthyCluster::create_scenario(4, 8 * kMiB)};
  Cluster cluster_{world_};
  SteadyWriter writer_{world_, 50ms, 100};
  NodeHost& new_host_ = cluster_.get_host("n4");
  std::map<Role, NodeHost*> hosts_;
};

TEST_P(JoiningNodeTest, ReplacesAMemberAndFindsTheOtherOneAfterARestart) {
  EXPECT_TRUE(new_host_.get_status().is_synchronized);
  hosts_.at(Role::kSpare)->cut_power(3600s);
  hosts_.at(Role::kPrimary)->cut_power(3600s);
  ASSERT_TRUE(is_committing());
  hosts_.at(Role::kStandby)->cut_power(10ms);
  new_host_.cut_power(10ms);
  EXPECT_TRUE(is_committing());
}

INSTANTIATE_TEST_SUITE_P(ListedPeers, JoiningNodeTest,
                         testing::Values(Role::kPrimary, Role::kStandby, Role::kSpare));

}  // namespace
}  // namespace rwal::simulation
