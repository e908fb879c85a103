#include <gtest/gtest.h>

#include <set>

#include "client/core/reader_session.h"
#include "simulation/test/healthy_cluster.h"
#include "simulation/test/scripted_client.h"

namespace rwal::simulation {
namespace {

class ClientFaultTest : public testing::Test {
 protected:
  static constexpr size_t kGenerationCount = 64;
  static constexpr size_t kWriterCount = 20;
  /// For this long, the generation of a crashed writer cannot expire.
  static constexpr Duration kReconnectTime = 10s;

  explicit ClientFaultTest(size_t node_count = 3, Duration failure_timeout = 20s)
      : world_(1, HealthyCluster::create_trace_sink(), create_scenario(node_count, failure_timeout)) {
    observe_swaps(world_);
    for (int count = 0; count < 120 && find_host(Role::kPrimary) == nullptr; ++count) run_for(1s);
    run_for(2s);
  }

  static Scenario create_scenario(size_t node_count, Duration failure_timeout) {
    Scenario scenario = HealthyCluster::create_scenario(node_count, 8 * kMiB);
    scenario.node_options.max_generation_count = kGenerationCount;
    scenario.node_options.failure_timeout = failure_timeout;
    return scenario;
  }

  NodeHost* find_host(Role role) {
    const auto host =
        std::ranges::find(cluster_.hosts, role, [](const NodeHost& node) { return node.get_status().role; });
    return host == cluster_.hosts.end() ? nullptr : &*host;
  }
  void run_for(Duration duration) { world_.scheduler.run_for(duration); }
  void partition_hosts(size_t first_index, size_t second_index) {
    world_.network.block_link(first_index, second_index, 600s);
    world_.network.block_link(second_index, first_index, 600s);
  }
  void open_writers() {
    while (client_.writers.size() < kWriterCount) ASSERT_TRUE(client_.open_writer(""));
  }

  /// Opens a writer and ends it without a release, as a crash does. Returns the result of the open.
  Result<Lsn> abandon_writer(Duration timeout) {
    const Result<Lsn> result = other_client_.open_writer("", timeout);
    other_client_.channel.fail_connection({ErrorCode::kUnavailable});
    other_client_.writers.clear();
    return result;
  }

