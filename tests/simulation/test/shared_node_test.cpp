#include <gmock/gmock.h>

#include <ranges>

#include "simulation/catalog_logs.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// Three nodes, each of which has a replica of every log.
class SharedNodeTest : public testing::Test {
 protected:
  void start_cluster(uint64_t node_budget) {
    Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, /*log_budget=*/8 * kMiB);
    scenario.volume_options = {.node_budget = node_budget, .extent_bytes = 32 * kKiB, .journal_bytes = kMiB};
    prepare_world(world_.emplace(1, HealthyCluster::create_trace_sink(), scenario));
    cluster_.emplace(*world_);
    world_->scheduler.run_for(2s);
  }

  SimulatedLog& create_log() { return create_catalog_log(*world_, {"n1", "n2", "n3"}, 2 * kMiB); }
  NodeStatus get_status(const std::string& node, const SimulatedLog& log) {
    return cluster_->get_host(node).get_status(log);
  }

  std::optional<World> world_;
  std::optional<Cluster> cluster_;
  std::deque<SteadyWriter> writers_;
};

TEST_F(SharedNodeTest, EachReplicaHasItsOwnIncarnation) {
  start_cluster(32 * kMiB);
  for (int count = 0; count < 3; ++count) create_log();
  world_->scheduler.run_for(2s);
  std::set<uint64_t> incarnations;
  for (const SimulatedLog& log : world_->logs) {
    const ActiveEpoch active = get_status("n1", log).active.value();
    incarnations.insert(active.find_member("n1")->incarnation);
  }
  EXPECT_EQ(incarnations.size(), world_->logs.size());
}

TEST_F(SharedNodeTest, NewLogIsWritableSoonAfterItsMembersKnowIt) {
  start_cluster(32 * kMiB);
  for (int count = 0; count < 10; ++count) {
    const SimulatedLog& log = create_log();
    const auto is_known = [&](const char* node) { return get_status(node, log).log_id != LogId{}; };
    for (int step = 0; step < 1000 && !(is_known("n1") && is_known("n2")); ++step)
      world_->scheduler.run_for(1ms);
    world_->scheduler.run_for(200ms);
    EXPECT_TRUE(get_status("n1", log).is_writable) << log.entry.log_name;
  }
}

TEST_F(SharedNodeTest, SpareOfLightLogStaysCurrentWithFewAcknowledgments) {
  start_cluster(32 * kMiB);
  SimulatedLog& log = create_log();
  world_->scheduler.run_for(2s);
  ASSERT_EQ(get_status("n3", log).role, Role::kSpare);
  const auto count_acks_of_spare = [&] {
    static uint64_t ack_count = 0;
    const LinkFault counter{.drops_frame = [](const Message& message, size_t /*byte_count*/) {
      ack_count += std::holds_alternative<StreamAck>(message) ? 1 : 0;
      return false;
    }};
    for (const char* node : {"n1", "n2"}) {
      world_->network.set_link_fault(cluster_->get_host(node).get_index(),
                                     cluster_->get_host("n3").get_index(), counter);
    }
    ack_count = 0;
    world_->scheduler.run_for(1s);
    return ack_count;
  };
  const uint64_t idle_count = count_acks_of_spare();
  writers_.emplace_back(*world_, 4ms, 100, &log);
  world_->scheduler.run_for(500ms);
  const Lsn start_lsn = get_status("n3", log).durable_lsn;
  // One for each commit would be 250 on the relay alone.
  const uint64_t ack_count = count_acks_of_spare();
  EXPECT_GT(ack_count, idle_count);
  EXPECT_LT(ack_count, idle_count + 60);
  EXPECT_GT(get_status("n3", log).durable_lsn, start_lsn + 200);
  EXPECT_GT(get_status("n3", log).durable_lsn + 10, get_status("n1", log).commit_lsn);
}

TEST_F(SharedNodeTest, StoreThatCannotBeOpenedStopsOnlyItsReplica) {
  // The volume has room for fewer replicas than there are logs.
  start_cluster(8 * kMiB);
  SimulatedLog& first_log = create_log();
  world_->scheduler.run_for(1s);
  const SteadyWriter& writer = writers_.emplace_back(*world_, 50ms, 100, &first_log);
  for (int count = 0; count < 10; ++count) create_log();
  world_->scheduler.run_for(7s);

  EXPECT_GT(world_->counters["volume.open_failure"], 0);
  EXPECT_THAT(get_status("n1", world_->initial_log).problems,
              testing::Contains(testing::Field(&Problem::kind, "replica_not_open")));
  for (const Problem& problem : get_status("n1", world_->initial_log).problems)
    EXPECT_THAT(problem.description, testing::Not(testing::HasSubstr("log_name=")));
  EXPECT_EQ(get_status("n1", first_log).active.value().epoch, Epoch{1});
  EXPECT_EQ(writer.get_unconfirmed_count(), 0);
  EXPECT_GT(writer.get_progress_time(), world_->get_time() - 1s);
}

TEST_F(SharedNodeTest, ManyActiveLogsFeedTheirSparesInFewMessages) {
  constexpr uint64_t kLogCount = 100;
  start_cluster(160 * kMiB);
  for (uint64_t count = 0; count < kLogCount; ++count) create_log();
  world_->scheduler.run_for(1s);
  for (SimulatedLog& log : world_->logs | std::views::drop(1)) writers_.emplace_back(*world_, 4ms, 16, &log);
  world_->scheduler.run_for(1s);
  world_->counters.clear();
  world_->scheduler.run_for(500ms);

  const uint64_t commit_count = kLogCount * (500ms / 4ms);
  EXPECT_LT(world_->counters["feed.relayed"] + world_->counters["feed.direct"], commit_count * 2 / 3);
  for (SteadyWriter& writer : writers_) writer.set_enabled(false);
  world_->scheduler.run_for(100ms);
  for (const SimulatedLog& log : world_->logs | std::views::drop(1))
    EXPECT_EQ(get_status("n3", log).commit_lsn, log.history.get_commit_lsn()) << log.entry.log_name;
}

}  // namespace
}  // namespace rwal::simulation
