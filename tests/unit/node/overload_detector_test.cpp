#include "node/overload_detector.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

TEST(OverloadDetectorTest, ReportsABusyThreadUntilItsQueueHasLeftTheMeasurements) {
  OverloadDetector detector;
  EXPECT_FALSE(detector.record_busy_time(TimePoint(1s), 1s));
  EXPECT_FALSE(detector.record_busy_time(TimePoint(2s), 600ms));
  EXPECT_TRUE(detector.record_busy_time(TimePoint(3s), 700ms));
  EXPECT_TRUE(detector.record_busy_time(TimePoint(5s), 0s));
  EXPECT_FALSE(detector.record_busy_time(TimePoint(6s), 0s));
}

}  // namespace
}  // namespace rwal
