// Clients and followers find the active instance.

#include "cluster/engine_host_fixture.h"

namespace rwal {
namespace {

using testing::HasSubstr;

class EngineDiscoveryTest : public EngineHostTest {
 protected:
  EngineDiscoveryTest() { options_.lease_timeout = 1h; }

  EngineHost start_host_at(BlockingEngine& engine, const std::string& instance) {
    options_.address = instance + ".example:7000";
    return start_host(engine, instance);
  }

  /// Follows the changes until `instance` is active. An empty `instance` stands for none.
  std::optional<ActiveInstance> wait_for_instance(const std::string& instance) {
    std::optional<ActiveInstance> active = client_.get_active_instance(name_, kTimeout).value();
    while (active.value_or(ActiveInstance{}).instance != instance) {
      const auto previous =
          std::exchange(active, client_.wait_for_instance_change(name_, active, kTimeout).value());
      if (active == previous) throw std::runtime_error("the active instance did not change to " + instance);
    }
    return active;
  }

  BlockingEngine first_engine_;
  BlockingEngine second_engine_;
};

TEST_F(EngineDiscoveryTest, ReportsEachTakeoverAndStop) {
  EngineHost first = start_host_at(first_engine_, "a");
  EngineHost second = start_host_at(second_engine_, "b");
  EXPECT_EQ(client_.get_active_instance(name_, kTimeout).value(), std::nullopt);
  ASSERT_TRUE(first.take_over());
  const ActiveInstance active = wait_for_instance("a").value();
  EXPECT_EQ(active.address, "a.example:7000");
  EXPECT_EQ(client_.wait_for_instance_change(name_, active, 20ms).value(), active);

  ASSERT_TRUE(second.take_over());
  EXPECT_NE(wait_for_instance("b").value().takeover_id, active.takeover_id);
  ASSERT_TRUE(second.stop());
  EXPECT_EQ(wait_for_instance(""), std::nullopt);
}

TEST_F(EngineDiscoveryTest, InstanceWithoutProgressIsNotActive) {
  options_.lease_timeout = 300ms;
  EngineHost host = start_host_at(first_engine_, "a");
  ASSERT_TRUE(host.take_over());
  const auto renew_until_active = [&] {
    return wait_until([&] { return host.keep_active() && client_.find_active_instance(name_); });
  };
  ASSERT_TRUE(renew_until_active());
  EXPECT_EQ(wait_for_instance(""), std::nullopt);
  EXPECT_TRUE(renew_until_active());
}

TEST_F(EngineDiscoveryTest, RefusalOfFollowerNamesActiveInstance) {
  EngineHost first = start_host_at(first_engine_, "a");
  EngineHost second = start_host_at(second_engine_, "b");
  EXPECT_THAT(second.check_active().error().message, HasSubstr("no active instance is known"));
  ASSERT_TRUE(first.take_over());
  const auto active = wait_for_instance("a");
  EXPECT_TRUE(first.check_active());
  EXPECT_EQ(second.find_active_instance(), active);
  const Error refusal = second.check_active().error();
  EXPECT_EQ(refusal.code, ErrorCode::kUnavailable);
  const auto names_first = HasSubstr(R"(instance="a" at address="a.example:7000")");
  EXPECT_THAT(refusal.message, names_first);
  EXPECT_THAT(commit_value(second, "payout").error().message, names_first);
  DiscardingEngine pipelined_engine;
  EngineHost third = start_host(pipelined_engine, "c");
  EXPECT_THAT(submit_value(third, "payout").get().error().message, names_first);
}

TEST_F(EngineDiscoveryTest, RejectsInvalidTextAndExcessWatches) {
  options_.instance = "a";
  options_.address = "host\n:7000";
  EXPECT_EQ(get_error_code(EngineHost::start(client_, first_engine_, options_)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(client_.get_active_instance("", kTimeout)), ErrorCode::kInvalidArgument);
  for (int index = 0; index < 128; ++index)
    ASSERT_TRUE(client_.get_active_instance(std::to_string(index), kTimeout));
  EXPECT_EQ(get_error_code(client_.get_active_instance("128", kTimeout)), ErrorCode::kTooLarge);
  EXPECT_TRUE(client_.get_active_instance("0", kTimeout));
}

}  // namespace
}  // namespace rwal
