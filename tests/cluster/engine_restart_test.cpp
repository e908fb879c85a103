// The log retains what an instance needs for its next start.

#include "client/runtime/admin_client.h"
#include "client/runtime/engine_requests.h"
#include "cluster/engine_host_fixture.h"

namespace rwal {
namespace {

/// Stores the position of its last own commit, instead of the argument of `save_checkpoint`.
struct OwnPositionEngine : Engine {
  Result<Position> load_checkpoint() override { return checkpoint; }
  Result<void> apply_commit(const Position& position, std::span<const Record> /*records*/) override {
    checkpoint = position;
    return {};
  }
  Result<void> save_checkpoint(const Position& /*position*/) override { return {}; }

  Position checkpoint;
};

TEST_F(EngineHostTest, RestartsAcrossTrimmedCommitsOnlyIfNoneIsItsOwn) {
  OwnPositionEngine engine;
  EngineHost host = start_active_host(engine);
  const Lsn own_lsn = commit_value(host, "payout").value();
  const std::string filler(1'000'000, 'x');
  while (AdminClient(client_).get_primary_status(kTimeout).value().first_lsn <= own_lsn + 1) {
    const Outcome outcome = commit_with_other_writer(filler);
    ASSERT_TRUE(outcome.is_confirmed() || outcome.reason.code == ErrorCode::kLogFull);
    ASSERT_TRUE(host.keep_active());
  }
  ASSERT_TRUE(host.stop());
  for (const char* instance : {"a", "copy", "a"}) {
    options_.instance = instance;
    EXPECT_TRUE(EngineHost::start(client_, engine, options_)) << instance;
  }
  EXPECT_TRUE(
      replay_log(client_, engine.checkpoint, options_, std::bind_front(&Engine::apply_commit, &engine)));

  OwnPositionEngine older_engine;
  older_engine.checkpoint = start_;
  EXPECT_EQ(get_error_code(EngineHost::start(client_, older_engine, options_)), ErrorCode::kTrimmed);
  OwnPositionEngine empty_engine;
  EngineOptions new_options{.name = "new", .instance = "a", .commit_prefix = "new", .timeout = kTimeout};
  EXPECT_EQ(get_error_code(EngineHost::start(client_, empty_engine, new_options)), ErrorCode::kTrimmed);
  options_.is_new_engine = new_options.is_new_engine = true;
  EXPECT_EQ(get_error_code(EngineHost::start(client_, empty_engine, options_)), ErrorCode::kTrimmed);
  EXPECT_TRUE(EngineHost::start(client_, empty_engine, new_options));

  change_prefix("");
  options_.instance = "other-prefix";
  EXPECT_EQ(get_error_code(EngineHost::start(client_, engine, options_)), ErrorCode::kTrimmed);

  // Without the consumers' skipped ranges, nothing proves that the trimmed commits were not the engine's.
  options_.commit_prefix = name_;
  for (const char* suffix : {"-a", "-copy"}) ASSERT_TRUE(client_.remove_consumer(name_ + suffix, kTimeout));
  EXPECT_EQ(get_error_code(EngineHost::start(client_, engine, options_)), ErrorCode::kTrimmed);
}

TEST_F(EngineHostTest, RecordsSkippedRangeAgainAfterLogHasDroppedIt) {
  OwnPositionEngine engine;
  EngineHost host = start_active_host(engine);
  const Lsn own_lsn = commit_value(host, "payout").value();
  const Lsn last_lsn = commit_with_other_writer("other").lsn;
  const auto has_range = [&] {
    const auto ranges = get_engine_info(client_, {name_}, kTimeout).value().skipped_ranges;
    return !ranges.empty() && ranges[0].first_lsn == own_lsn + 1 && ranges[0].last_lsn == last_lsn;
  };
  ASSERT_TRUE(wait_until([&] {
    host.request_checkpoint();
    return host.keep_active() && has_range();
  }));
  // These requests leave the state that a node of release 0.3 has.
  for (const Lsn lsn : {own_lsn, last_lsn}) {
    const AdvanceCheckpoint request{.checkpoint = {name_ + "-a", lsn},
                                    .position_log_id = start_.log_id,
                                    .engine = name_,
                                    .may_rewind = true};
    ASSERT_TRUE(advance_engine_consumer(client_, request, kTimeout));
  }
  ASSERT_TRUE(host.stop());
  EXPECT_TRUE(has_range());
}

TEST_F(EngineHostTest, ConsumerRetainsReplayFromOlderCheckpoint) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  const Lsn lsn = commit_value(host, "payout").value();
  ASSERT_TRUE(host.stop());
  BlockingEngine restored_engine;
  restored_engine.on_apply = [&](Record) { EXPECT_EQ(get_consumer_lsn(), start_.lsn); };
  ASSERT_TRUE(start_host(restored_engine).stop());
  EXPECT_THAT(restored_engine.get_values(), ElementsAre("payout"));
  EXPECT_EQ(get_consumer_lsn(), lsn);
}

TEST_F(EngineHostTest, EvictionRemovesNeitherAdvancedNorLastConsumer) {
  const auto evict_instance = [&](const std::string& instance, Lsn stalled_lsn) {
    return AdminClient(client_)
        .call_primary(ConsumerRemovalRecord{name_ + "-" + instance, stalled_lsn}, kTimeout)
        .has_value();
  };
  BlockingEngine stopped_engine;
  ASSERT_TRUE(start_host(stopped_engine, "b").stop());
  EXPECT_FALSE(evict_instance("b", start_.lsn));
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  const Lsn lsn = commit_value(host, "first").value();
  ASSERT_TRUE(start_host(stopped_engine, "b").stop());
  ASSERT_TRUE(commit_value(host, "second"));
  ASSERT_TRUE(host.stop());
  EXPECT_FALSE(evict_instance("b", start_.lsn));
  EXPECT_TRUE(evict_instance("b", lsn));
}

TEST_F(EngineHostTest, RefusesSecondHostWithNameOfRunningInstance) {
  options_.lease_timeout = 8s;
  BlockingEngine first_engine;
  BlockingEngine second_engine;
  second_engine.checkpoint = start_;
  EngineHost first = start_host(first_engine);
  EXPECT_EQ(get_error_code(EngineHost::start(client_, second_engine, options_)), ErrorCode::kInvalidArgument);
  ASSERT_TRUE(first.take_over());
  ASSERT_TRUE(first.stop());
  EXPECT_TRUE(EngineHost::start(client_, second_engine, options_));
}

}  // namespace
}  // namespace rwal
