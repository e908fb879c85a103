#include "replica/failover/failover_policy.h"

#include <gtest/gtest.h>

#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// n1 is the primary, n2 the standby and n3 a spare.
class FailoverPolicyTest : public testing::Test, public NullEnvironment {
 protected:
  FailoverPolicyTest() {
    membership_.active = ActiveEpoch{.primary = membership_.self, .standbys = {{"n2", 1}}};
    receive_heartbeat("n2", Role::kStandby, state_.end);
    receive_heartbeat("n3", Role::kSpare, state_.end);
  }

  void receive_heartbeat(const std::string& node, Role role, const LogPosition& end,
                         const DiskHealth& disk = {}, bool is_synchronized = true) {
    peers_.handle_heartbeat(1, {.sender = {node, 1}, .rack = node},
                            {.role = role,
                             .log = {end},
                             .disk = disk,
                             .is_synchronized = is_synchronized && disk.is_responsive,
                             .reachable_nodes = {"n1"}});
  }

  [[nodiscard]] ClusterView create_view() const {
    return {{membership_.self,
             "n1",
             {.role = Role::kPrimary,
              .active = membership_.active,
              .log = own_log_,
              .disk = own_disk_,
              .is_synchronized = is_self_synchronized_}},
            peers_,
            state_};
  }

  /// Gives the standby `disk` for at most `duration`. Returns the time until the spare has replaced it.
  Duration run_until_replaced(const DiskHealth& disk, Duration duration = 1h) {
    const TimePoint start_time = now_;
    Member& standby = membership_.active->standbys.front();
    for (; now_ - start_time < duration; now_ += 50ms) {
      receive_heartbeat(standby.node, Role::kStandby, state_.end, disk);
      receive_heartbeat(standby.node == "n2" ? "n3" : "n2", Role::kSpare, state_.end,
                        {.is_responsive = true});
      policy_.evaluate(create_view());
      if (!policy_.get_plan()) continue;
      standby = policy_.get_plan()->standby;
      break;
    }
    return now_ - start_time;
  }

  const ReplicaOptions options_{.node = "n1", .rack = "n1", .nodes = {{"n1"}, {"n2"}, {"n3"}}};
  TimePoint now_;
  Membership membership_{options_.get_self()};
  LogState state_{.end = {.offset = kGiB}};
  LogReport own_log_;
  DiskHealth own_disk_;
  bool is_self_synchronized_ = false;
  PeerTable peers_{options_, now_, membership_, *this, *this, state_};
  FailoverPolicy policy_{options_, now_, membership_, *this};
};

TEST_F(FailoverPolicyTest, DefersSwitchoverWhileTargetIsBehind) {
  policy_.start_switchover(policy_.select_switchover_target(create_view(), "n3").value());
  receive_heartbeat("n3", Role::kSpare, LogPosition{});
  policy_.evaluate(create_view());
  EXPECT_FALSE(policy_.get_plan());

  receive_heartbeat("n3", Role::kSpare, state_.end);
  policy_.evaluate(create_view());
  EXPECT_EQ(policy_.get_plan().value_or(EpochPlan{}).standby.node, "n3");
}

TEST_F(FailoverPolicyTest, DefersSwitchoverWhileTargetIsInTheRackOfThePrimary) {
  policy_.start_switchover(policy_.select_switchover_target(create_view(), "n3").value());
  peers_.handle_heartbeat(1, {.sender = {"n3", 2}, .rack = "n1"},
                          {.role = Role::kSpare, .log = {state_.end}, .reachable_nodes = {"n1"}});
  policy_.evaluate(create_view());
  EXPECT_FALSE(policy_.get_plan());
}

TEST_F(FailoverPolicyTest, RefusesSwitchoverToANodeWithoutSpaceUnlessNoPartnerHasSpace) {
  receive_heartbeat("n3", Role::kSpare, state_.end, {.is_responsive = true, .has_space = false});
  for (const bool has_space : {true, false}) {
    receive_heartbeat("n2", Role::kStandby, state_.end, {.is_responsive = true, .has_space = has_space});
    EXPECT_NE(policy_.select_switchover_target(create_view(), "n3").has_value(), has_space);
  }
}

TEST_F(FailoverPolicyTest, NodeWithoutSpaceOutranksAndReplacesAStalledNode) {
  receive_heartbeat("n2", Role::kStandby, state_.end, {.is_stalled = true});
  receive_heartbeat("n3", Role::kSpare, state_.end, {.is_responsive = true, .has_space = false});
  const ClusterView view = create_view();
  EXPECT_EQ(select_pair(view, options_, {&view.get_self()}).value().standby->member.node, "n3");
  policy_.evaluate(view);
  now_ += 1s;
  policy_.evaluate(view);
  EXPECT_EQ(policy_.get_plan().value_or(EpochPlan{}).standby.node, "n3");

  receive_heartbeat("n2", Role::kStandby, state_.end, {.is_responsive = true});
  own_disk_.is_stalled = true;
  policy_.evaluate(create_view());
  now_ += 1s;
  policy_.evaluate(create_view());
  EXPECT_TRUE(policy_.get_handover());
}

