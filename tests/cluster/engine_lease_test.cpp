// The lease belongs to an instance that is current and makes progress.

#include "cluster/engine_host_fixture.h"

namespace rwal {
namespace {

class EngineLeaseTest : public EngineHostTest {
 protected:
  /// Blocks a worker in `apply_commit`, and expects a takeover while the loop is in `call_host`.
  void expect_takeover_during(const std::function<void(EngineHost&)>& call_host) {
    std::latch blocked(1);
    std::latch resumed(1);
    first_engine_.on_apply = [&](Record value) {
      if (value == "blocked") blocked.count_down();
      resumed.wait();
    };
    EngineHost first = start_active_host(first_engine_);
    EngineHost second = start_host(second_engine_, "b");
    const std::jthread loop([&] {
      EXPECT_TRUE(first.keep_active());
      const std::jthread worker([&] { std::ignore = commit_value(first, "blocked"); });
      blocked.wait();
      call_host(first);
    });
    blocked.wait();
    EXPECT_TRUE(second.follow_log(kTimeout / 2).value());
    resumed.count_down();
    EXPECT_THAT(second_engine_.get_values(), testing::Contains("blocked"));
  }

  BlockingEngine first_engine_;
  BlockingEngine second_engine_;
};

TEST_F(EngineLeaseTest, BlockedApplyEndsLeaseWhileLoopCommits) {
  expect_takeover_during([&](EngineHost& host) { std::ignore = commit_value(host, "loop"); });
}

TEST_F(EngineLeaseTest, BlockedApplyEndsLeaseWhileLoopStops) {
  expect_takeover_during([](EngineHost& host) { std::ignore = host.stop(); });
}

TEST_F(EngineLeaseTest, CheckpointThatBlocksApplyKeepsLease) {
  options_.lease_timeout = 1500ms;
  options_.timeout = 3s;
  std::latch saving(1);
  std::latch saved(1);
  std::once_flag first_save;
  EngineHost first = start_active_host(first_engine_);
  EngineHost second = start_host(second_engine_, "b");
  ASSERT_TRUE(commit_value(first, "saved"));
  first_engine_.on_apply = [&](Record) { saved.wait(); };
  first_engine_.on_save = [&] {
    std::call_once(first_save, [&] { saving.count_down(); });
    saved.wait();
  };
  first.request_checkpoint();
  saving.wait();
  const std::jthread loop([&] {
    EXPECT_TRUE(first.keep_active());
    EXPECT_TRUE(commit_value(first, "blocked"));
    EXPECT_TRUE(commit_value(first, "later"));
  });
  EXPECT_FALSE(second.follow_log(options_.timeout + 2 * options_.lease_timeout).value());
  saved.count_down();
}

TEST_F(EngineLeaseTest, CurrentFollowerTakesOverBeforeLaggingFollower) {
  constexpr size_t kCommitCount = 2000;
  options_.lease_timeout = 10s;
  BlockingEngine lagging_engine;
  EngineHost first = start_active_host(first_engine_);
  EngineHost lagging = start_host(lagging_engine, "c");
  for (size_t index = 0; index < kCommitCount; ++index) ASSERT_TRUE(commit_value(first, "payout"));
  EngineHost current = start_host(second_engine_, "b");
  ASSERT_TRUE(first.stop());

  // The lagging instance observes the end of the lease first. Its backlog takes longer than kTimeout.
  const std::jthread lagging_loop([&](const std::stop_token& token) {
    lagging_engine.on_apply = [token](Record) {
      if (!token.stop_requested()) std::this_thread::sleep_for(20ms);
    };
    while (!token.stop_requested()) {
      const Result<bool> has_taken_over = lagging.follow_log(10ms);
      ASSERT_TRUE(has_taken_over) << has_taken_over.error().message;
      ASSERT_FALSE(*has_taken_over);
    }
  });
  ASSERT_TRUE(wait_until([&] { return lagging_engine.get_values().size() >= 30; }));
  ASSERT_TRUE(current.follow_log(kTimeout).value());
  EXPECT_TRUE(commit_value(current, "new"));
  EXPECT_LT(lagging_engine.get_values().size(), kCommitCount);
}

TEST_F(EngineLeaseTest, FailingCallsDoNotRenewLease) {
  DiscardingEngine engine;
  EngineHost first = start_active_host(engine);
  EngineHost second = start_host(second_engine_, "b");
  const std::jthread loop([&](const std::stop_token& token) {
    EXPECT_TRUE(first.keep_active());
    for (std::string value = oversized_value_; !token.stop_requested(); value = "dependent") {
      EXPECT_FALSE(submit_value(first, value).get());
      EXPECT_FALSE(first.confirm_read());
      std::this_thread::sleep_for(1ms);
    }
  });
  EXPECT_TRUE(second.follow_log(kTimeout / 2).value());
}

}  // namespace
}  // namespace rwal
