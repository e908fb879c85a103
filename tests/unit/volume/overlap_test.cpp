#include <gtest/gtest.h>

#include "server/volume_overlap_timer.h"
#include "storage/volume/deferral_budget.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// Runs flushes of 100 to 400 kB, whose syncs take `sync_duration` and 1 ns for each byte. Returns how many
/// overlap.
int run_timed_flushes(VolumeOverlapTimer& timer, Duration sync_duration, Duration preparation_duration,
                      Duration hand_off_duration = {}) {
  int overlap_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    const uint64_t byte_count = 100'000 * (1 + index % 4);
    const bool overlaps = timer.should_overlap();
    overlap_count += overlaps ? 1 : 0;
    timer.record_preparation(preparation_duration);
    timer.record_sync(
        byte_count, sync_duration + Duration(byte_count) + hand_off_duration * (overlaps ? 1 : 0), overlaps);
  }
  return overlap_count;
}

TEST(VolumeOverlapTimerTest, ThePreparationEndsWithASyncOfAnySizeAlsoAfterAStall) {
  VolumeOverlapTimer timer;
  EXPECT_GT(run_timed_flushes(timer, 500us, 200us), 9'900);
  timer.record_sync(250'000, 10s, /*is_asynchronous=*/true);
  timer.record_preparation(10s);
  EXPECT_NEAR(to_seconds(timer.select_delay(100'000)), 400e-6, 40e-6);
  EXPECT_NEAR(to_seconds(timer.select_delay(1'000'000)), 1300e-6, 80e-6);
}

TEST(VolumeOverlapTimerTest, StopsWhenOnlyTheHandOffMakesTheSyncLongerThanTheWrites) {
  VolumeOverlapTimer timer;
  EXPECT_GT(run_timed_flushes(timer, 2ms, 400us, 1ms), 9'900);
  run_timed_flushes(timer, 20us, 400us, 1ms);
  EXPECT_LT(run_timed_flushes(timer, 20us, 400us, 1ms), 10);
}

TEST(VolumeOverlapTimerTest, AShortPreparationFollowsTheSync) {
  VolumeOverlapTimer timer;
  EXPECT_EQ(run_timed_flushes(timer, 500us, 10us), 0);
}

TEST(DeferralBudgetTest, DeferredWorkKeepsUpAndAvoidsTheLargerFlushes) {
  constexpr uint64_t kWriteBackBytes = 70 * kKiB;
  DeferralBudget budget;
  uint64_t journaled_bytes = 0;
  for (int index = 0; index < 1000; ++index) {
    const bool is_large = index % 10 == 9;
    budget.start_flush({.urgent_bytes = is_large ? 500 * kKiB : 200 * kKiB, .has_recent_commits = true},
                       2 * kMiB);
    budget.record_journaled_bytes(50 * kKiB);
    journaled_bytes += 50 * kKiB;
    int write_back_count = 0;
    for (; journaled_bytes >= kWriteBackBytes && budget.get_remaining_bytes() > 0; ++write_back_count) {
      budget.charge_bytes(kWriteBackBytes);
      journaled_bytes -= kWriteBackBytes;
    }
    EXPECT_LE(write_back_count, is_large ? 0 : 2) << index;
  }
  EXPECT_LT(journaled_bytes, 3 * kWriteBackBytes);
}

}  // namespace
}  // namespace rwal