TEST_F(FailoverPolicyTest, StandbyReplacesAPrimaryWithoutSpaceOnlyIfThatDoesNotReachTheSpare) {
  membership_.active = ActiveEpoch{.primary = {"n2", 1}, .standbys = {membership_.self}};
  for (const bool is_connected : {true, false}) {
    const auto evaluate_policy = [&] {
      for (const auto& [node, other_node] : {std::pair("n2", "n3"), std::pair("n3", "n2")}) {
        const bool is_primary = node == membership_.active->primary.node;
        peers_.handle_heartbeat(1, {.sender = {node, 1}, .rack = node},
                                {.role = is_primary ? Role::kPrimary : Role::kSpare,
                                 .log = {is_primary || is_connected ? state_.end : LogPosition{}},
                                 .disk = {.is_responsive = true, .has_space = !is_primary},
                                 .is_synchronized = is_primary || is_connected,
                                 .reachable_nodes = {"n1", is_connected ? other_node : "n4"}});
      }
      policy_.evaluate(
          {{membership_.self, "n1", {.role = Role::kStandby, .active = membership_.active}}, peers_, state_});
    };
    evaluate_policy();
    EXPECT_FALSE(policy_.get_plan());
    now_ += 2s;
    evaluate_policy();
    EXPECT_EQ(policy_.get_plan().value_or(EpochPlan{}).standby.node, is_connected ? "" : "n3");
  }
}

TEST_F(FailoverPolicyTest, PrimaryWithoutSpaceThatStillAcceptsCommitsIsNotReplacedByALaggingSpare) {
  membership_.active = ActiveEpoch{.primary = {"n2", 1}, .standbys = {membership_.self}};
  receive_heartbeat("n3", Role::kSpare, LogPosition{}, {.is_responsive = true}, /*is_synchronized=*/false);
  for (const bool accepts_commits : {true, false}) {
    peers_.handle_heartbeat(1, {.sender = {"n2", 1}, .rack = "n2"},
                            {.role = Role::kPrimary,
                             .disk = {.is_responsive = true, .has_space = false},
                             .reachable_nodes = {"n1"},
                             .accepts_commits = accepts_commits});
    for (const Duration step : {0s, 2s}) {
      now_ += step;
      policy_.evaluate(
          {{membership_.self, "n1", {.role = Role::kStandby, .active = membership_.active}}, peers_, state_});
    }
    EXPECT_NE(policy_.get_plan().has_value(), accepts_commits);
  }
}

TEST_F(FailoverPolicyTest, StandbyWithRecurringStallsIsReplaced) {
  EXPECT_EQ(run_until_replaced({.is_responsive = true, .recurring_stall = 150ms}), 250ms);
}

TEST_F(FailoverPolicyTest, DiskThatIsTenTimesSlowerIsReplacedBesideThatOfAHotLog) {
  own_disk_ = {.is_responsive = true, .flush_latency = 1600us};
  EXPECT_EQ(run_until_replaced({.is_responsive = true, .flush_latency = 5300us}), 1s);
}

TEST_F(FailoverPolicyTest, SlowDiskDoesNotCountJustAfterARestart) {
  own_log_.end = state_.end;
  own_log_.commit_batch_index = state_.end.batch_index;
  EXPECT_EQ(run_until_replaced({.flush_latency = 20ms}), 10s);
}

TEST_F(FailoverPolicyTest, RestoresThePreferredPairOnlyAfterItsDiskHasRecovered) {
  membership_.active->standbys = {{"n3", 1}};
  own_disk_ = {.is_responsive = true};
  is_self_synchronized_ = true;
  receive_heartbeat("n3", Role::kStandby, state_.end, own_disk_);
  for (const bool has_stalls : {true, false}) {
    receive_heartbeat("n2", Role::kSpare, state_.end,
                      {.is_responsive = true, .recurring_stall = has_stalls ? 50ms : 0ms});
    EXPECT_NE(policy_.restore_preferred_pair(create_view()).has_value(), has_stalls);
    policy_.evaluate(create_view());
    EXPECT_EQ(policy_.get_plan().value_or(EpochPlan{}).standby.node, has_stalls ? "" : "n2");
  }
}

TEST_F(FailoverPolicyTest, FailingEtcdEndpointAloneDoesNotDisqualifyANode) {
  for (const auto& [problem, expected_node] :
       {std::pair("etcd_endpoint_failing", "n2"), std::pair("etcd_full", "n3")}) {
    peers_.handle_heartbeat(1, {.sender = {"n2", 1}, .rack = "n2"},
                            {.role = Role::kStandby,
                             .log = {state_.end},
                             .reachable_nodes = {"n1"},
                             .blocking_problem = problem});
    const ClusterView view = create_view();
    EXPECT_EQ(select_pair(view, options_, {&view.get_self()}).value().standby->member.node, expected_node);
  }
}

