// Confirmations of reads, groups of commits, and commits with a callback.

#include "client/runtime/admin_client.h"
#include "engine/runtime/host_driver.h"
#include "engine_host_fixture.h"

namespace rwal {
namespace {

using EngineCallsTest = EngineHostTest;

/// Applies at most `max_count` commits in one call, and reports `max_count` itself if `overstates_count`.
struct GroupEngine : BlockingEngine {
  Result<size_t> apply_commits(std::span<const EngineCommit> commits) override {
    const auto group = commits.first(std::min(commits.size(), max_count));
    for (const auto& [position, records] : group) RWAL_RETURN_IF_ERROR(apply_commit(position, records));
    largest_count = std::max(largest_count, group.size());
    return overstates_count ? max_count : group.size();
  }

  size_t max_count = 7;
  bool overstates_count = false;
  size_t largest_count = 0;
};

TEST_F(EngineCallsTest, CallbacksAndThreadsCommitTogetherAndOnlyOversizedCommitsFail) {
  GroupEngine engine;
  EngineHost host = start_active_host(engine);
  const std::jthread loop([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) EXPECT_TRUE(host.keep_active(10ms));
  });
  std::vector<std::jthread> threads(32);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 20; ++index) EXPECT_TRUE(commit_value(host, "thread"));
    });
  }
  std::vector<std::future<Result<Lsn>>> results(600);
  for (size_t index = 0; index < results.size(); ++index)
    results[index] = submit_value(host, index % 200 == 100 ? oversized_value_ : std::to_string(index));
  for (size_t index = 0; index < results.size(); ++index) {
    const Result<Lsn> lsn = results[index].get();
    ASSERT_EQ(lsn.has_value(), index % 200 != 100);
    if (lsn) {
      EXPECT_EQ(engine.get_values().at(lsn->value - start_.lsn.value - 1), std::to_string(index));
    }
  }
  threads.clear();
  EXPECT_EQ(engine.get_values().size(), 32 * 20 + 597);
  EXPECT_EQ(engine.get_values(), read_logged_values());

  GroupEngine follower;
  start_host(follower, "b");
  EXPECT_EQ(follower.get_values(), engine.get_values());
  EXPECT_EQ(follower.largest_count, follower.max_count);
}

TEST_F(EngineCallsTest, CountAboveGroupSizeEndsHost) {
  GroupEngine engine;
  engine.overstates_count = true;
  EngineHost host = start_active_host(engine);
  EXPECT_EQ(get_error_code(commit_value(host, "a")), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(get_error_code(host.keep_active()), ErrorCode::kInvalidArgument);
}

TEST_F(EngineCallsTest, CallbackThatOutlastsItsTimeoutGetsDefiniteResult) {
  options_.timeout = 1s;
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  ASSERT_TRUE(commit_value(host, "first"));
  signal_nodes(SIGSTOP);
  std::future<Result<Lsn>> result = submit_value(host, "second");
  EXPECT_EQ(get_error_code(host.confirm_read()), ErrorCode::kUnavailable);
  EXPECT_EQ(result.wait_for(200ms), std::future_status::timeout);
  signal_nodes(SIGCONT);
  const Result<Lsn> lsn = result.get();
  EXPECT_NE(get_error_code(lsn), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(engine.get_values(), (lsn ? Values{"first", "second"} : Values{"first"}));
  options_.timeout = kTimeout;
  EXPECT_EQ(engine.get_values(), read_logged_values());
}

TEST_F(EngineCallsTest, StopWaitsForEveryCallback) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  std::future<Result<Lsn>> result = submit_value(host, "a");
  std::atomic<int> read_count = 0;
  host.confirm_read([&](const Result<void>&) { ++read_count; });
  ASSERT_TRUE(host.stop());
  EXPECT_EQ(read_count, 1);
  ASSERT_EQ(result.wait_for(0s), std::future_status::ready);
  EXPECT_TRUE(result.get());
  EXPECT_EQ(get_error_code(submit_value(host, "b").get()), ErrorCode::kClosed);
  EXPECT_EQ(get_error_code(host.confirm_read()), ErrorCode::kClosed);
}

TEST_F(EngineCallsTest, ReadFailsAfterTakeover) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  EXPECT_TRUE(host.confirm_read());
  BlockingEngine successor;
  EngineHost successor_host = start_active_host(successor, "b");
  EXPECT_EQ(get_error_code(host.confirm_read()), ErrorCode::kWriterFenced);
  EXPECT_FALSE(host.is_active());
  EXPECT_TRUE(successor_host.confirm_read());
}

