#include "node/heartbeat_schedule.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

TEST(HeartbeatScheduleTest, SparsePeerGetsEveryFourthHeartbeatInItsOwnPhase) {
  for (int phase = 0; phase < HeartbeatSchedule::kSparseFactor; ++phase) {
    HeartbeatSchedule schedule(phase);
    TimePoint now(1h);
    for (int index = 0; index < 20; ++index, now += 10ms) {
      EXPECT_EQ(schedule.select_interval(now, now + 10ms, 10ms, /*is_sparse=*/true).has_value(),
                index == 0 || index % HeartbeatSchedule::kSparseFactor == phase);
    }
  }
}

TEST(HeartbeatScheduleTest, EachHeartbeatFollowsWithinTheAnnouncedIntervalWhileThePeriodChanges) {
  HeartbeatSchedule schedule;
  TimePoint now(1h);
  TimePoint deadline = now;
  for (int index = 0; index < 7 * 11 * 4; ++index) {
    ASSERT_LE(now, deadline);
    const Duration period = index % 7 < 2 ? 50ms : 10ms;
    if (const auto interval =
            schedule.select_interval(now, now + period, period, /*is_sparse=*/index % 11 != 0))
      deadline = now + *interval;
    now += period;
  }
}

}  // namespace
}  // namespace rwal
