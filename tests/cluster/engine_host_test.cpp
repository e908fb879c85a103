#include "cluster/engine_host_fixture.h"

namespace rwal {
namespace {

TEST_F(EngineHostTest, AppliesConcurrentCommitsInLogOrderAndFailsOnlyOversizedOnes) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  std::vector<std::jthread> threads(16);
  for (size_t thread_index = 0; thread_index < threads.size(); ++thread_index) {
    threads[thread_index] = std::jthread([&, thread_index] {
      for (size_t index = 0; index < 50; ++index) {
        if (index == 3 * thread_index) {
          EXPECT_EQ(get_error_code(commit_value(host, oversized_value_)), ErrorCode::kTooLarge);
        }
        const Result<Lsn> lsn = commit_value(host, std::to_string(100 * thread_index + index));
        ASSERT_TRUE(lsn) << lsn.error().message;
        EXPECT_GE(host.get_position().lsn, *lsn);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(engine.get_values().size(), 800);
  EXPECT_EQ(engine.get_values(), read_logged_values());
}

TEST_F(EngineHostTest, CommitThatOutlastsItsTimeoutGetsDefiniteResult) {
  options_.timeout = 1s;
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  signal_nodes(SIGSTOP);
  auto result = std::async(std::launch::async, [&] { return commit_value(host, "delayed"); });
  EXPECT_EQ(result.wait_for(1500ms), std::future_status::timeout);
  signal_nodes(SIGCONT);
  const Result<Lsn> lsn = result.get();
  EXPECT_NE(get_error_code(lsn), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(engine.get_values(), lsn ? Values{"delayed"} : Values{});
  EXPECT_EQ(engine.get_values(), read_logged_values());
}

TEST_F(EngineHostTest, PipelineRefusesSuccessorsUntilEngineHasDiscardedThem) {
  DiscardingEngine engine;
  EngineHost host = start_active_host(engine);
  engine.has_discarded = false;
  std::array results{submit_value(host, "first"), submit_value(host, oversized_value_),
                     submit_value(host, "dependent")};
  EXPECT_TRUE(results[0].get());
  EXPECT_EQ(get_error_code(results[1].get()), ErrorCode::kTooLarge);
  EXPECT_EQ(get_error_code(results[2].get()), ErrorCode::kPredecessorFailed);
  EXPECT_EQ(get_error_code(submit_value(host, "before reset").get()), ErrorCode::kPredecessorFailed);
  while (!engine.has_discarded) ASSERT_TRUE(host.keep_active(1ms));
  EXPECT_TRUE(submit_value(host, "after reset").get());
  EXPECT_THAT(read_logged_values(), ElementsAre("first", "after reset"));
  EXPECT_THAT(engine.get_values(), ElementsAre());
}

TEST_F(EngineHostTest, EngineWithoutPrefixReceivesCommitsOfOtherWritersInOrder) {
  options_.commit_prefix.clear();
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  ASSERT_TRUE(commit_with_other_writer("other").is_confirmed());
  EXPECT_TRUE(commit_value(host, "own"));
  EXPECT_THAT(engine.get_values(), ElementsAre("other", "own"));
}

TEST_F(EngineHostTest, FollowerTakesOverWithAllCommitsWhenActiveInstanceStops) {
  BlockingEngine first_engine;
  BlockingEngine second_engine;
  EngineHost first = start_active_host(first_engine);
  EngineHost second = start_host(second_engine, "b");
  ASSERT_TRUE(commit_value(first, "old"));
  ASSERT_TRUE(commit_with_other_writer("other").is_confirmed());
  ASSERT_TRUE(first.stop());
  EXPECT_EQ(get_error_code(commit_value(first, "stopped")), ErrorCode::kClosed);
  ASSERT_TRUE(second.follow_log(kTimeout).value());
  ASSERT_TRUE(commit_value(second, "new"));
  EXPECT_THAT(second_engine.get_values(), ElementsAre("old", "new"));
}

TEST_F(EngineHostTest, BlockedApplyEndsLeaseAlthoughLoopRuns) {
  BlockingEngine first_engine;
  BlockingEngine second_engine;
  std::promise<void> resumed;
  first_engine.on_apply = [&](Record) { resumed.get_future().wait(); };
  EngineHost first = start_active_host(first_engine);
  EngineHost second = start_host(second_engine, "b");
  auto loop_status = std::async(std::launch::async, [&] { return first.keep_active(kTimeout); });
  const std::jthread worker([&] { std::ignore = commit_value(first, "blocked"); });
  EXPECT_TRUE(second.follow_log(kTimeout).value());
  resumed.set_value();
  EXPECT_EQ(get_error_code(loop_status.get()), ErrorCode::kWriterFenced);
  EXPECT_EQ(get_error_code(commit_value(first, "fenced")), ErrorCode::kWriterFenced);
}

TEST_F(EngineHostTest, OnlyOneTakeoverOfAnObservedHolderSucceeds) {
  LeasedWriter first = LeasedWriter::create(client_, {.name = name_}, 10ms).value();
  LeasedWriter second = LeasedWriter::create(client_, {.name = name_}, 10ms).value();
  ASSERT_TRUE(second.wait_for_lease_end(kTimeout).value());
  ASSERT_TRUE(
      wait_until([&] { return first.wait_for_lease_end(kTimeout).value() && first.take_over(kTimeout); }));
  // The new holder's lease ends too, but `second` has not observed that holder.
  ASSERT_TRUE(LeasedWriter::create(client_, {.name = name_}).value().wait_for_lease_end(kTimeout).value());
  EXPECT_EQ(get_error_code(second.take_over(kTimeout)), ErrorCode::kWriterFenced);
}

TEST_F(EngineHostTest, AdvancesConsumerOnlyAfterSuccessfulSave) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  const Lsn saved_lsn = commit_value(host, "saved").value();
  host.request_checkpoint();
  ASSERT_TRUE(wait_until([&] { return get_consumer_lsn() == saved_lsn; }));
  engine.fails_to_save = true;
  ASSERT_TRUE(commit_value(host, "unsaved"));
  host.request_checkpoint();
  EXPECT_EQ(get_error_code(host.keep_active(kTimeout)), ErrorCode::kNoSpace);
  EXPECT_EQ(get_error_code(host.stop()), ErrorCode::kNoSpace);
  EXPECT_EQ(get_consumer_lsn(), saved_lsn);
  EXPECT_EQ(engine.checkpoint, (Position{start_.log_id, saved_lsn}));
}

TEST_F(EngineHostTest, ExceptionFromApplyEndsHostWithoutCheckpoint) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  ASSERT_TRUE(commit_value(host, "applied"));
  engine.on_apply = [](Record) { throw std::runtime_error("injected"); };
  EXPECT_EQ(get_error_code(commit_value(host, "logged")), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(get_error_code(host.keep_active()), ErrorCode::kIoError);
  std::ignore = host.stop();
  EXPECT_EQ(engine.checkpoint, start_);
}

TEST_F(EngineHostTest, RefusesCheckpointOfAnotherLogOrBeyondItsEnd) {
  const Lsn end_lsn = commit_with_other_writer("other").lsn;
  options_.instance = "a";
  for (const Position& position : {Position{start_.log_id + 1, end_lsn}, Position{start_.log_id, end_lsn + 1},
                                   Position{{}, end_lsn + 1}}) {
    BlockingEngine engine;
    engine.checkpoint = position;
    EXPECT_EQ(get_error_code(EngineHost::start(client_, engine, options_)), ErrorCode::kLogMismatch);
  }
  EXPECT_TRUE(client_.list_consumers(kTimeout).value().empty());
}

TEST_F(EngineHostTest, RefusesCallsThatWouldMakeInstancesDiverge) {
  BlockingEngine engine;
  EXPECT_EQ(get_error_code(EngineHost::start(client_, engine, options_)), ErrorCode::kInvalidArgument);
  EngineHost host = start_active_host(engine);
  EXPECT_EQ(get_error_code(host.commit_records(std::array<Record, 1>{"no prefix"})),
            ErrorCode::kInvalidArgument);
  std::optional<ErrorCode> callback_code;
  host.submit_commit(std::array<Record, 1>{"no prefix"},
                     [&](const Result<Lsn>& lsn) { callback_code = get_error_code(lsn); });
  EXPECT_EQ(callback_code, ErrorCode::kInvalidArgument);
  DiscardingEngine pipelined_engine;
  EngineHost follower = start_host(pipelined_engine, "b");
  EXPECT_EQ(get_error_code(commit_value(follower, "pipelined")), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(submit_value(follower, "not active").get()), ErrorCode::kInvalidArgument);
  EXPECT_THAT(read_logged_values(), ElementsAre());
}

TEST_F(EngineHostTest, IdleEngineReleasesCommitsOfOtherWritersWhenLogRequestsCheckpoint) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  const std::string filler(1'000'000, 'x');
  while (!client_.is_checkpoint_requested()) ASSERT_TRUE(commit_with_other_writer(filler).is_confirmed());
  EXPECT_TRUE(wait_until([&] { return host.keep_active() && get_consumer_lsn() > start_.lsn; }));
  EXPECT_TRUE(commit_value(host, "own"));
  EXPECT_THAT(engine.get_values(), ElementsAre("own"));
}

}  // namespace
}  // namespace rwal
