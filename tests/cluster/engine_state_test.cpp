// Instances at one position have the same state, or have ended with an error.

#include "client/runtime/admin_client.h"
#include "cluster/engine_host_fixture.h"
#include "engine/core/skipped_range.h"
#include "engine/runtime/commit_cursor.h"
#include "rwal/cluster.h"
#include "rwal/leased_writer.h"

namespace rwal {
namespace {

TEST_F(EngineHostTest, CommitOnFollowerEndsItsHost) {
  BlockingEngine active_engine;
  BlockingEngine follower_engine;
  EngineHost active = start_active_host(active_engine);
  EngineHost follower = start_host(follower_engine, "b");
  ASSERT_TRUE(commit_value(active, "payout"));
  const Result<Lsn> lsn = commit_value(follower, "stale");
  ASSERT_EQ(get_error_code(lsn), ErrorCode::kInvalidArgument);
  EXPECT_THAT(lsn.error().message, testing::HasSubstr("is_active"));
  ASSERT_TRUE(active.stop());
  EXPECT_EQ(get_error_code(follower.follow_log(kTimeout)), ErrorCode::kInvalidArgument);
  EXPECT_THAT(read_logged_values(), ElementsAre("payout"));
}

TEST_F(EngineHostTest, IsActiveOnlyAfterAllEarlierCommitsAreApplied) {
  BlockingEngine first_engine;
  BlockingEngine second_engine;
  EngineHost first = start_active_host(first_engine);
  EngineHost second = start_host(second_engine, "b");
  second_engine.on_apply = [&](Record) { EXPECT_FALSE(second.is_active()); };
  ASSERT_TRUE(commit_value(first, "payout"));
  EXPECT_TRUE(first.is_active());
  ASSERT_TRUE(second.take_over());
  EXPECT_TRUE(second.is_active());
  EXPECT_THAT(second_engine.get_values(), ElementsAre("payout"));
  EXPECT_EQ(get_error_code(first.keep_active(kTimeout)), ErrorCode::kWriterFenced);
  EXPECT_FALSE(first.is_active());
  ASSERT_TRUE(second.stop());
  EXPECT_FALSE(second.is_active());
}

TEST_F(EngineHostTest, AllInstancesApplyPrefixedCommitsOfOtherWriters) {
  BlockingEngine active_engine;
  BlockingEngine follower_engine;
  EngineHost active = start_active_host(active_engine);
  EngineHost follower = start_host(follower_engine, "b");
  const Values expected{name_ + "/before", "own", name_ + "/idle"};
  ASSERT_TRUE(commit_with_other_writer(expected[0]).is_confirmed());
  ASSERT_TRUE(commit_value(active, expected[1]));
  ASSERT_THAT(active_engine.get_values(), ElementsAre(expected[0], expected[1]));
  const Lsn end_lsn = commit_with_other_writer(expected[2]).lsn;
  ASSERT_TRUE(wait_until([&] { return active.keep_active() && active.get_position().lsn >= end_lsn; }));
  ASSERT_TRUE(follower.take_over());
  EXPECT_EQ(active_engine.get_values(), expected);
  EXPECT_EQ(follower_engine.get_values(), expected);
  EXPECT_EQ(read_logged_values(), expected);
}

TEST_F(EngineHostTest, InstanceWhosePrefixSkipsCommitsOfActiveInstanceEnds) {
  BlockingEngine active_engine;
  BlockingEngine follower_engine;
  EngineHost active = start_active_host(active_engine);
  change_prefix(name_ + "/2");
  EngineHost follower = start_host(follower_engine, "b");
  const Lsn payout_lsn = commit_value(active, "payout").value();
  ASSERT_TRUE(active.stop());
  EXPECT_EQ(get_error_code(follower.follow_log(kTimeout)), ErrorCode::kInvalidArgument);
  std::ignore = follower.stop();
  EXPECT_LT(follower_engine.checkpoint.lsn, payout_lsn);
  EXPECT_EQ(get_error_code(EngineHost::start(client_, follower_engine, options_)),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(replay_log(client_, start_, options_,
                                      std::bind_front(&BlockingEngine::apply_commit, &follower_engine))),
            ErrorCode::kInvalidArgument);
}

TEST_F(EngineHostTest, RefusesCopiedCheckpointOfAnyMistypedFirstPrefix) {
  for (const char* suffix : {"/other", "/2", "/1"})
    ASSERT_TRUE(commit_with_other_writer(name_ + suffix).is_confirmed());
  // These select no commit, only the checkpoint's last one, and one too many.
  for (const char* mistyped_suffix : {"/mistyped", "/1", ""}) {
    options_.name = name_ + mistyped_suffix;
    options_.commit_prefix = name_ + mistyped_suffix;
    BlockingEngine engine;
    ASSERT_TRUE(start_host(engine).stop());
    ASSERT_TRUE(client_.remove_consumer(options_.name + "-a", kTimeout));
    options_.commit_prefix = name_ + "/2";
    options_.instance = "copy";
    const auto host = EngineHost::start(client_, engine, options_);
    ASSERT_EQ(get_error_code(host), ErrorCode::kInvalidArgument) << mistyped_suffix;
    EXPECT_THAT(host.error().message, testing::HasSubstr("previous_commit_prefix"));
    EXPECT_THAT(client_.list_consumers(kTimeout).value(), testing::IsEmpty());
  }
}

TEST_F(EngineHostTest, MistypedPrefixCannotTakeOverFromCorrectCheckpoint) {
  BlockingEngine engine;
  ASSERT_TRUE(start_active_host(engine).stop());
  options_.commit_prefix += "/mistyped";
  for (const auto& previous_prefix : {std::optional<std::string>(), std::optional(name_ + "/other")}) {
    options_.previous_commit_prefix = previous_prefix;
    EXPECT_EQ(get_error_code(EngineHost::start(client_, engine, options_)), ErrorCode::kInvalidArgument);
  }
}

TEST_F(EngineHostTest, PreviousPrefixStartsWithoutOptionAfterChange) {
  BlockingEngine engine;
  options_.commit_prefix = name_ + "/1";
  const EngineOptions previous_options = options_;
  ASSERT_TRUE(start_active_host(engine).stop());
  change_prefix(name_);
  ASSERT_TRUE(start_active_host(engine).stop());
  options_ = previous_options;
  EXPECT_TRUE(start_active_host(engine).is_active());
}

TEST_F(EngineHostTest, PrimaryRecordsOnlyOneOfTwoConcurrentFirstPrefixes) {
  const auto register_instance = [&](const std::string& instance, const std::string& commit_prefix) {
    return AdminClient(client_).call_primary(AdvanceCheckpoint{.checkpoint = {name_ + instance, start_.lsn},
                                                               .position_log_id = start_.log_id,
                                                               .engine = name_,
                                                               .first_commit_prefix = commit_prefix},
                                             kTimeout);
  };
  EXPECT_TRUE(register_instance("-a", "first"));
  EXPECT_EQ(get_error_code(register_instance("-b", "second")), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(register_instance("-c", "first"));
  EXPECT_EQ(client_.list_consumers(kTimeout).value().size(), 2);
}

// test_checkpoint_log_id.py gives these tests a cluster that has the log `log-1`.
using EngineHostOnCreatedLogTest = EngineHostTest;

TEST_F(EngineHostOnCreatedLogTest, RefusesCheckpointWithoutLogId) {
  ClientOptions client_options = load_client_options(config_path_).value();
  client_options.log_name = "log-1";
  const auto start_with_new_client = [&](Engine& engine) {
    return EngineHost::start(Client::connect(client_options, kTimeout).value(), engine, options_);
  };
  options_.instance = "a";
  BlockingEngine engine;
  EngineHost host = start_with_new_client(engine).value();
  ASSERT_TRUE(host.take_over() && commit_value(host, "payout") && host.stop());
  EXPECT_TRUE(start_with_new_client(engine));
  engine.checkpoint.log_id = {};
  EXPECT_EQ(get_error_code(start_with_new_client(engine)), ErrorCode::kLogMismatch);
}

TEST_F(EngineHostOnCreatedLogTest, IdleInstanceLearnsOfCommitsOfOtherWriters) {
  Cluster cluster = Cluster::connect(load_client_options(config_path_).value(), kTimeout).value();
  Client client = cluster.open_log("log-2", kTimeout).value();
  LeasedWriter lease = LeasedWriter::create(client, {.name = name_}, 2s).value();
  lease.set_automatic_renewal(true);
  ASSERT_TRUE(lease.publish_instance("a", "") && lease.force_takeover(kTimeout));
  lease.report_state(lease.get_writer().get_start_lsn(), /*is_active=*/true);
  ASSERT_TRUE(wait_until([&] { return lease.is_log_idle(); }));

  Writer writer = client.open_writer({}, kTimeout).value();
  const Outcome outcome = writer.commit_records(std::array<Record, 1>{"import"}, kTimeout);
  ASSERT_TRUE(wait_until([&] { return !lease.is_log_idle(); }));
  lease.report_state(outcome.lsn, /*is_active=*/true);
  ASSERT_TRUE(wait_until([&] { return lease.is_log_idle(); }));

  ASSERT_TRUE(client.open_writer({.name = name_}, kTimeout));
  EXPECT_TRUE(wait_until([&] { return get_error_code(lease.renew_lease()) == ErrorCode::kWriterFenced; }));
}

// The log must have lsn 1 and keep its primary, so test_engine_host.py gives these tests their own cluster.
using UntrimmedLogTest = EngineHostTest;

TEST_F(UntrimmedLogTest, WriterRemovalDoesNotChangeSelectionOfEarlierCommits) {
  options_.commit_prefix = name_ + "/mistyped";
  BlockingEngine mistyped_engine;
  EngineHost mistyped = start_active_host(mistyped_engine);
  change_prefix(name_);
  BlockingEngine follower_engine;
  EngineHost follower = start_host(follower_engine, "b");
  ASSERT_TRUE(mistyped.stop());
  ASSERT_TRUE(AdminClient(client_).call_primary(WriterRemovalRecord{name_}, kTimeout));
  ASSERT_TRUE(commit_with_other_writer(name_ + "/import").is_confirmed());

  // The start time of an instance must not affect its selection.
  options_.instance = "c";
  BlockingEngine engine;
  const auto host = EngineHost::start(client_, engine, options_);
  ASSERT_EQ(get_error_code(host), ErrorCode::kInvalidArgument);
  EXPECT_THAT(host.error().message, testing::HasSubstr("another name"));
  EXPECT_EQ(get_error_code(follower.follow_log(kTimeout)), ErrorCode::kInvalidArgument);
  EXPECT_THAT(follower_engine.get_values(), ElementsAre());

  options_.name += "2";
  start_active_host(engine);
  EXPECT_THAT(engine.get_values(), ElementsAre(name_ + "/import"));
}

TEST_F(UntrimmedLogTest, RefusesCheckpointOfMistypedPrefix) {
  ASSERT_TRUE(commit_with_other_writer(name_ + "/import").is_confirmed());
  BlockingEngine engine;
  // The second start with the mistyped prefix must not validate the checkpoint.
  for (const char* instance : {"a", "copy"}) {
    options_.commit_prefix = name_ + "/mistyped";
    ASSERT_TRUE(start_active_host(engine).stop());
    change_prefix(name_);
    options_.instance = instance;
    EXPECT_EQ(get_error_code(EngineHost::start(client_, engine, options_)), ErrorCode::kInvalidArgument);
  }
  // The checkpoint lacks no commit of this prefix.
  options_.commit_prefix = name_ + "/new";
  EXPECT_TRUE(start_active_host(engine).is_active());
}

TEST_F(UntrimmedLogTest, RefusesCheckpointOfAnotherPrefixFromBeforeFirstTakeover) {
  ASSERT_TRUE(commit_with_other_writer(name_ + "/import").is_confirmed());
  // This is what a host of release 0.4 leaves, if it stops before a takeover.
  BlockingEngine mistyped_engine;
  mistyped_engine.checkpoint = {start_.log_id, start_.lsn + 1};
  const Lsn lsn = mistyped_engine.checkpoint.lsn;
  ASSERT_TRUE(AdminClient(client_).call_primary(
      AdvanceCheckpoint{
          .checkpoint = {name_ + "-a", lsn, create_skipped_range(name_ + "/mistyped", start_.lsn, lsn)},
          .position_log_id = start_.log_id,
          .engine = name_},
      kTimeout));
  options_.instance = "a";
  EXPECT_EQ(get_error_code(EngineHost::start(client_, mistyped_engine, options_)),
            ErrorCode::kInvalidArgument);

  BlockingEngine other_engine;
  ASSERT_TRUE(start_active_host(other_engine, "b").stop());
  options_.instance = "a";
  EXPECT_EQ(get_error_code(EngineHost::start(client_, mistyped_engine, options_)),
            ErrorCode::kInvalidArgument);
  BlockingEngine engine;
  start_host(engine);
  EXPECT_THAT(engine.get_values(), ElementsAre(name_ + "/import"));
}

TEST_F(UntrimmedLogTest, NewInstanceSkipsCommitsThatFirstPrefixSkippedWithoutSelectingAny) {
  options_.commit_prefix = name_ + "/1";
  BlockingEngine first_engine;
  ASSERT_TRUE(start_active_host(first_engine).stop());
  ASSERT_TRUE(commit_with_other_writer(name_ + "/2").is_confirmed());
  // This is what the log records when a host of release 0.3 takes over with a wider prefix.
  LeasedWriter writer = LeasedWriter::create(client_, {.name = name_}, kTimeout).value();
  writer.set_commit_prefix(options_.commit_prefix = name_);
  ASSERT_TRUE(writer.force_takeover(kTimeout));
  const std::array<Record, 2> records{name_, "payout"};
  ASSERT_TRUE(writer.get_writer().commit_records(records, kTimeout).is_confirmed());

  BlockingEngine engine;
  start_host(engine, "b");
  EXPECT_THAT(engine.get_values(), ElementsAre("payout"));
  EXPECT_THAT(read_logged_values(), ElementsAre("payout"));
}

TEST_F(UntrimmedLogTest, KeepsPrefixThatSelectedCommitAfterWriterRemoval) {
  ASSERT_TRUE(commit_with_other_writer(name_ + "/2").is_confirmed());
  options_.commit_prefix = name_ + "/1";
  BlockingEngine engine;
  ASSERT_TRUE(start_active_host(engine).commit_records(std::array<Record, 1>{options_.commit_prefix}));
  ASSERT_TRUE(AdminClient(client_).call_primary(WriterRemovalRecord{name_}, kTimeout));
  change_prefix(name_ + "/2");
  BlockingEngine other_engine;
  EXPECT_EQ(get_error_code(EngineHost::start(client_, other_engine, options_)), ErrorCode::kInvalidArgument);
  EXPECT_THAT(other_engine.get_values(), ElementsAre());
}

TEST_F(UntrimmedLogTest, CursorLeavesPrimaryThatServesNothing) {
  const Lsn lsn = commit_with_other_writer("other").lsn;
  for (const char* node : {"n1", "n2", "n3"}) {
    ASSERT_TRUE(wait_until([&] {
      const auto commits = client_.open_reader({.from_lsn = lsn, .node = node}).and_then([](Reader reader) {
        return reader.read_commits(1s).map([](auto span) { return span.size(); });
      });
      return commits.value_or(0) > 0;
    }));
  }
  pid_t process_id = 0;
  const std::string primary = AdminClient(client_).get_topology().primary;
  std::ifstream(config_path_.parent_path() / (primary + ".pid")) >> process_id;
  ASSERT_GT(process_id, 1);
  kill(process_id, SIGSTOP);
  EXPECT_TRUE(wait_until([&] { return is_process_stopped(process_id); }));
  EXPECT_TRUE(
      CommitCursor(client_, start_.log_id).wait_for_commits(lsn, kTimeout, {.prefers_primary = true}));
  kill(process_id, SIGCONT);
}

TEST_F(EngineHostTest, ReplaysHistoryOfWidenedPrefixLikeItsActiveInstances) {
  BlockingEngine engine;
  const std::string first_prefix = options_.commit_prefix = name_ + "/1";
  EngineHost first = start_active_host(engine);
  ASSERT_TRUE(commit_with_other_writer(name_ + "/2").is_confirmed());
  ASSERT_TRUE(first.commit_records(std::array<Record, 2>{first_prefix, "payout"}));
  ASSERT_TRUE(first.stop());
  change_prefix(name_);
  EngineHost second = start_active_host(engine);
  ASSERT_TRUE(commit_with_other_writer("other").is_confirmed());
  ASSERT_TRUE(commit_value(second, "bet"));

  BlockingEngine new_engine;
  start_host(new_engine, "b");
  EXPECT_THAT(new_engine.get_values(), ElementsAre("payout", "bet"));
  EXPECT_THAT(read_logged_values(), ElementsAre("payout", "bet"));
  options_.commit_prefix.clear();
  EXPECT_THAT(read_logged_values(), ElementsAre("payout", "bet"));
}

TEST_F(EngineHostTest, ReplayWithoutCorrectNameSkipsNoCommitOfEngine) {
  const auto replay_with_options = [&](const std::string& name, const std::string& commit_prefix) {
    return replay_log(client_, start_, {.name = name, .commit_prefix = commit_prefix, .timeout = kTimeout},
                      [](const Position&, std::span<const Record>) { return Result<void>(); });
  };
  BlockingEngine engine;
  const std::string first_prefix = options_.commit_prefix = name_ + "/1";
  ASSERT_TRUE(start_active_host(engine).commit_records(std::array<Record, 2>{first_prefix, "payout"}));
  // Programs of 0.2 pass no name.
  options_.name.clear();
  EXPECT_THAT(read_logged_values(), ElementsAre("payout"));
  EXPECT_EQ(get_error_code(replay_with_options("", name_ + "/2")), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(replay_with_options("exporter", "export/1"));

  options_.name = name_;
  change_prefix(name_);
  EngineHost host = start_active_host(engine);
  ASSERT_TRUE(commit_value(host, "bet"));
  for (const char* name : {"", "mistyped"})
    EXPECT_EQ(get_error_code(replay_with_options(name, first_prefix)), ErrorCode::kInvalidArgument) << name;
  EXPECT_TRUE(replay_with_options("", ""));
}

TEST_F(EngineHostTest, EngineWithoutPrefixAppliesConcurrentCommitsOfOtherWriterInLogOrder) {
  options_.commit_prefix.clear();
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  Writer writer = client_.open_writer({}, kTimeout).value();
  for (int index = 0; index < 200; ++index) {
    writer.submit_commit(std::array<Record, 1>{"other"}, kTimeout, [](const Outcome&) {});
    ASSERT_TRUE(commit_value(host, std::to_string(index)));
  }
  ASSERT_TRUE(writer.commit_records(std::array<Record, 1>{"other"}, kTimeout).is_confirmed());
  ASSERT_TRUE(commit_value(host, "last"));
  EXPECT_EQ(engine.get_values().size(), 402);
  EXPECT_EQ(engine.get_values(), read_logged_values());
}

TEST_F(EngineHostTest, ExceptionFromApplyDuringSaveStopsSavesAndConsumer) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  ASSERT_TRUE(commit_value(host, "saved"));
  std::atomic<int> save_count = 0;
  std::latch resumed(1);
  engine.on_save = [&] {
    ++save_count;
    resumed.wait();
  };
  host.request_checkpoint();
  EXPECT_TRUE(wait_until([&] { return save_count == 1; }));
  host.request_checkpoint();
  engine.on_apply = [](Record) { throw std::runtime_error("injected"); };
  EXPECT_EQ(get_error_code(commit_value(host, "failed")), ErrorCode::kOutcomeUnknown);
  resumed.count_down();
  EXPECT_EQ(get_error_code(host.keep_active()), ErrorCode::kIoError);
  std::ignore = host.stop();
  EXPECT_EQ(save_count, 1);
  // That save may have stored a partial update, so the log must retain the commits after the previous one.
  EXPECT_EQ(get_consumer_lsn(), start_.lsn);

  BlockingEngine restarted_engine;
  restarted_engine.checkpoint = engine.checkpoint;
  const EngineHost restarted = start_host(restarted_engine);
  EXPECT_THAT(restarted_engine.get_values(), ElementsAre("failed"));
}

}  // namespace
}  // namespace rwal
