#include <gtest/gtest.h>

#include "simulation/catalog_logs.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

uint64_t count_outputs(const SimulatedLog& log) { return log.message_count + log.disk_operation_count; }

/// Five nodes with ten catalog logs that have no client.
struct IdleCluster {
  IdleCluster() : world(1, HealthyCluster::create_trace_sink(), create_scenario()) {
    prepare_world(world);
    world.network.enable_backoff();
    cluster.emplace(world);
    for (size_t index = 0; index < 10; ++index) {
      const auto get_node = [&](size_t offset) { return cluster->hosts[(index + offset) % 5].get_node(); };
      logs.push_back(&create_catalog_log(world, {get_node(0), get_node(1), get_node(2)}, 2 * kMiB));
    }
    cluster->consumer.set_enabled(false);
    cluster->operator_client.set_enabled(false);
    cluster->time_client.set_enabled(false);
    wait_until_idle();
  }

  static Scenario create_scenario() {
    Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/5, /*log_budget=*/8 * kMiB);
    scenario.volume_options = {.node_budget = 32 * kMiB, .extent_bytes = 32 * kKiB, .journal_bytes = kMiB};
    return scenario;
  }

  /// Returns the status of the primary of the highest epoch, without waking it.
  NodeStatus get_status(const SimulatedLog& log) {
    NodeStatus result;
    for (const NodeHost& host : cluster->hosts) {
      NodeStatus status = host.get_status(log);
      if (status.role == Role::kPrimary && status.fence_epoch > result.fence_epoch)
        result = std::move(status);
    }
    return result;
  }

  void wait_until_idle() {
    cluster->wait_until("a log is not idle, or cannot fail over", [&] {
      return std::ranges::all_of(cluster->hosts, &NodeHost::are_catalog_replicas_idle) &&
             std::ranges::all_of(world.logs,
                                 [&](const SimulatedLog& log) { return get_status(log).can_fail_over; });
    });
  }

  void reset_output_counts() {
    for (SimulatedLog& log : world.logs) log.message_count = log.disk_operation_count = 0;
  }

  World world;
  std::optional<Cluster> cluster;
  std::vector<SimulatedLog*> logs;
};

TEST(IdleLogTest, SendsAndFlushesNothing) {
  IdleCluster simulation;
  simulation.world.scheduler.run_for(5s);
  simulation.reset_output_counts();
  simulation.world.scheduler.run_for(10s);
  for (const SimulatedLog* log : simulation.logs) EXPECT_EQ(count_outputs(*log), 0) << log->entry.log_name;
  // Twice per second, each of five replicas sends its position to four peers, and answers three clients.
  // Periodic heartbeats would be 4,000 more messages.
  EXPECT_LT(simulation.world.initial_log.message_count, 750);
}

TEST(IdleLogTest, CommitsWakeOnlyTheirLog) {
  IdleCluster simulation;
  SteadyWriter writer(simulation.world, /*interval=*/100ms, /*record_bytes=*/100, simulation.logs.front());
  simulation.world.scheduler.run_for(5s);
  simulation.reset_output_counts();
  writer.take_max_latency();
  simulation.world.scheduler.run_for(10s);
  EXPECT_LT(writer.take_max_latency(), 5ms);
  // 100 commits take three flushes and at most seven messages each, and 120 messages report the positions.
  EXPECT_LT(count_outputs(*simulation.logs.front()), 1150);
  for (const SimulatedLog* log : std::span(simulation.logs).subspan(1)) EXPECT_EQ(count_outputs(*log), 0);
  writer.set_enabled(false);
  simulation.wait_until_idle();
  EXPECT_EQ(simulation.world.counters["catalog_log.epoch_changed"], 0);
}

TEST(IdleLogTest, FirstCommitAfterLongIdlenessChangesNothing) {
  IdleCluster simulation;
  SteadyWriter writer(simulation.world, /*interval=*/7s, /*record_bytes=*/100, simulation.logs.front());
  simulation.world.scheduler.run_for(5s);
  writer.take_max_latency();
  simulation.world.scheduler.run_for(30s);
  EXPECT_LT(writer.take_max_latency(), 5ms);
  EXPECT_EQ(simulation.world.counters["catalog_log.epoch_changed"], 0);
}

