#include "client/core/backlog_limit.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

TEST(BacklogLimitTest, AppliesNeitherAfterIdleTimeNorToSlowFlushes) {
  BacklogLimit limit;
  TimePoint now{1h};
  limit.update_bytes(now, 0, 32 * kMiB);
  EXPECT_FALSE(limit.is_active(now));
  limit.record_confirmation(now += 300ms, 300ms);
  EXPECT_TRUE(limit.is_reached(now));
  for (int count = 0; count < 10; ++count) limit.record_confirmation(now += 300ms, 300ms);
  EXPECT_FALSE(limit.is_active(now));
}

}  // namespace
}  // namespace rwal
