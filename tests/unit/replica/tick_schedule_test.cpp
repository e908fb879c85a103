#include "replica/tick_schedule.h"

#include <gtest/gtest.h>

#include <list>
#include <ranges>
#include <set>

namespace rwal {
namespace {

class TickScheduleTest : public testing::Test {
 protected:
  void run_control_tick(int64_t replica_count) {
    load.set_replica_count(replica_count);
    schedule.record_control_tick(end);
    schedule.set_activity(Activity::kSteady);
  }

  /// Appends `byte_count` bytes, and advances to the next due tick. Returns true if that is a progress tick.
  bool try_progress_tick(uint64_t byte_count) {
    end.offset += byte_count;
    now = schedule.get_control_time(end);
    if (!schedule.allows_progress_tick(end)) return false;
    schedule.record_progress_tick(end);
    return true;
  }

  /// Runs a control tick, and the progress ticks until the next one is due.
  int count_progress_ticks(int64_t replica_count) {
    run_control_tick(replica_count);
    int count = 0;
    while (count < 100 && try_progress_tick(100)) ++count;
    return count;
  }

  NodeLoad load;
  ReplicaOptions options{.node_load = &load, .sends_reports = true};
  TimePoint now{std::chrono::seconds(100)};
  LogPosition end;
  TickSchedule schedule{options, now};
};

TEST_F(TickScheduleTest, ProgressTickCountGrowsWithReplicaCount) {
  for (const auto& [replica_count, expected_count] : {std::pair(31, 0), {32, 1}, {130, 4}, {100000, 7}}) {
    EXPECT_LE(count_progress_ticks(replica_count), expected_count) << "replica_count=" << replica_count;
    EXPECT_EQ(count_progress_ticks(replica_count), expected_count) << "replica_count=" << replica_count;
  }
}

TEST_F(TickScheduleTest, ReplicasThatStartTogetherHaveControlTicksInDifferentPeriods) {
  const TimePoint start_time = now;
  std::set<int> counts;
  for (uint64_t index = 0; index < 8; ++index) {
    now = start_time;
    options.random_seed = index << 33U;
    counts.insert(count_progress_ticks(1000));
  }
  EXPECT_GE(counts.size(), 4);
}

TEST_F(TickScheduleTest, ProgressTickIsNotOverdueUntilTheNextPeriod) {
  run_control_tick(2500);
  ASSERT_TRUE(try_progress_tick(100));
  EXPECT_EQ(schedule.get_control_time(end), now + options.get_report_interval());
  now += options.get_report_interval();
  EXPECT_FALSE(schedule.is_overdue());
}

TEST_F(TickScheduleTest, LogWithoutGrowthGetsControlTick) {
  run_control_tick(2500);
  ASSERT_TRUE(try_progress_tick(100));
  EXPECT_FALSE(try_progress_tick(0));
}

TEST_F(TickScheduleTest, GrowthSinceTheControlTickIsBounded) {
  run_control_tick(2500);
  ASSERT_TRUE(try_progress_tick(kMiB / 2));
  EXPECT_FALSE(try_progress_tick(kMiB / 2));
}

TEST_F(TickScheduleTest, ChangeRequiresControlTick) {
  run_control_tick(2500);
  schedule.record_change();
  EXPECT_FALSE(try_progress_tick(100));
}

TEST_F(TickScheduleTest, ChangingReplicasShareABoundedRateOfTicks) {
  run_control_tick(2500);
  schedule.record_change();
  EXPECT_EQ(schedule.get_control_time(end), now + options.get_tick_interval());
  {
    std::list<TickSchedule> others;
    for (int count = 1; count < 1000; ++count) others.emplace_back(options, now);
    EXPECT_EQ(schedule.get_control_time(end), now + std::chrono::milliseconds(200));
    for (int count = 0; count < 5000; ++count) others.emplace_back(options, now);
    EXPECT_EQ(schedule.get_control_time(end), now + options.get_report_interval());
    for (TickSchedule& other : others | std::views::drop(499)) other.set_activity(Activity::kSteady);
    EXPECT_EQ(schedule.get_control_time(end), now + std::chrono::milliseconds(100));
  }
  EXPECT_EQ(schedule.get_control_time(end), now + options.get_tick_interval());
}

}  // namespace
}  // namespace rwal
