#include "engine/core/checkpoint_policy.h"

#include <gtest/gtest.h>

#include <functional>

namespace rwal {
namespace {

using namespace std::chrono_literals;

size_t count_evictions(const std::vector<Consumer>& consumers) {
  CheckpointPolicy policy("wallet-a", 1s, {});
  EXPECT_TRUE(policy.select_evictions({}, {.consumers = consumers}, {"wallet-b"}, Lsn{9}, 1s).empty());
  return policy.select_evictions(TimePoint(2s), {.consumers = consumers}, {"wallet-b"}, Lsn{9}, 1s).size();
}

TEST(CheckpointPolicyTest, EvictsOnlyBelowItsOwnRecordedConsumer) {
  EXPECT_EQ(count_evictions({{"wallet-a", Lsn{9}}, {"wallet-b", Lsn{5}}}), 1);
  EXPECT_EQ(count_evictions({{"wallet-a", Lsn{5}}, {"wallet-b", Lsn{5}}}), 0);
  EXPECT_EQ(count_evictions({{"wallet-b", Lsn{5}}}), 0);
}

TEST(CheckpointPolicyTest, StallStartsWhenConsumerIsFirstSeenLaggingInCurrentRequest) {
  const EngineInfo current{.consumers = {{"wallet-a", Lsn{5}}, {"wallet-b", Lsn{5}}}};
  const EngineInfo lagging{.consumers = {{"wallet-a", Lsn{9}}, {"wallet-b", Lsn{5}}}};
  const std::vector<std::function<void(CheckpointPolicy&)>> interruptions{
      [&](CheckpointPolicy& policy) { policy.select_evictions({}, current, {"wallet-b"}, Lsn{9}, 1s); },
      [](CheckpointPolicy& policy) { policy.select_evictions({}, EngineInfo{}, {"wallet-b"}, Lsn{9}, 1s); },
      &CheckpointPolicy::clear_stalls};
  for (const auto& interrupt_stall : interruptions) {
    SCOPED_TRACE(&interrupt_stall - interruptions.data());
    CheckpointPolicy policy("wallet-a", 1s, {});
    EXPECT_TRUE(policy.select_evictions({}, lagging, {"wallet-b"}, Lsn{9}, 1s).empty());
    interrupt_stall(policy);
    EXPECT_TRUE(policy.select_evictions(TimePoint(60s), lagging, {"wallet-b"}, Lsn{9}, 1s).empty());
    EXPECT_TRUE(policy.select_evictions(TimePoint(61s), lagging, {"wallet-b"}, Lsn{9}, 1s).empty());
    EXPECT_EQ(policy.select_evictions(TimePoint(62s), lagging, {"wallet-b"}, Lsn{9}, 1s).size(), 1);
  }
}

TEST(CheckpointPolicyTest, CountsStallOnlyWhileLogRequestsCheckpointOfThatConsumer) {
  const EngineInfo info{.consumers = {{"wallet-a", Lsn{9}}, {"wallet-b", Lsn{5}}}};
  CheckpointPolicy policy("wallet-a", 1s, {});
  EXPECT_TRUE(policy.select_evictions({}, info, {"backup"}, Lsn{9}, 1s).empty());
  EXPECT_TRUE(policy.select_evictions(TimePoint(60s), info, {"backup"}, Lsn{9}, 1s).empty());
  EXPECT_TRUE(policy.select_evictions(TimePoint(61s), info, {"backup", "wallet-b"}, Lsn{9}, 1s).empty());
  EXPECT_EQ(policy.select_evictions(TimePoint(63s), info, {"backup", "wallet-b"}, Lsn{9}, 1s).size(), 1);
}

}  // namespace
}  // namespace rwal
