#include <gtest/gtest.h>

#include "simulation/test/healthy_cluster.h"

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
