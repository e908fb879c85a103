#include "node/pause_detector.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

Duration measure_pause(const NetworkHealth& network, Duration common_delay, Duration duration = 5s) {
  PauseDetector detector;
  detector.record_delay(TimePoint(1h), network, common_delay);
  return detector.record_delay(TimePoint(1h) + duration, network, common_delay);
}

TEST(PauseDetectorTest, ReportsPausesOnlyIfTheyLastAndNeitherLoadNorTheHostExplainsThem) {
  EXPECT_EQ(measure_pause({.scheduling_delay = 150ms}, 5ms), 150ms);
  EXPECT_EQ(measure_pause({.scheduling_delay = 150ms}, 5ms, 4s), 0ms);
  EXPECT_EQ(measure_pause({.scheduling_delay = 150ms}, 40ms), 0ms);
  EXPECT_EQ(measure_pause({.scheduling_delay = 50ms}, 0ms), 0ms);
  EXPECT_EQ(measure_pause({.scheduling_delay = 150ms, .is_overloaded = true}, 5ms), 0ms);
}

}  // namespace
}  // namespace rwal
