// An engine advances and evicts only the consumers that the log records as its own.

#include "cluster/engine_host_fixture.h"

namespace rwal {
namespace {

TEST_F(EngineHostTest, RefusesConsumerOfAnotherEngine) {
  BlockingEngine owner_engine;
  ASSERT_TRUE(start_host(owner_engine, "eu-1").stop());
  const Lsn owner_lsn = get_consumer_lsn();
  BlockingEngine other_engine;
  other_engine.checkpoint = {start_.log_id, commit_with_other_writer("other").lsn};
  const EngineOptions other_options{.name = name_ + "-eu", .instance = "1", .timeout = kTimeout};
  EXPECT_EQ(get_error_code(EngineHost::start(client_, other_engine, other_options)),
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_consumer_lsn(), owner_lsn);
  EXPECT_TRUE(start_host(owner_engine, "eu-1").stop());
}

TEST_F(EngineHostTest, EvictsOnlyConsumersOfOwnInstances) {
  ASSERT_TRUE(client_.advance_checkpoint(name_ + "-export", start_.lsn, kTimeout));
  BlockingEngine other_engine;
  options_.name = name_ + "-eu";
  ASSERT_TRUE(start_host(other_engine, "1").stop());
  options_.name = name_;
  // This instance adopts a consumer without an owner, like one that release 0.2 has created.
  ASSERT_TRUE(client_.advance_checkpoint(name_ + "-lost", start_.lsn, kTimeout));
  BlockingEngine lost_engine;
  ASSERT_TRUE(start_host(lost_engine, "lost").stop());

  options_.eviction_timeout = 100ms;
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  const std::string filler(1'000'000, 'x');
  while (!client_.is_checkpoint_requested()) ASSERT_TRUE(commit_with_other_writer(filler).is_confirmed());
  const auto list_consumer_names = [&] {
    Values names;
    const auto consumers = client_.list_consumers(kTimeout).value();
    std::ranges::transform(consumers, std::back_inserter(names), &Consumer::name);
    return names;
  };
  EXPECT_TRUE(wait_until(
      [&] { return host.keep_active() && std::ranges::count(list_consumer_names(), name_ + "-lost") == 0; }));
  ASSERT_TRUE(host.keep_active(5 * *options_.eviction_timeout));
  ASSERT_TRUE(host.stop());
  EXPECT_THAT(list_consumer_names(),
              testing::UnorderedElementsAre(name_ + "-a", name_ + "-eu-1", name_ + "-export"));
}

}  // namespace
}  // namespace rwal