TEST_F(EngineCallsTest, ReadOnFollowerEndsItsHost) {
  BlockingEngine engine;
  EngineHost host = start_host(engine);
  EXPECT_EQ(get_error_code(host.confirm_read()), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(host.take_over()), ErrorCode::kInvalidArgument);
}

TEST_F(EngineCallsTest, ReadWaitsForCommitsOfOtherWriters) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  ASSERT_TRUE(commit_with_other_writer(name_).is_confirmed());
  ASSERT_TRUE(host.confirm_read());
  EXPECT_THAT(engine.get_values(), ElementsAre(name_));
}

TEST_F(EngineCallsTest, PipelinedReadHasResultOfEarlierCommits) {
  DiscardingEngine engine;
  EngineHost host = start_active_host(engine);
  std::future<Result<Lsn>> result = submit_value(host, "a");
  ASSERT_TRUE(host.confirm_read());
  EXPECT_EQ(result.wait_for(0s), std::future_status::ready);
  submit_value(host, oversized_value_);
  EXPECT_FALSE(host.confirm_read());
  ASSERT_TRUE(wait_until([&] { return host.keep_active() && engine.has_discarded; }));
  EXPECT_TRUE(host.confirm_read());
}

TEST_F(EngineCallsTest, ConcurrentReadsWriteNothingToLog) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  const auto get_flush_count = [this] {
    return AdminClient(client_).get_primary_status(kTimeout).value().flush_count;
  };
  const uint64_t first_count = get_flush_count();
  constexpr int kReadCount = 100;
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < kReadCount; ++index) EXPECT_TRUE(host.confirm_read());
    });
  }
  threads.clear();
  // The log may write a few records of its own.
  EXPECT_LT(get_flush_count() - first_count, kReadCount / 2);
  EXPECT_EQ(client_.get_commit_lsn(kTimeout), start_.lsn);
}

TEST_F(EngineCallsTest, PipelinedErrorsFollowEarlierConfirmations) {
  DiscardingEngine engine;
  EngineHost host = start_active_host(engine);
  signal_nodes(SIGSTOP);
  std::array results{submit_value(host, "first"), submit_value(host, std::string(80 << 20, 'x')),
                     submit_value(host, "dependent")};
  EXPECT_EQ(results[1].wait_for(50ms), std::future_status::timeout);
  EXPECT_EQ(results[2].wait_for(0s), std::future_status::timeout);
  signal_nodes(SIGCONT);
  EXPECT_TRUE(results[0].get());
  EXPECT_EQ(get_error_code(results[1].get()), ErrorCode::kTooLarge);
  EXPECT_EQ(get_error_code(results[2].get()), ErrorCode::kPredecessorFailed);
}

TEST_F(EngineCallsTest, RefusesCommitsWhileUnappliedOnesFillBuffer) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  std::vector<std::future<Result<Lsn>>> results;
  // No commit is applied while the thread of the host is in this call.
  engine.on_apply = [&](Record) {
    while (results.size() < 2000) results.push_back(submit_value(host, "burst"));
  };
  ASSERT_TRUE(submit_value(host, "first").get());
  EXPECT_TRUE(results.front().get());
  EXPECT_EQ(get_error_code(results.back().get()), ErrorCode::kOverloaded);
  EXPECT_TRUE(submit_value(host, "last").get());
  ASSERT_TRUE(host.stop());
  EXPECT_EQ(engine.get_values(), read_logged_values());
}