  World world_;
  Cluster cluster_{world_};
  ScriptedClient client_{world_, "client"};
  ScriptedClient other_client_{world_, "other"};
};

TEST_F(ClientFaultTest, ConfirmsCommitsOfWritersThatReconnectDuringStall) {
  open_writers();
  for (NodeHost& host : cluster_.hosts) host.get_disk().stall_for(12s);
  client_.submit_commits(60s);
  for (int count = 0; count < 10; ++count) {
    run_for(1s);
    client_.post_event([&] { client_.channel.fail_connection({ErrorCode::kUnavailable}); });
  }
  run_for(10s);
  EXPECT_EQ(client_.confirmed_count, kWriterCount);
}

TEST_F(ClientFaultTest, ResolvesOwnCommitsAfterRepeatedStallsFillTheWriterTable) {
  constexpr size_t kStallCount = 5;
  open_writers();
  for (size_t index = 0; index < kStallCount; ++index) {
    for (NodeHost& host : cluster_.hosts) host.get_disk().stall_for(4s);
    if (index == 1) client_.hold_next_message<SubmitCommits>();
    client_.submit_commits(3s);
    run_for(5s);
    client_.submit_commits(60s);
    run_for(5s);
  }
  ASSERT_GT(client_.unknown_commits.size(), kGenerationCount);
  std::set<OutcomeKind> kinds;
  for (const auto& [key, commit_id] : client_.unknown_commits) {
    const Outcome outcome = std::get<Outcome>(client_.call_primary(ResolveCommit{commit_id}).value());
    world_.history.record_resolution(key, outcome);
    kinds.insert(outcome.kind);
  }
  EXPECT_EQ(kinds, (std::set{OutcomeKind::kConfirmed, OutcomeKind::kRefused}));
}

TEST_F(ClientFaultTest, KeepsEmptyGenerationsOfConnectedWriters) {
  open_writers();
  for (size_t count = 0; count < 2 * kGenerationCount; ++count) {
    if (count % (kGenerationCount / 2) == 0) run_for(kReconnectTime);
    ASSERT_TRUE(abandon_writer(3s));
  }
  client_.hold_next_message<SubmitCommits>();
  client_.submit_commits(60s);
  run_for(5s);
  EXPECT_EQ(client_.confirmed_count, kWriterCount);
}

TEST_F(ClientFaultTest, KeepsGenerationsOfDisconnectedWritersWhileOthersCrash) {
  open_writers();
  client_.submit_commits(60s);
  run_for(400us);
  ASSERT_EQ(client_.confirmed_count, 0);
  client_.channel.fail_connection({ErrorCode::kUnavailable});
  client_.pause_for(8s);
  while (world_.get_time() < client_.get_resume_time()) std::ignore = abandon_writer(1s);
  run_for(10s);
  EXPECT_EQ(client_.confirmed_count, kWriterCount);
}

TEST_F(ClientFaultTest, KeepsLeastRecentlyUsedGenerationsAfterFailover) {
  open_writers();
  for (size_t count = kWriterCount; count < kGenerationCount; ++count) std::ignore = abandon_writer(3s);
  client_.hold_next_message<SubmitCommits>();
  client_.submit_commits(60s);
  run_for(10ms);
  client_.pause_for(5s);
  const NodeHost* standby = find_host(Role::kStandby);
  ASSERT_TRUE(other_client_.call_primary(StartSwitchover{standby->get_node()}));
  run_for(1s);
  ASSERT_EQ(find_host(Role::kPrimary), standby);
  std::ignore = abandon_writer(1s);
  run_for(15s);
  EXPECT_EQ(client_.confirmed_count, kWriterCount);
}

TEST_F(ClientFaultTest, CrashedWritersPreventNeitherReopeningNorTakeover) {
  open_writers();
  for (size_t count = 0; abandon_writer(3s); ++count) ASSERT_LT(count, kGenerationCount);
  EXPECT_TRUE(other_client_.open_writer("ledger", 1s));
  client_.channel.fail_connection({ErrorCode::kUnavailable});
  client_.submit_commits(1s);
  run_for(1s);
  EXPECT_EQ(client_.confirmed_count, kWriterCount);
}

TEST_F(ClientFaultTest, NewWriterOpensAfterFailoverWithGenerationsOfEarlierCrashes) {
  ASSERT_TRUE(client_.open_writer(""));
  for (size_t count = 0; abandon_writer(3s); ++count) ASSERT_LT(count, kGenerationCount);
  run_for(2 * kReconnectTime);
  const NodeHost* standby = find_host(Role::kStandby);
  ASSERT_TRUE(other_client_.call_primary(StartSwitchover{standby->get_node()}));
  run_for(1s);
  ASSERT_EQ(find_host(Role::kPrimary), standby);
  EXPECT_TRUE(abandon_writer(1s));

  // Further crashes still leave most of the reserve.
  for (size_t count = 0; abandon_writer(1s); ++count) ASSERT_LT(count, kGenerationCount / 32);
  EXPECT_TRUE(other_client_.open_writer("ledger", 1s));
  client_.submit_commits(1s);
  run_for(1s);
  EXPECT_EQ(client_.confirmed_count, 1);
}

TEST_F(ClientFaultTest, RefusesWritersBeyondGenerationLimitUntilOthersClose) {
  open_writers();
  for (size_t count = kWriterCount; count < kGenerationCount; ++count)
    ASSERT_TRUE(other_client_.open_writer("")) << "writer_count=" << count;
  const Result<Lsn> refusal = other_client_.open_writer("");
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().code, ErrorCode::kOverloaded) << refusal.error().message;
  EXPECT_NE(refusal.error().message.find("max_generation_count"), std::string::npos);

  client_.submit_commits(60s);
  run_for(1s);
  EXPECT_EQ(client_.confirmed_count, kWriterCount);

