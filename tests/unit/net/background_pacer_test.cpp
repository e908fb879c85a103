#include "net/background_pacer.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

TEST(BackgroundPacerTest, IntervalGrowsWithNumberOfActiveLogs) {
  const TimePoint now = TimePoint{} + 1h;
  BackgroundPacer pacer;
  pacer.record_activity(now);
  EXPECT_EQ(pacer.compute_next_round_time(now), TimePoint{});
  pacer.set_active_log_count(50);
  EXPECT_EQ(pacer.compute_next_round_time(now), now + 1500us);
  pacer.set_active_log_count(1000);
  EXPECT_EQ(pacer.compute_next_round_time(now), now + BackgroundPacer::kMaxInterval);
  pacer.set_active_log_count(BackgroundPacer::kMinLogCount - 1);
  EXPECT_EQ(pacer.compute_next_round_time(now), TimePoint{});
}

TEST(BackgroundPacerTest, ResumesAfterSuspension) {
  const TimePoint now = TimePoint{} + 1h;
  const TimePoint resume_time = now + BackgroundPacer::kSuspensionDuration;
  BackgroundPacer pacer;
  pacer.set_active_log_count(1000);
  pacer.suspend_pacing(now);
  pacer.record_activity(resume_time - 1ns);
  EXPECT_EQ(pacer.compute_next_round_time(resume_time - 1ns), TimePoint{});
  EXPECT_EQ(pacer.compute_next_round_time(resume_time), resume_time + BackgroundPacer::kMaxInterval);
}

TEST(BackgroundPacerTest, StopsWithoutActivity) {
  const TimePoint now = TimePoint{} + 1h;
  BackgroundPacer pacer;
  pacer.set_active_log_count(1000);
  pacer.record_activity(now);
  EXPECT_NE(pacer.compute_next_round_time(now + BackgroundPacer::kIdleTimeout - 1ns), TimePoint{});
  EXPECT_EQ(pacer.compute_next_round_time(now + BackgroundPacer::kIdleTimeout), TimePoint{});
}

}  // namespace
}  // namespace rwal
