#include <gtest/gtest.h>

#include "simulation/test/healthy_cluster.h"
#include "simulation/test/scripted_client.h"

namespace rwal::simulation {
namespace {

void wait_until_log_full(HealthyCluster& healthy) {
  healthy.cluster.wait_until("the log is not full", [&] { return healthy.has_problem("log_full"); });
}

void replace_host_disk(HealthyCluster& healthy, NodeHost& host) {
  host.kill_process(10ms);
  host.get_disk().erase_files();
  healthy.world.scheduler.run_for(3s);
}

/// Fills the members' logs without padding. Returns the third node, which is stopped, and whose budget is
/// used up by the padded flushes of a short prefix.
NodeHost& fill_log_beside_padded_node(HealthyCluster& healthy) {
  healthy.cluster.consumer.hold_checkpoint(3600s);
  wait_until_log_full(healthy);
  NodeHost& padded = healthy.get_host(Role::kPrimary);
  // Even without padding, these commits exceed its reserve and all of its extra segments.
  const Lsn last_lsn = padded.get_status().durable_lsn + 800;
  padded.kill_process(3600s);
  healthy.world.scheduler.run_for(3s);
  for (int round = 0; round < 4; ++round) {
    for (NodeHost& host : healthy.cluster.hosts) {
      if (&host != &padded) replace_host_disk(healthy, host);
    }
    wait_until_log_full(healthy);
  }
  EXPECT_GE(healthy.get_status().commit_lsn, last_lsn);
  return padded;
}

void expect_catch_up_and_release(HealthyCluster& healthy, NodeHost& padded, Lsn commit_lsn) {
  padded.heal();
  healthy.cluster.wait_until("the padded node lacks commits, or no primary exists", [&] {
    return padded.get_status().durable_lsn >= commit_lsn && healthy.get_status().role == Role::kPrimary;
  });
  healthy.cluster.consumer.hold_checkpoint({});
  EXPECT_TRUE(healthy.wait_for_confirmation(5s));
}

TEST(FullLogTest, PaddedNodeReplacesLostPrimary) {
  HealthyCluster healthy(1, 10ms, 3, 500, 2 * kMiB);
  NodeHost& padded = fill_log_beside_padded_node(healthy);
  const Lsn commit_lsn = healthy.get_status().commit_lsn;
  healthy.get_host(Role::kPrimary).kill_process(3600s);
  expect_catch_up_and_release(healthy, padded, commit_lsn);
}

TEST(FullLogTest, GetsPrimaryAfterAllNodesRestartAndOneDiskIsEmpty) {
  HealthyCluster healthy(1, 10ms, 3, 500, 2 * kMiB);
  NodeHost& padded = fill_log_beside_padded_node(healthy);
  const Lsn commit_lsn = healthy.get_status().commit_lsn;
  NodeHost& primary = healthy.get_host(Role::kPrimary);
  healthy.get_host(Role::kStandby).kill_process(100ms);
  primary.kill_process(100ms);
  primary.get_disk().erase_files();
  expect_catch_up_and_release(healthy, padded, commit_lsn);
}

/// The consumer "wallet-1" has no engine yet, and keeps the log full. The log also refuses control records
/// that release no space.
class FullLogInstanceTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client_.call_primary(AdvanceCheckpoint{{"wallet-1"}}));
    wait_until_log_full(healthy_);
    const NodeAddress& node = healthy_.world.scenario.node_options.nodes.front();
    // A single refusal can end with the next prewrite.
    for (int count = 0, refusal_count = 0; refusal_count < 3; ++count) {
      ASSERT_LT(count, 10'000);
      const Result<ResponseBody> response = client_.call_primary(NodeRecord{node.node, node.address});
      refusal_count = response ? 0 : refusal_count + 1;
      if (response) continue;
      const ErrorCode code = response.error().code;
      ASSERT_TRUE(code == ErrorCode::kLogFull || code == ErrorCode::kOverloaded) << response.error().message;
      healthy_.world.scheduler.run_for(1s);
    }
  }

  Result<ResponseBody> advance_consumer(Lsn lsn) {
    return client_.call_primary(
        AdvanceCheckpoint{.checkpoint = {"wallet-1", lsn},
                          .position_log_id = healthy_.world.scenario.node_options.log_id,
                          .engine = "wallet"});
  }

  HealthyCluster healthy_{GetParam(), 10ms, 3, 500, 2 * kMiB};
  ScriptedClient client_{healthy_.world, "instance"};
};

TEST_P(FullLogInstanceTest, InstanceAdoptsItsConsumer) {
  ASSERT_TRUE(advance_consumer(Lsn{}));
  const EngineInfo info = std::get<EngineInfo>(client_.call_primary(GetEngineInfo{"wallet"}).value());
  EXPECT_EQ(std::ranges::count(info.consumers, "wallet-1", &Consumer::name), 1);
}

TEST_P(FullLogInstanceTest, InstanceStartsAboveItsConsumerAndReleasesTheLog) {
  const Result<ResponseBody> response = advance_consumer(Lsn{1});
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kLogFull);
  ASSERT_TRUE(advance_consumer(Lsn{}));
  ASSERT_TRUE(advance_consumer(healthy_.get_status().commit_lsn));
  EXPECT_TRUE(healthy_.wait_for_confirmation(5s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullLogInstanceTest, testing::Range<uint64_t>(1, 4));

TEST(FullLogTest, RequestsCheckpointAtHalfOfSmallerStandby) {
  HealthyCluster healthy(1, 10ms);
  for (const Role role : {Role::kSpare, Role::kStandby}) {
    NodeHost& host = healthy.get_host(role);
    host.get_disk().get_files().set_capacity(4 * kMiB);
    replace_host_disk(healthy, host);
  }
  healthy.cluster.consumer.hold_checkpoint(3600s);
  healthy.cluster.wait_until("no checkpoint is requested",
                             [&] { return healthy.get_status().is_checkpoint_requested; });
  EXPECT_FALSE(healthy.has_problem("log_full"));
  EXPECT_TRUE(healthy.has_problem("log_half_full"));
  EXPECT_FALSE(healthy.get_status().lagging_consumers.empty());
  EXPECT_LT(healthy.get_status().held_bytes, 3 * kMiB);
}

TEST(FullLogTest, BlamesNoConsumerIfFileSystemHoldsOneSegment) {
  HealthyCluster healthy(1, 10ms, 3, 500, 2 * kMiB);
  World world(1, HealthyCluster::create_trace_sink(), HealthyCluster::create_scenario(3, 2 * kMiB));
  Cluster cluster(world);
  for (NodeHost& host : cluster.hosts) {
    // The snapshot files take more than one segment, and less than two.
    host.get_disk().get_files().set_capacity(3 * world.scenario.segment_bytes);
  }
  observe_swaps(world);
  Problem problem;
  cluster.wait_until("the log is not full", [&] {
    for (const NodeHost& host : cluster.hosts) {
      for (const Problem& reported : host.get_status().problems) {
        if (reported.kind == "log_full") problem = reported;
      }
    }
    return problem.kind == "log_full";
  });
  EXPECT_EQ((problem.description + problem.action).find("consumer"), std::string::npos)
      << problem.description;
  EXPECT_NE(problem.action.find("file system"), std::string::npos) << problem.action;
}

}  // namespace
}  // namespace rwal::simulation
