#include "simulation/test/many_log_fixture.h"

namespace rwal::simulation {
namespace {

using PairSelectionTest = ManyLogFixture;

TEST_F(PairSelectionTest, FirstPairsFollowThePlacementAndAFailoverSharesItsEtcdRequests) {
  for (const SimulatedLog* log : logs_) {
    const EpochRecord& record = world_.etcd.get_record(log->record_name);
    EXPECT_EQ(record.reserved_epoch, Epoch{1});
    EXPECT_EQ(record.active.value().primary.node, log->entry.replicas[0]);
    EXPECT_EQ(record.active.value().get_standby().node, log->entry.replicas[1]);
  }
  const size_t role_count = count_roles(get_first_host());
  const uint64_t request_count = world_.etcd.get_request_count();
  get_first_host().kill_process(1000s);
  world_.scheduler.run_for(25ms);
  EXPECT_EQ(get_change_count(), role_count);
  // Without batches and cached records, each log would make three.
  EXPECT_LT(world_.etcd.get_request_count() - request_count, 2 * role_count);
  world_.scheduler.run_for(1s);
  EXPECT_LT(take_max_latency(), 50ms);
}

TEST_F(PairSelectionTest, LogsLeaveASlowDiskOnce) {
  const size_t role_count = count_roles(get_first_host());
  get_first_host().get_disk().set_flush_latency(6ms);
  world_.scheduler.run_for(3s);
  EXPECT_LT(measure_max_latency(12s), 6ms);
  EXPECT_EQ(get_change_count(), role_count);
}

TEST_F(PairSelectionTest, LogsLeaveADiskWithRecurringStalls) {
  const size_t role_count = count_roles(get_first_host());
  for (int second = 0; second < 20; ++second) {
    get_first_host().get_disk().stall_for(50ms);
    const Duration latency = measure_max_latency(1s);
    EXPECT_TRUE(second < 4 || latency < 6ms) << "second=" << second;
  }
  EXPECT_EQ(get_change_count(), role_count);
}

TEST_F(PairSelectionTest, LogsLeaveANodeWithASlowLinkOneAfterAnother) {
  const size_t role_count = count_roles(get_first_host());
  for (const NodeHost& host : cluster_->hosts)
    world_.network.set_link_fault(get_first_host().get_index(), host.get_index(), {.delay = 10ms});
  world_.scheduler.run_for(2s);
  EXPECT_LT(get_change_count(), role_count);
  world_.scheduler.run_for(4s);
  EXPECT_LT(measure_max_latency(10s), 6ms);
  EXPECT_EQ(get_change_count(), role_count);
}

TEST_F(PairSelectionTest, PairsUseTheTwoNearSitesAndReturnToThem) {
  const std::string far_rack = get_rack(get_first_host());
  for (const NodeHost& first : cluster_->hosts) {
    for (const NodeHost& second : cluster_->hosts) {
      if (get_rack(first) == get_rack(second)) continue;
      const bool is_far = get_rack(first) == far_rack || get_rack(second) == far_rack;
      world_.network.set_link_fault(first.get_index(), second.get_index(),
                                    {.delay = is_far ? 5900us : 400us});
    }
  }
  for (int round = 0; round < 2; ++round) {
    world_.scheduler.run_for(12s);
    EXPECT_EQ(count_roles(get_first_host()), 0);
    EXPECT_LT(measure_max_latency(1s), 6ms);
    for (NodeHost& host : cluster_->hosts) {
      if (get_rack(host) == get_rack(cluster_->hosts[1 + round])) host.kill_process(2s);
    }
    EXPECT_LT(measure_max_latency(2s), 250ms);
  }
}

}  // namespace
}  // namespace rwal::simulation
