#include <gtest/gtest.h>

#include "replica/service/arrival_buffer.h"
#include "replica/service/writer_sessions.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

constexpr uint64_t kDiskBandwidth = 100'000'000;
constexpr uint64_t kOverloadCommitBytes = 780;
constexpr Duration kOverloadCommitInterval = 5us;
constexpr size_t kOverloadWriterCount = 64;

/// Offers 1.56 times the disks' bandwidth from writers with Zipf weights.
class OverloadClient final : public ClientProcess {
 public:
  OverloadClient(World& world, Duration timeout, size_t connection_count,
                 size_t writer_count = kOverloadWriterCount, uint64_t process_token = 0)
      : ClientProcess(world, process_token == 0 ? "overload" : "other"),
        timeout_(timeout),
        process_token_(process_token) {
    while (channels_.size() < connection_count) channels_.emplace_back(get_core());
    for (size_t index = 0; index < writer_count; ++index) {
      sessions_.emplace_back(get_core(), channels_[index % connection_count], budget_, "");
      writer_indexes_.push_back(world.history.add_writer({}));
    }
  }

  void offer_load(Duration duration) {
    is_offering_ = true;
    get_world().scheduler.run_for(duration);
    is_offering_ = false;
  }
  void submit_commit_on_each_writer() {
    post_event([this] {
      for (size_t index = 0; index < sessions_.size(); ++index) submit_commit(index);
    });
  }
  Duration take_max_latency() { return std::exchange(max_latency_, {}); }
  /// Returns the longest time by which a commit was submitted before one whose outcome came earlier.
  Duration take_max_reordering() { return std::exchange(max_reordering_, {}); }
  double get_outcome_count(OutcomeKind kind) { return outcome_counts_[kind]; }

 private:
  /// A node otherwise counts all simulated clients as one process.
  void send_with_priority(ConnectionId connection, const Message& message, SendPriority priority) override {
    const auto* hello = std::get_if<ClientHello>(&message);
    if (hello == nullptr) return ClientProcess::send_with_priority(connection, message, priority);
    ClientHello changed_hello = *hello;
    changed_hello.process_token = process_token_;
    ClientProcess::send_with_priority(connection, changed_hello, priority);
  }

  Duration run_step() override {
    constexpr int kCommitsPerStep = 40;
    for (int index = 0; is_offering_ && index < kCommitsPerStep; ++index)
      submit_commit(get_world().random.draw_magnitude(1, sessions_.size()) - 1);
    return kCommitsPerStep * kOverloadCommitInterval;
  }

  void submit_commit(size_t index) {
    World& world = get_world();
    const CommitKey key = world.history.record_submission(writer_indexes_[index]);
    const std::string key_record = encode_commit_key(key);
    // The rest of kOverloadCommitBytes is for headers.
    const std::string filler(758 - key_record.size(), 'x');
    sessions_[index].get_buffer().submit_commit(
        std::array<Record, 2>{key_record, filler}, world.get_time(), world.get_time() + timeout_,
        /*may_block=*/false, [this, key, submit_time = world.get_time()](const Outcome& outcome) {
          max_latency_ = std::max(max_latency_, get_world().get_time() - submit_time);
          latest_submit_time_ = std::max(latest_submit_time_, submit_time);
          max_reordering_ = std::max(max_reordering_, latest_submit_time_ - submit_time);
          get_world().history.record_outcome(key, outcome);
          ++outcome_counts_[outcome.kind];
        });
  }

  const Duration timeout_;
  const uint64_t process_token_;
  bool is_offering_ = false;
  Duration max_latency_{};
  TimePoint latest_submit_time_;  ///< Of the commits with an outcome.
  Duration max_reordering_{};
  std::map<OutcomeKind, double> outcome_counts_;
  std::vector<uint32_t> writer_indexes_;
  std::deque<WriterChannel> channels_;
  BufferBudget budget_{256 * kMiB};
  std::deque<WriterSession> sessions_;
};

/// The parameters are the timeout in ms and the connection count.
class OverloadTest : public testing::TestWithParam<std::pair<int, size_t>> {};

TEST_P(OverloadTest, ConfirmsMostOfTheDiskBandwidthWithFewUnknownOutcomes) {
  const Duration load_duration = 300ms;
  const Duration timeout = GetParam().first * 1ms;
  // Below 128 MiB, the admission window would start smaller than with any valid `log_budget`.
  Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/2, /*log_budget=*/160 * kMiB);
  scenario.flush_latency = 250us;  // The mean is twice this.
  World world(1, HealthyCluster::create_trace_sink(), scenario);
  std::deque<NodeHost> hosts;
  for (const auto& [node, rack] : scenario.racks)
    hosts.emplace_back(world, node).get_disk().set_bandwidth(kDiskBandwidth);
  observe_swaps(world);
  OverloadClient client(world, timeout, GetParam().second);
  world.scheduler.run_for(2s);

  client.offer_load(load_duration);
  const double confirmed_bytes = client.get_outcome_count(OutcomeKind::kConfirmed) * kOverloadCommitBytes;
  world.scheduler.run_for(timeout + 50ms);
  const double confirmed_share = confirmed_bytes / to_seconds(load_duration) / kDiskBandwidth;
  const double unknown_share = client.get_outcome_count(OutcomeKind::kUnknown) *
                               to_seconds(kOverloadCommitInterval) / to_seconds(load_duration);
  EXPECT_GE(confirmed_share, 0.8);
  EXPECT_LT(unknown_share, 0.01);
}