TEST_F(EngineCallsTest, IdleActiveInstanceReadsFromPrimary) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  EXPECT_TRUE(wait_until([&] {
    return commit_with_other_writer("other").is_confirmed() && host.keep_active(100ms) &&
           AdminClient(client_).get_primary_status(kTimeout).value().reader_count == 1;
  }));
}

TEST_F(EngineCallsTest, DriverEndsItsThreadsWithoutStop) {
  BlockingEngine engine;
  auto destroyed = std::async(std::launch::async, [&] {
    const HostDriver driver(client_, engine, options_, LeasedWriter::create(client_, {.name = name_}).value(),
                            start_, start_.lsn);
  });
  EXPECT_EQ(destroyed.wait_for(kTimeout), std::future_status::ready);
}

TEST_F(EngineCallsTest, HostIsNotActiveInChildOfFork) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  EXPECT_EXIT(_exit(host.is_active() || host.check_active() || host.keep_active() || host.take_over() ||
                    host.follow_log({})),
              testing::ExitedWithCode(0), "");
  EXPECT_TRUE(commit_value(host, "parent"));
}

TEST_F(EngineCallsTest, BlockingCallInCallbackAborts) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto confirm_read_in_callback = [&] {
    alarm(60);
    BlockingEngine engine;
    EngineHost host = start_active_host(engine);
    host.submit_commit(std::array<Record, 1>{name_},
                       [&](const Result<Lsn>&) { std::ignore = host.confirm_read(); });
  };
  EXPECT_DEATH(confirm_read_in_callback(), "blocking call");
}

TEST_F(EngineCallsTest, CallbackMayDestroyHost) {
  const auto destroy_in_callback = [&]<typename TestEngine>(const char* instance, const std::string& record) {
    auto engine = std::make_unique<TestEngine>();
    engine->on_save = [] { ADD_FAILURE() << "the host saved a checkpoint"; };
    auto token = std::make_shared<int>();
    const std::weak_ptr<int> host_token = token;
    options_.on_warning = [token = std::move(token)](std::string_view) {};
    std::optional<EngineHost> host(start_active_host(*engine, instance));
    options_.on_warning = nullptr;
    host->submit_commit(std::array<Record, 1>{record}, [&](const Result<Lsn>& lsn) {
      EXPECT_EQ(lsn.has_value(), record == name_);
      host.reset();
      engine.reset();
    });
    EXPECT_TRUE(wait_until([&] { return host_token.expired(); })) << instance;
  };
  destroy_in_callback.operator()<BlockingEngine>("host-thread", name_);
  destroy_in_callback.operator()<DiscardingEngine>("network-thread", name_);
  destroy_in_callback.operator()<DiscardingEngine>("calling-thread", "other prefix");
}

TEST_F(EngineCallsTest, PipelinedCommitOvertakesConflictingCommitAfterReset) {
  DiscardingEngine engine;
  EngineHost host = start_active_host(engine);
  Writer writer = client_.open_writer({}, kTimeout).value();
  int confirmed_count = 0;
  // Each round after a conflict can succeed, unless this thread misses the reservation.
  EXPECT_TRUE(wait_until([&] {
    EXPECT_TRUE(host.keep_active());
    const auto outcome = std::make_shared<std::promise<Outcome>>();
    writer.submit_commit(std::array<Record, 1>{name_}, kTimeout,
                         [outcome](const Outcome& result) { outcome->set_value(result); });
    std::future<Outcome> future = outcome->get_future();
    future.wait_for(20ms);
    if (submit_value(host, "overtaking").get()) ++confirmed_count;
    EXPECT_TRUE(future.get().is_confirmed());
    std::ignore = submit_value(host, "conflicting").get();
    return confirmed_count == 3;
  }));
}

}  // namespace
}  // namespace rwal
