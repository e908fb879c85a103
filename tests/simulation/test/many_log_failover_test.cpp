#include "simulation/test/many_log_fixture.h"

namespace rwal::simulation {
namespace {

/// The first host fails. It is a member of a third of the logs.
class ManyLogFailoverTest : public ManyLogFixture {
 protected:
  ManyLogFailoverTest() : ManyLogFixture(create_scenario_with_controller(), /*writer_offset=*/2ms) {
    // The suspicion timeouts reach their minimum.
    world_.scheduler.run_for(1s);
  }

  static Scenario create_scenario_with_controller() {
    Scenario scenario = create_scenario();
    scenario.replacement_delay = 600s;
    return scenario;
  }

  /// Expects that `change_count` logs change their epoch once, and that no commit takes `max_latency`.
  void expect_failover(Duration max_latency, size_t change_count) {
    const uint64_t previous_count = get_change_count();
    EXPECT_LT(measure_max_latency(1500ms), max_latency);
    EXPECT_EQ(get_change_count() - previous_count, change_count);
    for (const SteadyWriter& writer : writers_) {
      EXPECT_GT(writer.get_progress_time(), world_.get_time() - 200ms);
      EXPECT_EQ(writer.get_unconfirmed_count(), 0);
    }
  }
  void expect_failover(Duration max_latency) { expect_failover(max_latency, count_roles(host_)); }

  /// Also from and to the clients.
  void block_links(bool blocks_output, bool blocks_input) {
    world_.etcd.block_host(host_.get_index(), 5s);
    for (size_t index = 0; index < world_.network.get_host_count(); ++index) {
      if (blocks_output) world_.network.block_link(host_.get_index(), index, 5s);
      if (blocks_input) world_.network.block_link(index, host_.get_index(), 5s);
    }
  }

  void set_writers_enabled(bool is_enabled) {
    for (SteadyWriter& writer : writers_) writer.set_enabled(is_enabled);
  }

  void wait_until_synchronized() {
    cluster_->wait_until("a replica is not synchronized", [&] {
      return std::ranges::all_of(logs_, [&](const SimulatedLog* log) {
        return std::ranges::all_of(log->entry.replicas, [&](const std::string& node) {
          return cluster_->get_host(node).get_status(*log).is_synchronized;
        });
      });
    });
  }