TEST_F(FailoverPolicyTest, RemovedStandbyStaysWhileTheSpareIsStalled) {
  state_.nodes["n2"] = {.node = "n2", .is_removed = true};
  for (const bool is_stalled : {true, false}) {
    receive_heartbeat("n3", Role::kSpare, state_.end, {.is_stalled = is_stalled});
    policy_.evaluate(create_view());
    EXPECT_NE(policy_.get_plan().has_value(), is_stalled);
  }
}

TEST_F(FailoverPolicyTest, BacksOffWhileEachNewStandbyHasTheSameDiskSymptom) {
  for (const auto& [disk, expected_delays] :
       {std::pair(DiskHealth{.flush_latency = 20ms}, std::array<Duration, 3>{1s, 4s, 16s}),
        std::pair(DiskHealth{.is_stalled = true}, std::array<Duration, 3>{0s, 750ms, 3750ms})}) {
    for (const Duration expected_delay : expected_delays) EXPECT_EQ(run_until_replaced(disk), expected_delay);
    EXPECT_EQ(run_until_replaced({.is_responsive = true}, 4s), 4s);
    EXPECT_EQ(run_until_replaced(disk), expected_delays.front());
  }
}

TEST_F(FailoverPolicyTest, StalledDiskIsReplacedWithin32FailureTimeouts) {
  for (int count = 0; count < 8; ++count)
    EXPECT_LE(run_until_replaced({.is_stalled = true}), 32 * options_.failure_timeout);
}

/// The standby has a slow disk, whose replacement has a delay of 64 s.
class DiskBackoffTest : public FailoverPolicyTest {
 protected:
  static constexpr DiskHealth kSlowDisk{.is_responsive = true, .flush_latency = 20ms};

  DiskBackoffTest() {
    own_disk_ = {.is_responsive = true};
    for (int count = 0; count < 3; ++count) run_until_replaced(kSlowDisk);
    run_until_replaced(kSlowDisk, 1s);
  }
};

TEST_F(DiskBackoffTest, DoesNotDelayASwitchover) {
  policy_.start_switchover(membership_.active->get_standby().node);
  policy_.evaluate(create_view());
  EXPECT_TRUE(policy_.get_handover());
}

TEST_F(DiskBackoffTest, DoesNotDelayTheReplacementOfAStandbyThatStopsAcknowledging) {
  own_log_.end.batch_index = own_log_.end.batch_index + 1;
  EXPECT_EQ(run_until_replaced(kSlowDisk), 1s);
}

TEST_F(FailoverPolicyTest, BacksOffWhileNoNewStandbyAcknowledges) {
  const DiskHealth healthy_disk = own_disk_ = {.is_responsive = true};
  const auto run_stalled_batch = [&] {
    own_log_.commit_batch_index = own_log_.end.batch_index;
    own_log_.end.batch_index = own_log_.end.batch_index + 1;
    return run_until_replaced(healthy_disk);
  };
  for (const Duration expected_delay : {1s, 4s, 8s, 8s}) EXPECT_EQ(run_stalled_batch(), expected_delay);
  own_log_.commit_batch_index = own_log_.end.batch_index;
  EXPECT_EQ(run_until_replaced(healthy_disk, 5s), 5s);
  EXPECT_EQ(run_stalled_batch(), 1s);
}

TEST_F(FailoverPolicyTest, FirstPairOfACatalogLogIsThePlacedOneUnlessItDoesNotStart) {
  membership_.active.reset();
  const auto find_standby = [&](std::vector<NodeAddress> placement, Duration delay) {
    ReplicaOptions options = options_;
    options.nodes = std::move(placement);
    options.shares_connections = true;
    FailoverPolicy policy(options, now_, membership_, *this);
    for (const Duration step : {Duration{}, delay}) {
      now_ += step;
      policy.evaluate({{membership_.self, "n1", {.role = Role::kSpare}}, peers_, state_});
    }
    return policy.get_plan().value_or(EpochPlan{}).standby.node;
  };
  EXPECT_EQ(find_standby({{"n1"}, {"n3"}, {"n2"}}, 0s), "n3");
  EXPECT_EQ(find_standby({{"n2"}, {"n1"}, {"n3"}}, 2s), "");
  EXPECT_EQ(find_standby({{"n1"}, {"n4"}, {"n2"}}, 2s), "");
  EXPECT_EQ(find_standby({{"n1"}, {"n4"}, {"n2"}}, 4s), "n2");
}

}  // namespace
}  // namespace rwal