struct NodeFault {
  std::string_view name;
  void (*inject)(IdleCluster& simulation, NodeHost& host, Duration duration);
};

class IdleLogFaultTest : public testing::TestWithParam<NodeFault> {};

TEST_P(IdleLogFaultTest, MovesTheRolesOfTheNodeAndRestoresEveryLog) {
  IdleCluster simulation;
  simulation.world.scheduler.run_for(5s);
  simulation.reset_output_counts();
  NodeHost& host = simulation.cluster->hosts.front();
  GetParam().inject(simulation, host, 6s);
  simulation.world.scheduler.run_for(600ms);
  for (const SimulatedLog* log : simulation.logs) {
    const NodeStatus status = simulation.get_status(*log);
    EXPECT_TRUE(status.is_writable) << log->entry.log_name;
    EXPECT_EQ(status.active.value_or(ActiveEpoch{}).find_member(host.get_node()), nullptr)
        << log->entry.log_name;
    EXPECT_EQ(status.can_fail_over, !log->has_replica(host.get_node())) << log->entry.log_name;
  }
  // The node is the primary of two logs, and the standby of two.
  EXPECT_EQ(simulation.world.counters["catalog_log.epoch_changed"], 4);

  // The other replicas do not poll the missing one.
  simulation.world.scheduler.run_for(4s);
  for (NodeHost& other : simulation.cluster->hosts)
    EXPECT_TRUE(&other == &host || other.are_catalog_replicas_idle()) << other.get_node();

  simulation.world.scheduler.run_for(2s);
  simulation.wait_until_idle();
  for (const SimulatedLog* log : simulation.logs)
    EXPECT_TRUE(log->has_replica(host.get_node()) || count_outputs(*log) == 0) << log->entry.log_name;
  EXPECT_EQ(simulation.world.counters["catalog_log.epoch_changed"], 4);
}

void isolate_host(IdleCluster& simulation, NodeHost& host, Duration duration, bool blocks_input,
                  bool blocks_output) {
  for (const NodeHost& other : simulation.cluster->hosts) {
    if (blocks_input) simulation.world.network.block_link(other.get_index(), host.get_index(), duration);
    if (blocks_output) simulation.world.network.block_link(host.get_index(), other.get_index(), duration);
  }
}

constexpr auto kNodeFaults = std::to_array<NodeFault>({
    {"Kill", [](IdleCluster&, NodeHost& host, Duration duration) { host.kill_process(duration); }},
    {"PowerLoss", [](IdleCluster&, NodeHost& host, Duration duration) { host.cut_power(duration); }},
    {"Shutdown", [](IdleCluster&, NodeHost& host, Duration duration) { host.request_shutdown(duration); }},
    {"Freeze", [](IdleCluster&, NodeHost& host, Duration duration) { host.pause_process(duration); }},
    {"StalledDisk",
     [](IdleCluster&, NodeHost& host, Duration duration) { host.get_disk().stall_for(duration); }},
    {"Partition",
     [](IdleCluster& simulation, NodeHost& host, Duration duration) {
       isolate_host(simulation, host, duration, /*blocks_input=*/true, /*blocks_output=*/true);
     }},
    {"LostInput",
     [](IdleCluster& simulation, NodeHost& host, Duration duration) {
       isolate_host(simulation, host, duration, /*blocks_input=*/true, /*blocks_output=*/false);
     }},
    {"LostOutput",
     [](IdleCluster& simulation, NodeHost& host, Duration duration) {
       isolate_host(simulation, host, duration, /*blocks_input=*/false, /*blocks_output=*/true);
     }},
});

INSTANTIATE_TEST_SUITE_P(Faults, IdleLogFaultTest, testing::ValuesIn(kNodeFaults),
                         [](const auto& test) { return std::string(test.param.name); });

}  // namespace
}  // namespace rwal::simulation
