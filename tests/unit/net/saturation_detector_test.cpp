#include "net/saturation_detector.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

class SaturationDetectorTest : public testing::Test {
 protected:
  /// Runs rounds of 1 ms, and returns the last decision.
  bool run_rounds(int round_count, InputBacklog backlog, uint64_t round_bytes) {
    bool is_saturated = false;
    for (int round = 0; round < round_count; ++round)
      is_saturated =
          detector_.record_round(now_ += std::chrono::milliseconds(1), backlog, input_bytes_ += round_bytes);
    return is_saturated;
  }

  SaturationDetector detector_;
  TimePoint now_;
  uint64_t input_bytes_ = 0;
};

TEST_F(SaturationDetectorTest, IgnoresBacklogThatEnds) {
  EXPECT_FALSE(run_rounds(5, InputBacklog::kRecent, 300 * kKiB));
  EXPECT_FALSE(run_rounds(500, InputBacklog::kNone, 290 * kKiB));
}

TEST_F(SaturationDetectorTest, StaysSaturatedUntilRateIsWellBelowCapacity) {
  EXPECT_TRUE(run_rounds(1, InputBacklog::kPersistent, 300 * kKiB));
  EXPECT_TRUE(run_rounds(500, InputBacklog::kNone, 210 * kKiB));
  EXPECT_FALSE(run_rounds(250, InputBacklog::kNone, 190 * kKiB));
}

TEST_F(SaturationDetectorTest, PreemptionDoesNotLowerCapacity) {
  run_rounds(1, InputBacklog::kRecent, 300 * kKiB);
  now_ += std::chrono::milliseconds(20);
  EXPECT_TRUE(run_rounds(1, InputBacklog::kPersistent, 300 * kKiB));
  EXPECT_FALSE(run_rounds(250, InputBacklog::kNone, 190 * kKiB));
}

}  // namespace
}  // namespace rwal