  NodeHost& host_ = get_first_host();
};

TEST_F(ManyLogFailoverTest, KilledNode) {
  host_.kill_process(5s);
  expect_failover(30ms);
}

TEST_F(ManyLogFailoverTest, StandbyOfAKilledPrimaryDoesNotWaitForTheReportOfTheSpare) {
  const SimulatedLog& log = *logs_.front();
  ASSERT_EQ(log.entry.replicas[0], host_.get_node());
  cluster_->get_host(log.entry.replicas[2]).pause_process(25ms);
  host_.kill_process(5s);
  world_.scheduler.run_for(20ms);
  EXPECT_EQ(world_.etcd.get_record(log.record_name).reserved_epoch, Epoch{2});
}

TEST_F(ManyLogFailoverTest, StalledDisk) {
  host_.get_disk().stall_for(5s);
  expect_failover(60ms);
}

TEST_F(ManyLogFailoverTest, FrozenNode) {
  host_.pause_process(5s);
  expect_failover(70ms);
}

TEST_F(ManyLogFailoverTest, PartitionedNode) {
  block_links(/*blocks_output=*/true, /*blocks_input=*/true);
  expect_failover(70ms);
}

TEST_F(ManyLogFailoverTest, NodeWhoseOutputIsLost) {
  block_links(/*blocks_output=*/true, /*blocks_input=*/false);
  expect_failover(70ms);
}

TEST_F(ManyLogFailoverTest, NodeWhoseInputIsLost) {
  block_links(/*blocks_output=*/false, /*blocks_input=*/true);
  expect_failover(70ms);
}

TEST_F(ManyLogFailoverTest, NodesThatLoseOnlyEachOther) {
  const NodeHost& other = cluster_->hosts[1];
  const size_t shared_count = count_logs([&](const ActiveEpoch& active) {
    return active.find_member(host_.get_node()) != nullptr && active.find_member(other.get_node()) != nullptr;
  });
  ASSERT_GT(shared_count, 0);
  world_.network.block_link(host_.get_index(), other.get_index(), 5s);
  world_.network.block_link(other.get_index(), host_.get_index(), 5s);
  expect_failover(85ms, shared_count);
}

TEST_F(ManyLogFailoverTest, FrozenNodeSoonAfterTheRestartOfAnother) {
  cluster_->hosts[1].kill_process(100ms);
  world_.scheduler.run_for(1500ms);
  wait_until_synchronized();
  host_.pause_process(5s);
  expect_failover(70ms);
}

TEST_F(ManyLogFailoverTest, FrozenNodeSoonAfterTheFreezeOfAnother) {
  cluster_->hosts[1].pause_process(1s);
  world_.scheduler.run_for(2500ms);
  wait_until_synchronized();
  host_.pause_process(5s);
  expect_failover(70ms);
}

TEST_F(ManyLogFailoverTest, FrozenNodeOfAnIdleCluster) {
  set_writers_enabled(false);
  world_.scheduler.run_for(3s);
  host_.pause_process(5s);
  set_writers_enabled(true);
  // Each survivor has commits of other logs.
  expect_failover(120ms);
}

TEST_F(ManyLogFailoverTest, RestartOfEveryNodeInTurn) {
  take_max_latency();
  for (NodeHost& host : cluster_->hosts) {
    const size_t process_count = host.get_process_count();
    host.request_shutdown(50ms);
    cluster_->wait_until("the node has not restarted",
                         [&] { return host.get_process_count() > process_count; });
    wait_until_synchronized();
  }
  EXPECT_LT(take_max_latency(), 25ms);
}

TEST_F(ManyLogFailoverTest, ShutdownHandsOverAFewLogsAtATime) {
  const size_t role_count = count_roles(host_);
  host_.request_shutdown(5s);
  while (count_roles(host_) > 0) {
    const uint64_t change_count = get_change_count();
    world_.scheduler.run_for(10ms);
    ASSERT_LE(get_change_count() - change_count, role_count / 2);
  }
}

TEST_F(ManyLogFailoverTest, LossOfARackDuringAnElectionOfEtcd) {
  const size_t role_count = count_logs([&](const ActiveEpoch& active) {
    const std::map<std::string, std::string>& racks = world_.scenario.racks;
    return racks.at(active.primary.node) == get_rack(host_) ||
           racks.at(active.get_standby().node) == get_rack(host_);
  });
  for (NodeHost& host : cluster_->hosts) {
    world_.etcd.block_host(host.get_index(), 400ms);
    if (get_rack(host) == get_rack(host_)) host.cut_power(5s);
  }
  expect_failover(1s, role_count);
}

TEST_F(ManyLogFailoverTest, ReturningNodeChangesNoEpochAndDelaysNoCommit) {
  host_.kill_process(5s);
  world_.scheduler.run_for(4s);
  const uint64_t change_count = get_change_count();
  EXPECT_LT(measure_max_latency(5s), 10ms);
  wait_until_synchronized();
  EXPECT_EQ(get_change_count(), change_count);
}

TEST_F(ManyLogFailoverTest, DisksThatStallTogetherChangeNoEpoch) {
  Duration duration = 300ms;
  for (NodeHost& host : cluster_->hosts) host.get_disk().stall_for(duration += 2ms);
  expect_failover(350ms, /*change_count=*/0);
}

TEST_F(ManyLogFailoverTest, PausesOf30MillisecondsChangeNoEpoch) {
  for (int count = 0; count < 20; ++count) {
    cluster_->hosts[world_.random.draw_index(kNodeCount)].pause_process(30ms);
    world_.scheduler.run_for(world_.random.draw_duration(50ms, 500ms));
  }
  EXPECT_EQ(get_change_count(), 0);
}

TEST_F(ManyLogFailoverTest, LogsLeaveADiskWithShortStallsWithinThreeSeconds) {
  const size_t role_count = count_roles(host_);
  // A disk without a pending flush shows only the rest of a stall.
  const SteadyWriter busy_writer(world_, /*interval=*/5ms, /*record_bytes=*/100, logs_.front());
  // Each pause lengthens the stall timeout beyond the stall that follows.
  for (int second = 0; second < 6; ++second) {
    host_.pause_process(25ms);
    world_.scheduler.run_for(30ms);
    host_.get_disk().stall_for(50ms);
    world_.scheduler.run_for(970ms);
    EXPECT_EQ(count_roles(host_), second < 2 ? role_count : 0) << "second=" << second;
  }
  EXPECT_EQ(get_change_count(), role_count);
}

TEST_F(ManyLogFailoverTest, DiskWithRecurringStallsDoesNotGetItsRolesBack) {
  const size_t role_count = count_roles(host_);
  world_.scheduler.run_for(5s);
  for (int second = 0; second < 6; ++second) {
    host_.get_disk().stall_for(100ms);
    world_.scheduler.run_for(1s);
  }
  EXPECT_EQ(get_change_count(), role_count);
}

TEST_F(ManyLogFailoverTest, SlowDiskGetsItsRolesBackOnlyAfterItHasRecovered) {
  const size_t role_count = count_roles(host_);
  host_.get_disk().set_flush_latency(6ms);
  world_.scheduler.run_for(15s);
  EXPECT_EQ(get_change_count(), role_count);
  host_.get_disk().set_flush_latency(world_.scenario.flush_latency);
  cluster_->wait_until(
      "the node lacks its roles", [&] { return count_roles(host_) > role_count / 2; }, 60s);
}

}  // namespace
}  // namespace rwal::simulation
