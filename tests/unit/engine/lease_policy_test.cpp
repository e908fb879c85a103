#include "engine/core/lease_policy.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// Observes one call of the engine once per second, and returns the last decision.
bool observe_stall(std::initializer_list<uint64_t> save_counts) {
  LeasePolicy policy(4s);
  TimePoint now;
  bool should_renew = false;
  for (const uint64_t save_count : save_counts)
    should_renew = policy.should_renew(now += 1s, {true, 1, save_count});
  return should_renew;
}

TEST(LeasePolicyTest, RenewsDuringStallOnlyWhileOneSaveSpansIt) {
  EXPECT_TRUE(observe_stall({1, 1, 1}));
  EXPECT_TRUE(observe_stall({0, 1, 1}));
  EXPECT_FALSE(observe_stall({0, 0, 1}));
  EXPECT_FALSE(observe_stall({1, 1, 3}));
  EXPECT_FALSE(observe_stall({1, 1, 1, 1, 1}));
}

}  // namespace
}  // namespace rwal
