#include <gtest/gtest.h>

#include "simulation/catalog_logs.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// Six nodes in three racks. Each order of one node from each rack is the placement of a log with a writer.
class PairSelectionTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 6;

  PairSelectionTest() {
    prepare_world(world_);
    cluster_.emplace(world_);
    const std::map<std::string, std::string>& racks = world_.scenario.racks;
    for (const auto& [first, first_rack] : racks) {
      for (const auto& [second, second_rack] : racks) {
        for (const auto& [third, third_rack] : racks) {
          if (std::set{first_rack, second_rack, third_rack}.size() == 3)
            logs_.push_back(&create_catalog_log(world_, {first, second, third}, 2 * kMiB));
        }
      }
    }
    for (SimulatedLog* log : logs_)
      writers_.emplace_back(world_, /*interval=*/100ms, /*record_bytes=*/100, log);
    world_.scheduler.run_for(5s);
    take_max_latency();
  }

  static Scenario create_scenario() {
    Scenario scenario = HealthyCluster::create_scenario(0, /*log_budget=*/8 * kMiB);
    add_nodes(scenario, kNodeCount, /*rack_count=*/3);
    scenario.volume_options = {.node_budget = 64 * kMiB, .extent_bytes = 32 * kKiB, .journal_bytes = kMiB};
    return scenario;
  }

  Duration take_max_latency() {
    Duration latency{};
    for (SteadyWriter& writer : writers_) latency = std::max(latency, writer.take_max_latency());
    return latency;
  }

  Duration measure_max_latency(Duration duration) {
    take_max_latency();
    world_.scheduler.run_for(duration);
    return take_max_latency();
  }

  /// Returns the number of logs of which `host` is a member.
  size_t count_roles(const NodeHost& host) const {
    return std::ranges::count_if(logs_, [&](const SimulatedLog* log) {
      return world_.etcd.get_record(log->record_name).active.value().find_member(host.get_node()) != nullptr;
    });
  }

  uint64_t get_change_count() { return world_.counters["catalog_log.epoch_changed"]; }
  NodeHost& get_first_host() { return cluster_->hosts.front(); }
  [[nodiscard]] const std::string& get_rack(const NodeHost& host) const {
    return world_.scenario.racks.at(host.get_node());
  }

  World world_{1, HealthyCluster::create_trace_sink(), create_scenario()};
  std::optional<Cluster> cluster_;
  std::vector<SimulatedLog*> logs_;
  std::deque<SteadyWriter> writers_;
};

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
