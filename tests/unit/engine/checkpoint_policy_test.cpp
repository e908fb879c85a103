#include "engine/core/checkpoint_policy.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

size_t count_evictions(const std::vector<Consumer>& consumers) {
  CheckpointPolicy policy("wallet-a", 1s, {});
  EXPECT_TRUE(policy.select_evictions({}, {.consumers = consumers}, Lsn{9}, 1s).empty());
  return policy.select_evictions(TimePoint(2s), {.consumers = consumers}, Lsn{9}, 1s).size();
}

TEST(CheckpointPolicyTest, EvictsOnlyBelowItsOwnRecordedConsumer) {
  EXPECT_EQ(count_evictions({{"wallet-a", Lsn{9}}, {"wallet-b", Lsn{5}}}), 1);
  EXPECT_EQ(count_evictions({{"wallet-a", Lsn{5}}, {"wallet-b", Lsn{5}}}), 0);
  EXPECT_EQ(count_evictions({{"wallet-b", Lsn{5}}}), 0);
}

}  // namespace
}  // namespace rwal