INSTANTIATE_TEST_SUITE_P(Timeouts, OverloadTest,
                         testing::Values(std::pair(20, 1), std::pair(20, 64), std::pair(50, 1)));

class FailoverBacklogTest : public testing::TestWithParam<Role> {};

TEST_P(FailoverBacklogTest, OldestCommitsGoFirst) {
  Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, /*log_budget=*/256 * kMiB);
  scenario.node_options.max_cache_bytes = ReplicaOptions().max_cache_bytes;
  HealthyCluster simulation(1, scenario, /*commit_interval=*/1s);
  // The load takes over half of that, so the backlog lasts longer than the epoch change.
  for (NodeHost& host : simulation.cluster.hosts) host.get_disk().set_bandwidth(240'000'000);
  OverloadClient client(simulation.world, /*timeout=*/3s, /*connection_count=*/2);
  simulation.world.scheduler.run_for(6s);
  client.offer_load(400ms);
  client.take_max_latency();
  simulation.get_host(GetParam()).pause_process(5s);
  client.offer_load(300ms);
  simulation.world.scheduler.run_for(200ms);
  EXPECT_EQ(client.get_outcome_count(OutcomeKind::kRefused), 0);
  // With equal shares for the writers, it is 100-106 ms and 94-96 ms.
  EXPECT_LT(client.take_max_latency(), GetParam() == Role::kPrimary ? 95ms : 85ms);
}

INSTANTIATE_TEST_SUITE_P(Members, FailoverBacklogTest, testing::Values(Role::kPrimary, Role::kStandby));

Scenario create_many_writer_scenario() {
  Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, /*log_budget=*/256 * kMiB);
  scenario.node_options.max_cache_bytes = ReplicaOptions().max_cache_bytes;
  scenario.node_options.max_intake_bytes = ReplicaOptions().max_intake_bytes;
  scenario.node_options.max_generation_count = ReplicaOptions().max_generation_count;
  return scenario;
}

/// Has enough writers for the `ArrivalBuffer`, and each has committed before.
class ManyWriterBacklogTest : public testing::Test {
 protected:
  ManyWriterBacklogTest() {
    simulation_.world.scheduler.run_for(2s);
    client_.offer_load(700ms);
    client_.take_max_latency();
    client_.take_max_reordering();
  }

  void set_bandwidth(uint64_t bytes_per_second) {
    for (NodeHost& host : simulation_.cluster.hosts) host.get_disk().set_bandwidth(bytes_per_second);
  }

  HealthyCluster simulation_{1, create_many_writer_scenario(), /*commit_interval=*/1s};
  OverloadClient client_{simulation_.world, /*timeout=*/3s, /*connection_count=*/1,
                         kMinWriterCountForBuffering * 9 / 8};
};

TEST_F(ManyWriterBacklogTest, CommitsOfAShortStallKeepTheirOrder) {
  set_bandwidth(220'000'000);
  simulation_.get_host(Role::kStandby).pause_process(30ms);
  client_.offer_load(200ms);
  simulation_.world.scheduler.run_for(100ms);
  EXPECT_EQ(client_.get_outcome_count(OutcomeKind::kRefused), 0);
  // With equal shares for the writers, it is 30-45 ms.
  EXPECT_LT(client_.take_max_reordering(), 15ms);
}

TEST_F(ManyWriterBacklogTest, CommitsOfALastingOverloadAreAllConfirmed) {
  const double previous_count = client_.get_outcome_count(OutcomeKind::kConfirmed);
  set_bandwidth(kDiskBandwidth / 2);
  client_.offer_load(200ms);
  simulation_.world.scheduler.run_for(1s);
  EXPECT_GT(client_.take_max_latency(), 2 * ArrivalBuffer::kMaxWaitTime);
  EXPECT_GT(client_.get_outcome_count(OutcomeKind::kConfirmed) - previous_count, 30'000);
  EXPECT_EQ(
      client_.get_outcome_count(OutcomeKind::kRefused) + client_.get_outcome_count(OutcomeKind::kUnknown), 0);
}

TEST(WriterEvictionTest, BufferedCommitsOfAnEvictedWriterAreRefused) {
  HealthyCluster simulation(1, create_many_writer_scenario(), /*commit_interval=*/1s);
  World& world = simulation.world;
  // The cluster has one writer of its own.
  OverloadClient client(world, /*timeout=*/3s, /*connection_count=*/1, kMaxWriterCount - 1);
  OverloadClient other_client(world, /*timeout=*/3s, /*connection_count=*/1, kOverloadWriterCount,
                              /*process_token=*/1);
  world.scheduler.run_for(2s);
  client.submit_commit_on_each_writer();
  world.scheduler.run_for(2s);
  ASSERT_EQ(client.get_outcome_count(OutcomeKind::kConfirmed), kMaxWriterCount - 1);
  // This lowers the usual wait of a commit, so that the stall shrinks the admission window.
  client.offer_load(50ms);
  world.scheduler.run_for(200ms);

  for (NodeHost& host : simulation.cluster.hosts) host.get_disk().stall_for(80ms);
  // The writers that opened first are evicted, and they have the highest weights.
  client.offer_load(50ms);
  other_client.submit_commit_on_each_writer();
  world.scheduler.run_for(4s);
  EXPECT_EQ(other_client.get_outcome_count(OutcomeKind::kConfirmed), kOverloadWriterCount);
  EXPECT_GT(client.get_outcome_count(OutcomeKind::kRefused), 0);
  EXPECT_EQ(client.get_outcome_count(OutcomeKind::kUnknown), 0);
}

}  // namespace
}  // namespace rwal::simulation
