#include "replica/maintenance/io_size_policy.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

// Rates are in bytes per second.
constexpr double kNormalLoad = 32e6;
constexpr double kPeakLoad = 225e6;
constexpr double kBandwidth = 1e9;
constexpr uint64_t kDefaultSegmentBytes = 64 * kMiB;
/// Below this, a member with the default settings admits no commit.
constexpr uint64_t kReservedBytes = 82 * kMiB;

StorageState create_storage_state(uint64_t writable_bytes) {
  constexpr uint64_t kCapacityBytes = 58 * kDefaultSegmentBytes;
  return {.capacity_bytes = kCapacityBytes,
          .segment_bytes = kDefaultSegmentBytes,
          .free_bytes = kCapacityBytes,
          .unprepared_bytes = kCapacityBytes - writable_bytes};
}

uint64_t get_prewrite_step_bytes(const StorageState& state, double commit_load, double prewrite_rate) {
  IoSizePolicy policy(25ms);
  policy.record_transfer(static_cast<uint64_t>(prewrite_rate), 1s);
  return policy.get_prewrite_bytes(state, commit_load);
}

/// Models a new member whose disk alternates between a step and a flush, which together take `cycle_delay`
/// plus their transfer time. Returns false if admission would stop before the budget is prewritten.
bool can_sustain_load(double commit_load, Duration cycle_delay) {
  uint64_t partial_bytes = 0;
  for (StorageState state = create_storage_state(2 * kDefaultSegmentBytes); state.unprepared_bytes > 0;) {
    const uint64_t step_bytes = get_prewrite_step_bytes(state, commit_load, kBandwidth);
    const double cycle_seconds =
        (to_seconds(cycle_delay) * kBandwidth + static_cast<double>(step_bytes)) / (kBandwidth - commit_load);
    state.free_bytes -= static_cast<uint64_t>(commit_load * cycle_seconds);
    if (state.get_writable_bytes() < kReservedBytes) return false;
    partial_bytes += step_bytes;
    if (partial_bytes < kDefaultSegmentBytes) continue;
    partial_bytes = 0;
    state.unprepared_bytes -= kDefaultSegmentBytes;
  }
  return true;
}

TEST(IoSizePolicyTest, PrewritesOnDemandOnlyWhatCommitsMaySoonNeed) {
  const IoSizePolicy policy(25ms, /*prewrites_on_demand=*/true);
  const StorageState insufficient = create_storage_state(kReservedBytes);
  EXPECT_GT(policy.get_prewrite_bytes(insufficient, 0), 0);
  EXPECT_GT(get_missing_prewritten_bytes(insufficient), 0);
  const StorageState sufficient = create_storage_state(6 * kDefaultSegmentBytes);
  EXPECT_EQ(policy.get_prewrite_bytes(sufficient, 0), 0);
  EXPECT_EQ(get_missing_prewritten_bytes(sufficient), 0);
  EXPECT_GT(IoSizePolicy(25ms).get_prewrite_bytes(sufficient, 0), 0);
}

TEST(PrewritePolicyTest, NewMemberSustainsPeakLoad) {
  for (const Duration cycle_delay : {1ms, 2ms, 3ms})
    EXPECT_TRUE(can_sustain_load(kPeakLoad, cycle_delay)) << "cycle_delay_ns=" << cycle_delay.count();
  // Each byte is written twice.
  EXPECT_FALSE(can_sustain_load(kBandwidth / 2, 1ms));
}

TEST(PrewritePolicyTest, UsesLargeStepsUnderLoadOnlyWhenSpaceIsLow) {
  EXPECT_EQ(get_prewrite_step_bytes(create_storage_state(2 * kDefaultSegmentBytes), kNormalLoad, kBandwidth),
            512 * kKiB);
  EXPECT_EQ(get_prewrite_step_bytes(create_storage_state(5 * kDefaultSegmentBytes), kPeakLoad, kBandwidth),
            512 * kKiB);
  EXPECT_EQ(get_prewrite_step_bytes(create_storage_state(0), kPeakLoad, kBandwidth), kMaxIoBytes);
}

TEST(PrewritePolicyTest, LimitsStepTimeOnSlowDiskWithoutLoad) {
  EXPECT_EQ(get_prewrite_step_bytes(create_storage_state(6 * kDefaultSegmentBytes), 0, 40 * kMiB), kMiB);
  EXPECT_EQ(get_prewrite_step_bytes(create_storage_state(6 * kDefaultSegmentBytes), 0, 0), 512 * kKiB);
}

TEST(PrewritePolicyTest, PrewritesBeyondTargetOnlyWithoutLoad) {
  EXPECT_EQ(get_prewrite_step_bytes(create_storage_state(6 * kDefaultSegmentBytes), kPeakLoad, kBandwidth),
            0);
  EXPECT_EQ(get_prewrite_step_bytes(create_storage_state(6 * kDefaultSegmentBytes), 0, kBandwidth),
            kMaxIoBytes);
}

TEST(PrewriteSizeTest, LoadedMemberRetriesFullFileSystem) {
  const IoSizePolicy policy(std::chrono::milliseconds(20));
  StorageState state{.capacity_bytes = 128 * kMiB, .segment_bytes = 8 * kMiB, .free_bytes = 100 * kMiB};
  EXPECT_EQ(policy.get_prewrite_bytes(state, /*commit_load=*/1000), 0);
  state.is_file_system_full = true;
  EXPECT_GT(policy.get_prewrite_bytes(state, /*commit_load=*/1000), 0);
}

}  // namespace
}  // namespace rwal