  other_client_.channel.fail_connection({ErrorCode::kUnavailable});
  other_client_.writers.clear();
  run_for(kReconnectTime + 1s);
  ASSERT_TRUE(client_.open_writer(""));
  client_.submit_commits(60s);
  run_for(1s);
  EXPECT_EQ(client_.confirmed_count, 2 * kWriterCount + 1);
}

TEST_F(ClientFaultTest, KeepsConnectionToPrimaryThatWaitsForItsDisks) {
  open_writers();
  for (NodeHost& host : cluster_.hosts) host.get_disk().stall_for(12s);
  client_.submit_commits(60s);
  run_for(13s);
  EXPECT_EQ(client_.open_count, kWriterCount);
  EXPECT_EQ(client_.confirmed_count, kWriterCount);
}

TEST_F(ClientFaultTest, IgnoresChangeThatArrivesAfterItsTimeout) {
  client_.hold_next_message<Request>();
  ASSERT_FALSE(client_.call_primary(ConsumerRemovalRecord{"ledger"}, 300ms));
  ASSERT_TRUE(other_client_.call_primary(AdvanceCheckpoint{{"ledger"}}));
  client_.deliver_held_message();
  run_for(1s);
  EXPECT_EQ(std::ranges::count(find_host(Role::kPrimary)->get_status().consumers, "ledger", &Consumer::name),
            1);
}

TEST_F(ClientFaultTest, IgnoresOpenThatArrivesAfterItsTimeout) {
  client_.hold_next_message<OpenWriter>();
  ASSERT_FALSE(client_.open_writer("ledger", 300ms));
  ASSERT_TRUE(other_client_.open_writer("ledger"));
  client_.deliver_held_message();
  run_for(1s);
  EXPECT_TRUE(other_client_.reset_writer(other_client_.writers.back()));
}

TEST_F(ClientFaultTest, IgnoresOpenThatArrivesAfterItsLaterCopy) {
  client_.hold_next_message<OpenWriter>();
  ASSERT_TRUE(client_.open_writer("ledger", 60s));
  ASSERT_TRUE(other_client_.open_writer("ledger"));
  client_.deliver_held_message();
  run_for(1s);
  EXPECT_TRUE(other_client_.reset_writer(other_client_.writers.back()));
}

class ReaderFaultTest : public ClientFaultTest {
 protected:
  ReaderFaultTest() : ClientFaultTest(/*node_count=*/4, /*failure_timeout=*/1s) {
    reader_.emplace(client_.get_core(), ReaderOptions{.from_lsn = Lsn{1}, .node = spare_.get_node()});
    run_for(2s);
  }

  /// Cuts `hosts` off from the other nodes.
  void isolate_hosts(const std::vector<NodeHost*>& hosts) {
    for (NodeHost& other : cluster_.hosts) {
      if (std::ranges::count(hosts, &other) > 0) continue;
      for (const NodeHost* host : hosts) partition_hosts(host->get_index(), other.get_index());
    }
  }

  NodeHost& spare_ = *find_host(Role::kSpare);
  std::optional<ReaderSession> reader_;
};

TEST_F(ReaderFaultTest, SpareOfPrimaryWithoutStandbyReportsNoTail) {
  ASSERT_TRUE(reader_->is_at_tail());
  NodeHost* primary = find_host(Role::kPrimary);
  for (const NodeHost* host : {primary, &spare_}) world_.etcd.block_host(host->get_index(), 600s);
  isolate_hosts({primary, &spare_});
  run_for(8s);
  EXPECT_FALSE(reader_->is_at_tail());
}

TEST_F(ReaderFaultTest, ResumedSpareReportsNoTail) {
  ASSERT_TRUE(reader_->is_at_tail());
  spare_.pause_process(12s);
  run_for(200ms);
  isolate_hosts({&spare_});
  run_for(10s);
  for (int count = 0; count < 50; ++count) {
    run_for(100ms);
    ASSERT_FALSE(reader_->is_at_tail());
  }
}

}  // namespace
}  // namespace rwal::simulation
